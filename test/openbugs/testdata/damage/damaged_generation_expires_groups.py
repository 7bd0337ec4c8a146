#!/usr/bin/env python3
"""Bit 20 flips in the key cluster/generation (on an outside etcd's disk) while the compactor is restarted. It has no checksum, and is the clock of groups' retention.

Offsets that were committed seconds ago are deleted as a week old. One broker is stopped only to bring on a visit to
the groups that otherwise comes within ten minutes. --control: no bit is flipped.
"""
import sys
sys.dont_write_bytecode = True
from lab import *

GROUPS = [f"group-{i}" for i in range(4)]


def scenario(lab):
    lab.cluster(2, etcd=True)
    ask = lab.brokers[0].kafka
    lab.create("t", 1)
    for _ in range(3):
        need(write(ask, "t", 0, "x")[0] == 0, "a write failed")

    def at_coordinator(group, request, *fields):
        found = call(ask, "FindCoordinator", group)
        return found and not found[0] and call(f"{found[2]}:{found[3]}", request, group, *fields)

    def committed(group):
        reply = until(lambda: (r := at_coordinator(group, "OffsetFetch", [("t", [0])])) and not r[1] and r, 10)
        return reply[0][0][1][0][1] if reply else "error"

    for group in GROUPS:
        need(until(lambda: (r := at_coordinator(group, "OffsetCommit", -1, "", -1, [("t", [(0, 2, "")])])) and not r[0][0][1][0][1], 20), "a commit failed")
    time.sleep(5)
    say("committed:", [committed(g) for g in GROUPS])
    lab.compactors[0].kill(signal.SIGTERM)  # It rewrites the key every second.
    if not CONTROL:
        lab.flip("cluster/generation", 1, 4)
    until(lab.compactors[0].start().ready, 20)
    time.sleep(3)
    lab.brokers.pop().kill(signal.SIGTERM)
    lab.bootstrap = ask
    time.sleep(30)
    say("committed:", offsets := [committed(g) for g in GROUPS], "; the log:", lab.brokers[0].tail(1)[30:])
    lab.tool("check")
    if -1 in offsets:
        return f"{offsets.count(-1)} of {len(GROUPS)} groups have lost the offsets that they committed a minute ago"


play(scenario)
