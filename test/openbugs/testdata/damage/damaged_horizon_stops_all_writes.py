#!/usr/bin/env python3
"""Bit 20 flips in the key cluster/horizon (on an outside etcd's disk) while the compactor is restarted. Nobody compares it with its checked copy, or with the generation.

No topic takes a write until the generation has caught up, in twelve days. --control: no bit is flipped.
"""
import sys
sys.dont_write_bytecode = True
from lab import *


def scenario(lab):
    lab.cluster(2, etcd=True)
    lab.create("t", 1)
    need(kcat(lab.bootstrap, "t", 0, "x", 20) is not None, "no write before the fault")
    time.sleep(5)
    lab.compactors[0].kill(signal.SIGTERM)  # It rewrites the key every second.
    if not CONTROL:
        lab.flip("cluster/horizon", 1, 4)
    until(lab.compactors[0].start().ready, 20)
    time.sleep(3)
    took = kcat(lab.bootstrap, "t", 0, "x", 20)
    say("a producer took", took, "; the keys:", {k: v for k, v in lab.keys("cluster/").items() if b"horizon" in k or b"generation" in k})
    statuses = lab.tool("check"), lab.tool("repair")
    for node in lab.brokers + lab.compactors:
        node.kill(signal.SIGTERM)
    for node in lab.brokers + lab.compactors:
        node.start()
    until(lambda: all(b.ready() for b in lab.brokers), 20)
    took = kcat(lab.bootstrap, "t", 0, "x", 30)
    say("after a repair and a restart of all nodes, a producer took", took, "; the log:", [line[30:200] for b in lab.brokers for line in open(b.log) if "WARN" in line][-1:])
    if took is None and 0 in statuses:
        return f"no write is taken, and `tarn check` and `tarn repair` end with {statuses}"


play(scenario)
