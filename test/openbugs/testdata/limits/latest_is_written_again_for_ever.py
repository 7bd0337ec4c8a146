#!/usr/bin/env python3
"""A few hundred updates stop a table of latest for good, with no fault and no line in a log. Promise 143.

A topic with table.latest=true has 110,000 documents of 20 kB, and latest has them all. Then 700 of them,
evenly spread, are updated once. Nothing is written afterwards.
The compactor has one core. Only while the topic is filled does it have three, to save time.
--control updates 700 neighbours instead.
GRACE=1h KEYS=160000 plays it with the default grace period, in 15 GB of TMPDIR.
It needs four cores, 5 GB of memory and 8 GB in TMPDIR, and takes five minutes.
"""
import base64, os, subprocess, time
from rig import CannotPlay, Cluster, cores, main

KEYS, UPDATES, GRACE = int(os.environ.get("KEYS", 110_000)), 700, os.environ.get("GRACE", "10s")
PATIENCE, ENOUGH_COPIES = 420, 2.1
PINS = dict(load=[0], store=[0, 1], catalog=[0, 1], broker=[0, 1], compactor=[1, 2, 3])


def send(c, keys):
    producer = c.producer("docs")
    for key in keys:
        producer.stdin.write(b'%d:{"id":%d,"scan":"%s"}\n' % (key, key, base64.b64encode(os.urandom(15_000))))
    producer.stdin.close()
    if producer.wait(120):
        raise CannotPlay("the producer failed")


def play(control):
    with Cluster(PINS, "--brokers", 2, "--compactors", 1, "--grace", GRACE) as c:
        c.must("topic", "create", "docs", "-c", "table.latest=true")
        c.watch()
        send(c, range(KEYS))
        if c.await_rows("latest", "docs", KEYS, 300):
            raise CannotPlay("latest.docs was not made")
        c.note(f"latest.docs has {KEYS} rows")
        compactor = c.node("compactor-0")
        subprocess.run(["taskset", "-apc", cores([3]), str(compactor["pid"])], stdout=subprocess.DEVNULL)
        written = lambda: c.metrics(compactor).get("tarn_latest_written_rows_total", 0)
        before = written()

        # The last key is new, so the number of rows says whether latest has followed.
        send(c, [*(range(UPDATES) if control else range(0, KEYS, KEYS // UPDATES)[:UPDATES]), KEYS])
        sent = c.now()
        c.note(f"{UPDATES} keys were updated")
        while (answer := c.rows("latest", "docs")) != KEYS + 1:
            copies = (written() - before) / KEYS
            if copies > ENOUGH_COPIES or c.now() - sent > PATIENCE:
                print("the last load:", answer)
                print("the compactor's warnings:", [l for l in c.log("compactor-0").splitlines() if "level=INFO" not in l] or "none")
                return True, (f"{c.now() - sent:.0f} s after {UPDATES} updates, latest.docs still fails; the compactor has used "
                              f"{c.cores_used('compactor', sent, c.now()):.2f} of its core, and written {copies:.1f} copies of the table")
            time.sleep(0.5)
        return False, f"latest.docs had the updates after {c.now() - sent:.0f} s"


main(play)
