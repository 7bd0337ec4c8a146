#!/usr/bin/env python3
"""`tarn upgrade` is killed in its pause, and a bit flips in the key cluster/upgrade (on an outside etcd's disk).

A second `tarn upgrade` reports success, and offsets are given out again. --control: no bit is flipped.
"""
import sys
sys.dont_write_bytecode = True
from lab import *

OLD = os.path.abspath(".tools/bin/tarn-" + os.environ.get("RELEASE", "ed0a052"))


def scenario(lab):
    lab.cluster(2, program=OLD, etcd=True, profile="standard")
    ask, acked = lab.brokers[0].kafka, {}
    lab.create("t", 1)
    for i in range(10):
        error, offset = write(ask, "t", 0, f"old-{i}")
        need(error == 0, "a write failed")
        acked[offset] = f"old-{i}"
        if i == 6:
            time.sleep(15)  # The table has these.
    upgrade = subprocess.Popen([TARN, "upgrade", *lab.flags], env=ENV, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need(any("are fenced" in line for line in upgrade.stdout), "the upgrade did not begin")
    upgrade.kill()
    upgrade.wait()
    need(lab.keys("entry/"), "the upgrade was killed too late")
    for node in lab.brokers + lab.compactors:
        node.kill()
        node.program = TARN
    if not CONTROL:
        lab.flip("cluster/upgrade")
    status, out = run(TARN, "upgrade", *lab.flags)
    say("the second upgrade: status", status, out.strip().splitlines()[-1:], "; old entries left:", len(lab.keys("entry/")))
    for node in lab.brokers + lab.compactors:
        node.start()
    until(lambda: all(b.ready() for b in lab.brokers), 30)
    say("ready:", [b.ready() for b in lab.brokers], "; the end:", list_offset(ask, "t", 0), "; old events:", read(ask, "t", 0))
    answers = [write(ask, "t", 0, f"new-{i}", seconds=10) for i in range(3)]
    say("new events (error, offset):", answers)
    time.sleep(15)
    error, events = read(ask, "t", 0)
    say("a consumer gets error", error, "and", {o: v for o, (_, v) in events.items()})
    lab.tool("check")
    reused = [offset for e, offset in answers if e == 0 and offset in acked]
    lost = [o for o in acked if events.get(o, (0, 0))[1] != acked[o]]
    if reused or error == 0 and lost:
        return f"acknowledged offsets {lost} are not served, and {reused} were given to new events"


play(scenario)
