#!/usr/bin/env python3
"""A restore from a file applies the file's retention before the operator has repeated a later change (promises 1, 11).

retention.ms is raised after the backup. The account says to repeat that, which is refused until the restore is accepted.
The operator starts all nodes, accepts, and repeats the change half a minute later.
With --control the file is taken after the change. With --compactors-last they start only once the change is repeated."""
from lab import *


def scene(lab):
    c = Cluster(lab).start()
    c.create("pay", 1, "retention.ms=20000")
    backup = lambda: c.tool("backup", "--to", lab.dir + "/b")
    keep_for_ever = lambda **options: c.client("topic", "alter", "pay", "-c", "retention.ms=-1", **options)
    for step in (keep_for_ever, backup) if CONTROL else (backup, keep_for_ever):
        step()
    c.produce("pay", [f"p{i}" for i in range(10)])
    time.sleep(45)

    kill(*c.workers)
    c.lose_catalog()
    c.store.lose(c.store.objects("backups/"))
    _, token = c.restore("--from", lab.dir + "/b")
    compactors_last = "--compactors-last" in sys.argv
    start(*(c.brokers if compactors_last else c.workers))
    restored = len(c.read("pay"))
    say("while read-only:", restored, "events, and the change gets", keep_for_ever(check=False, timeout=8))
    if restored != 10:
        raise Unplayable(f"the restore brought back {restored} of 10 events")

    c.tool("restore", "--accept", token)
    time.sleep(30)
    keep_for_ever()
    if compactors_last:
        start(*c.compactors)
    time.sleep(15)
    left = len(c.read("pay"))
    return [] if left == 10 else [f"{left} of 10 events are in the stream"]


play(scene)
