#!/usr/bin/env python3
"""A repair takes rows from the files that a restore has kept, and so brings a deleted key back.

With --control those files are released first.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire


def scene(lab):
    c = Cluster(lab, compactor=["--grace", "2s"]).start()
    settings = ["cleanup.policy=compact", "delete.retention.ms=1000", "max.compaction.lag.ms=1000", "min.cleanable.dirty.ratio=0.01"]
    c.client("topic", "create", "users", *(word for s in settings for word in ("-c", s)))
    keys = lambda table: c.sql(f"select decode(_kafka_key) k from {table}")[1]
    files = lambda: {name for name in c.store.objects("tables/") if name.endswith(".parquet")}
    c.produce("users", ["ann:1", "bob:1"], "-K", ":")
    until(lambda: len(keys("tables.users")) == 2, 30, 0.5)

    kill(*c.workers)
    c.lose_catalog()
    c.tool("restore", "--accept", c.restore()[1])
    start(*c.workers)
    kept = files()
    if CONTROL:
        c.tool("restore", "--release-segments")
        kept = set()
    now = int(time.time() * 1000)
    batch = wire.encode_batch([wire.Record(b"bob", None, [], now), wire.Record(b"cy", b"1", [], now)])
    if not until(lambda: wire.Client().produce(c.kafka, "users", {0: batch})[0][0] == 0, 20, 1):
        raise Unplayable("cannot produce")
    if not until(lambda: sorted(row["k"] for row in keys("tables.users")) == ["ann", "cy"], 90, 1):
        raise Unplayable("the tombstone stays")
    if not until(lambda: len(files() - kept) == 1, 90, 1):
        raise Unplayable("replaced files are not swept")
    time.sleep(15)

    say("bob and his tombstone are gone; deleting the table's file")
    c.store.lose(files() - kept)
    c.tool("repair", "--accept-loss", check=False)
    time.sleep(15)
    events = [(e["offset"], e["key"], e["value"]) for e in c.read("users") or []]
    say("a consumer gets", events)
    return ["the deleted key is back"] if dict(e[1:] for e in events).get("bob") else []


play(scene)
