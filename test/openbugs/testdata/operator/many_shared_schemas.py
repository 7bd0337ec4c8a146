#!/usr/bin/env python3
"""One fold names 70 shared schemas that are new to its table. With --control there are 60."""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire


def scene(lab):
    c = Cluster(lab).start()
    client, events = wire.Client(20), []
    client.create_topic(c.kafka, "many", 1)
    for n in range(60 if CONTROL else 70):
        schema = {"type": "record", "name": f"R{n}", "fields": [{"name": f"f{n}", "type": "int"}]}
        reply = http("POST", f"{c.brokers[0].http}/subjects/x.R{n}/versions", {"schema": json.dumps(schema)})[1]
        events.append(wire.Record(None, b"\0" + json.loads(reply)["id"].to_bytes(4, "big") + b"\2", [], int(time.time() * 1000)))
    client.produce(c.kafka, "many", {0: wire.encode_batch(events)})
    if not until(lambda: c.sql("select count(*) n from tables.many")[1] == [{"n": len(events)}], 90, 1):
        raise Unplayable("the events are not folded")
    untyped = lambda: c.sql("select count(*) n from tables.many where _kafka_error is not null")[1]
    return [] if until(lambda: untyped() == [{"n": 0}], 45, 1) else [f"rows of registered schemas are not typed: {untyped()}"]


play(scene)
