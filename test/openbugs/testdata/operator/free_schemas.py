#!/usr/bin/env python3
"""free-schemas removes a schema that a table's events name by GUID. --control: they name it by id."""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire, uuid
def scene(lab):
    c = Cluster(lab).start()
    registry = c.brokers[0].http
    for t in ("orders", "copy"): c.client("topic", "create", t)
    schema = json.dumps({"type": "record", "name": "R", "fields": [{"name": "a", "type": "long"}]})
    id = json.loads(http("POST", f"{registry}/subjects/orders-value/versions", {"schema": schema})[1])["id"]
    guid = json.loads(http("GET", f"{registry}/subjects/orders-value/versions/1")[1])["guid"]
    now = int(time.time() * 1000)
    r = wire.Record(None, b"\0" + id.to_bytes(4, "big") + wire.varint(7), [], now) if CONTROL else wire.Record(None, wire.varint(7), [("__value_schema_id", b"\1" + uuid.UUID(guid).bytes)], now)
    wire.Client().produce(c.kafka, "copy", {0: wire.encode_batch([r] * 20)})
    if not until(lambda: c.sql("select count(*) n from tables.copy")[1] == [{"n": 20}], 40, 1): raise Unplayable("not folded")
    time.sleep(5)
    say(c.sql("select * from tables.copy limit 1"))
    say(c.tool("limits", "free-schemas", "--subjects", "orders-", "--yes", check=False))
    stop(*c.brokers); start(*c.brokers)
    status = http("GET", f"{registry}/schemas/guids/{guid}")[0], http("GET", f"{registry}/schemas/ids/{id}")[0]
    say(status)
    return ["the schema that the table's events name is gone"] if 404 in status else []
play(scene)
