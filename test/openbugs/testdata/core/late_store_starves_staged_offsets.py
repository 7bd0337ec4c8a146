#!/usr/bin/env python3
"""Every request to the store is 5 s late (--control: 1 s). No node fails. Six stock producers send their consumers’ offsets in transactions."""
import os, sys
if "confluent" not in os.environ.get("LAB_PYTHON", ""):
    os.execve(".tools/clients/bin/python", [".tools/clients/bin/python", *sys.argv], os.environ | {"LAB_PYTHON": "confluent"})
from confluent_kafka import Consumer, Producer, TopicPartition, KafkaException
import lab
from lab import *
lab.TARN = os.path.abspath(os.environ.get("SERVERS", "bin/tarn"))
DELAY = os.environ.get("DELAY", "5s")
def play():
    with Cluster(brokers=3, zones="abc") as cl:
        s = ",".join(cl.addresses); commits, dead = [], []
        for t in "in", "out": Client().create(cl.addresses[0], t, 1)
        def tx(name):
            p = Producer({"bootstrap.servers": s, "log_level": 0, "transactional.id": name}); p.init_transactions(60)
            c = Consumer({"bootstrap.servers": s, "log_level": 0, "group.id": name, "enable.auto.commit": False}); c.subscribe(["in"])
            wait_for(lambda: c.poll(.2) or c.assignment(), 60)
            for i in itertools.count():
                try:
                    c.poll(0); step = "produce"; t0 = time.time(); p.begin_transaction(); p.produce("out", b"x"); p.flush(60); t1 = time.time()
                    step = "offsets"; p.send_offsets_to_transaction([TopicPartition("in", 0, i)], c.consumer_group_metadata(), 120); t2 = time.time()
                    step = "commit"; p.commit_transaction(120); commits.append(time.time())
                    if time.time() - t0 > 25: say(name, f"produce {t1 - t0:.0f} s, offsets {t2 - t1:.0f} s, commit {time.time() - t2:.0f} s")
                except KafkaException as e:
                    say(name, "failed at", step, f"after {time.time() - t0:.0f} s:", e); return dead.append(step)
                time.sleep(.5)
        for n in range(6): background(tx, f"t{n}")
        probe = Prober(cl, "in", 0, pause=.5, timeout=30)
        if not wait_for(lambda: len(commits) > 30, 60): raise Unplayable("no commits")
        delay = "1s" if CONTROL else DELAY
        cl.store("delay/" + delay); t0 = time.time(); say("late"); time.sleep(100)
        return bool(dead), f"with a store that is {delay} late: {probe.count(t0)} plain produces and {sum(c > t0 for c in commits)} commits in 100 s; {len(dead)} of 6 producers failed {dead}"
main(play)
