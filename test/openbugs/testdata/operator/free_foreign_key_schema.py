#!/usr/bin/env python3
"""`tarn limits free-schemas` removes another topic's schema that folded events name for their keys. With --control they name it for their values."""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire, uuid


def scene(lab):
    c = Cluster(lab).start()
    web, k = c.brokers[0].http, wire.Client()
    for topic in "orders", "copy":
        k.create_topic(c.kafka, topic, 1)
    schema = {"type": "record", "name": "K", "fields": [{"name": "a", "type": "int"}]}
    guid = json.loads(http("POST", f"{web}/subjects/orders-key/versions", {"schema": json.dumps(schema)})[1])["guid"]
    header = ("__value_schema_id" if CONTROL else "__key_schema_id", b"\1" + uuid.UUID(guid).bytes)
    k.produce(c.kafka, "copy", {0: wire.encode_batch([wire.Record(b"\2", b"\2", [header], int(time.time() * 1000))])})
    if not until(lambda: c.sql("select count(*) n from tables.copy")[1] == [{"n": 1}], 30, 1):
        raise Unplayable("the event is not folded")
    say(c.tool("limits", "free-schemas", "--subjects", "orders-", "--yes")[1])
    kill(*c.brokers)  # a broker goes on answering from its cache
    start(*c.brokers)
    status = http("GET", f"{web}/schemas/guids/{guid}")[0]
    return ["the schema of an acknowledged event's key gives 404"] if status == 404 else []


play(scene)
