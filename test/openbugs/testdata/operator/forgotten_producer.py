#!/usr/bin/env python3
"""A restore that makes a hole forgets the partition's producers, so the retry of a batch that it brought back is stored again.

The hole is another producer's segment, lost with the catalog and the newest images. With --control only the catalog is lost.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire


def scene(lab):
    c = Cluster(lab, compactors=0).start()
    c.client("topic", "create", "t")
    kafka = wire.Client()
    batch = wire.encode_batch([wire.Record(None, b"payment", [], int(time.time() * 1000))], *kafka.new_producer(c.kafka), 0)

    def send():
        for _ in range(20):
            error, offset = kafka.produce(c.kafka, "t", {0: batch})[0]
            if not error:
                return offset
            time.sleep(0.5)

    original = send()
    if original is None:
        raise Unplayable("cannot produce")
    c.tool("backup")
    images, segments = set(c.store.objects("backups/")), set(c.store.objects("log/"))
    c.produce("t", ["other"])
    doomed = set(c.store.objects("log/")) - segments
    kill(*c.brokers)  # a new term, whose claims prove the commit before it
    start(*c.brokers)
    c.produce("t", ["later"])
    kill(*c.workers, *c.members)
    if not CONTROL:
        c.store.lose(set(c.store.objects("backups/")) - images | doomed)
    c.lose_catalog()
    account, token = c.restore()
    say(*(line.strip() for line in account.splitlines() if "its producers" in line or "ARE HELD" in line or "are skipped" in line), sep="; ")
    c.tool("restore", "--accept", token)
    start(*c.workers)
    say(f"the batch was acknowledged at {original}, and its retry at {send()}")
    copies = [e["offset"] for e in c.read("t") if e["value"] == "payment"]
    return [f"one idempotent batch is stored at offsets {copies}"] if len(copies) > 1 else []


play(scene)
