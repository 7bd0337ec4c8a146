#!/usr/bin/env python3
"""A bit flips in one of a band's entries, not the newest (on an outside etcd's disk). Then the band's sequencer is restarted.

The band takes no write, and every attempt adds a key to the catalog. --control: no bit is flipped.
"""
import sys
sys.dont_write_bytecode = True
from lab import *


def scenario(lab):
    lab.cluster(3, etcd=True)
    ask = lab.brokers[0].kafka
    lab.create("t", 320)
    lab.create("other", 1)
    for i in range(5):
        leaders_now = leaders(ask, "t")
        for leader in set(leaders_now.values()):
            call(leader, "Produce", None, -1, 30_000, [("t", [(p, batch("x")) for p, at in leaders_now.items() if at == leader])], timeout=20)
    need(write(ask, "t", 0, "x")[0] == 0, "no write before the fault")
    time.sleep(12)  # For the table to have everything.
    entries = lab.keys("band/")
    need(len(entries) > 3, "too few entries")
    key = sorted(entries)[-3]
    if not CONTROL:
        lab.flip(key.decode())
    say("with", key, "damaged, a write gets", write(ask, "t", 0, "x", seconds=10))
    sequencer = max(lab.brokers, key=lambda b: b.metric("tarn_sequencer_bands"))
    sequencer.kill(signal.SIGTERM)
    start(sequencer)
    size = lambda: (len(keys := lab.keys("band/")), sum(len(k) + len(v) for k, v in keys.items()))
    before = size()
    took = kcat(lab.bootstrap, "t", 0, "x", 60)
    after = size()
    say("a stock producer took", took, "; entries and their bytes:", before, "->", after, "; another topic:", write(ask, "other", 0, "x", seconds=5))
    say("reading:", (r := read(ask, "t", 0))[0], len(r[1]), "events")
    if took is None:
        lab.tool("check")
        lab.tool("repair")
        lab.tool("repair", "--accept-loss")
        say("after the repairs, a write gets", write(ask, "t", 0, "x", seconds=10), "; entries:", size())
    need(after[0] <= before[0] + 30, f"one producer's one event made the band grow from {before[0]} to {after[0]} entries in a minute")
    if took is None:
        return "the band took no write for a minute"


play(scenario)
