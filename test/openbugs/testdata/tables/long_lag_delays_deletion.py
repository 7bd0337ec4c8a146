#!/usr/bin/env python3
"""With a long table.lag.ms, DeleteRecords and retention.bytes wait for the next fold.

Two topics have table.lag.ms=900000. One gets a DeleteRecords, whose rows are due to leave SQL within about six
minutes. The other gets 20 MB under retention.bytes=10000, and may keep only 6 MiB more and its last two minutes.
With --control the lag is the default. It takes seven minutes if the bug shows, and at most fourteen.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402

LAG = {} if CONTROL else {"table.lag.ms": 900000}


def scene():
    with Cluster() as c:
        c.create("erased", 1, LAG)
        c.create("sized", 1, {"retention.bytes": 10000, **LAG})
        # A table's first round comes at once, and the next only after its interval.
        for topic in ["erased", "sized"]:
            c.produce(topic, [{"n": 0}])
        time.sleep(15)

        # The interval is at most 13.4 minutes. If one ends while this waits, the next is whole.
        for _ in range(2):
            c.produce("erased", [{"n": n} for n in range(100)])
            for _ in range(20):
                c.produce("sized", [os.urandom(100_000) for _ in range(10)])
            c.delete_records("erased", {0: c.bounds("erased")[1]})
            began, wrong = time.time(), {}
            while (age := time.time() - began) < 400:
                [left] = c.sql("SELECT count(*) AS n FROM live.erased")
                start, end = c.bounds("sized")
                if age > 200 and end - start > 70:
                    wrong["sized"] = f"a partition with retention.bytes=10000 still had {(end - start) // 10} MB after {age:.0f} s"
                if age > 385 and left["n"]:
                    wrong["erased"] = f"live still had {left['n']} deleted rows after {age:.0f} s"
                if not left["n"] and end - start <= 70:
                    say(f"both were done after {age:.0f} s")
                    break
                time.sleep(5)
            if wrong or CONTROL or age < 60:
                break
        return "; ".join(wrong.values())


play(scene)
