#!/usr/bin/env python3
"""A bit flips in the key producer-ids (on an outside etcd's disk). No idempotent producer can start, and `tarn repair` finds nothing wrong.

--control: no bit is flipped.
"""
import sys
sys.dont_write_bytecode = True
from lab import *

KEY = "producer-ids"


def scenario(lab):
    lab.cluster(2, etcd=True)
    lab.create("t", 1)
    stock = lambda: kcat(lab.bootstrap, "t", 0, "x", 30, "app", "enable.idempotence=true")
    need(stock() is not None, "no write before the fault")
    need(run(TARN, "backup", *lab.flags)[0] == 0, "no backup")
    if not CONTROL:
        lab.flip(KEY, -5)
    time.sleep(12)
    statuses = lab.tool("check"), lab.tool("repair")
    took = stock()
    say("after the repair, an idempotent producer took", took, "; the logs:", [line[30:200] for n in lab.brokers + lab.compactors for line in open(n.log) if "INFO" not in line][-1:])
    if took is None and 0 in statuses:
        return f"no idempotent producer can start, and `tarn check` and `tarn repair` end with {statuses}"


play(scenario)
