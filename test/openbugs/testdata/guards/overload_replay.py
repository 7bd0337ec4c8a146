#!/usr/bin/env python3
"""Promise 47: a broker stays within --memory-mib under overload, and after an outage.

A broker with --memory-mib 1024 believes that it has 48 cores, and gets four, as on a large machine that others keep busy. It is offered
60 MB/s. The store hangs for ten seconds. When it is back, four consumers replay the topic. With --control nobody replays.
It needs about 3 GB in $TMPDIR."""
import sys; sys.dont_write_bytecode = True
import random
from lab import *

LIMIT, SECONDS = 1024, 32


def scene():
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
    os.environ["GOMAXPROCS"] = "48"
    with Cluster(f"--broker-flags=--memory-mib {LIMIT}", profile="standard") as c:
        c.kafka().create(["events"], 8)
        batches = [batch([b'{"p":"%s"}' % base64.b64encode(random.randbytes(75_000)) for _ in range(9)]) for _ in range(4)]
        began, acked, read = time.time(), [0], [0]

        def receive(k):
            try:
                while True:
                    acked[0] += sum(not error for error, _ in k.produced(k.reply()).values())
            except OSError:
                pass

        def produce(name):
            sent = 0
            while time.time() < began + SECONDS:
                try:
                    k = c.kafka(client=name)
                    background(receive, k)
                    while time.time() < began + SECONDS:
                        time.sleep(max(0, began + sent / 22 - time.time()))
                        sent += 1
                        k.send(0, 7, k.produce_body({"events": {sent % 8: batches[sent % 4]}}, 15000))
                except OSError:
                    time.sleep(0.2)

        def replay():
            k, offsets = c.kafka(client="reader"), dict.fromkeys(range(8), 0)
            try:
                while True:
                    for partition, (_, _, data) in k.fetch("events", offsets).items():
                        at = 0
                        while at + 27 <= len(data):
                            base, size = struct.unpack_from(">qi", data, at)
                            offsets[partition] = base + struct.unpack_from(">i", data, at + 23)[0] + 1
                            at += 12 + size
                    read[0] = sum(offsets.values())
            except OSError:
                pass

        for i in range(3):
            background(produce, f"producer{i}")
        for at, mode in (14, "hang"), (24, "serve"):
            time.sleep(began + at - time.time())
            c.admin(c.nodes("store")[0], "/store/mode/" + mode, "POST")
            say(f"the store is set to {mode}; the broker's peak so far is {c.peak_of('broker')} MiB")
        for _ in range(4):
            if not CONTROL:
                background(replay)
            time.sleep(2)
        time.sleep(SECONDS - 24)
        peak = c.peak_of("broker")
        return peak > LIMIT, f"the broker peaked at {peak} MiB of {LIMIT}; {acked[0] * 9} events acknowledged, {read[0]} replayed"


play(scene)
