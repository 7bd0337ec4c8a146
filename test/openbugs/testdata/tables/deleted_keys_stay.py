#!/usr/bin/env python3
"""A compacted topic with default settings keeps ten times its live data, once most of its keys are deleted.

1,000 keys get 20 KB each. After the first pass, 900 are deleted. With --control the 900 tombstones are sent
twice, which is just enough rows to start a pass.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402

KEYS, DELETED, VALUE_BYTES = 1000, 900, 20_000


def scene():
    with Cluster() as c:
        c.create("accounts", 1, {"cleanup.policy": "compact"})
        c.send([dict(topic="accounts", key=b"%d" % k, value=os.urandom(VALUE_BYTES)) for k in [0, *range(KEYS)]])
        wait(lambda: c.rows("tables", "accounts") == KEYS, 100, "the first pass")
        time.sleep(10)
        c.send([dict(topic="accounts", key=b"%d" % k, value=None) for k in range(DELETED)] * (2 if CONTROL else 1))

        live, began = (KEYS - DELETED) * VALUE_BYTES, time.time()
        while time.time() - began < 180:
            time.sleep(5)
            stored = int(c.metadata("tables", "accounts")["snapshots"][-1]["summary"]["total-files-size"])
            if stored < 3 * live:
                return say(f"the files have {stored} bytes after {time.time() - began:.0f} s")
        return f"three minutes after the last event, the current files have {stored} bytes, {stored / live:.1f} times the live data"


play(scene)
