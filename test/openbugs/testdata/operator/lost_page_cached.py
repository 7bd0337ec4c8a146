#!/usr/bin/env python3
"""An index page of a table is lost while the compactor runs on, and a broker restarts.

"Compactors rebuild a lost index by themselves". With --control the compactor restarts too.
With --busy the topic keeps getting events.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
WAIT = 90  # The control takes 25 s. A merge replaces this young page after about 175 s.


def scene(lab):
    c = Cluster(lab).start()
    c.client("topic", "create", "t")
    pages = lambda: [o for o in c.store.objects("tables/") if o.endswith(".page")]
    sent = 0

    def send():
        nonlocal sent
        c.produce("t", [f'{{"n":{sent}}}'])
        sent += 1

    if not until(lambda: send() or pages(), 240, 1):
        raise Unplayable("no page")
    time.sleep(15)
    say("losing", pages())
    c.store.lose(pages())
    restarted = c.workers if CONTROL else c.brokers
    stop(*restarted)
    start(*restarted)
    began = time.time()

    def replays():
        if "--busy" in sys.argv:
            send()
        return len(c.read("t", timeout=5) or []) == sent

    mended = until(replays, WAIT, 2)
    say("replay works:", mended, f"after {time.time() - began:.0f} s; sql:", c.sql("select count(n) n from t"))
    say("compactor:", c.compactors[0].tail(3))
    say("broker:", c.brokers[0].tail(1))
    if not mended:
        say("repair:", c.tool("repair", check=False)[0], "replay then works:", until(replays, 30))
    return [] if mended else [f"no consumer can replay the topic {WAIT} s after its index page was lost"]


play(scene)
