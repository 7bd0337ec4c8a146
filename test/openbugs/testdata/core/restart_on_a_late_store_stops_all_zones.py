#!/usr/bin/env python3
"""Every request to the store is 4 s late, and the stream flows. Then one of three brokers is killed and started again. --control leaves that out."""
import os, sys
if "confluent" not in os.environ.get("LAB_PYTHON", ""):
    os.execve(".tools/clients/bin/python", [".tools/clients/bin/python", *sys.argv], os.environ | {"LAB_PYTHON": "confluent"})
from confluent_kafka import Consumer, Producer, TopicPartition, KafkaException
import lab
from lab import *
lab.TARN = os.path.abspath(os.environ.get("SERVERS", "bin/tarn"))
DELAY = os.environ.get("DELAY", "4s")
def play():
    with Cluster(brokers=3, zones="abc") as cl:
        Client().create(cl.addresses[0], "in", 6); acks = []
        def feed(z):
            p = Producer({"bootstrap.servers": ",".join(cl.addresses), "log_level": 0, "enable.idempotence": True, "client.id": "x,zone=" + z})
            for i in itertools.count():
                p.produce("in", b"%d" % i, partition=i % 6, on_delivery=lambda e, m: e or acks.append(time.time())); p.poll(0); time.sleep(.1)
        for z in "abc": background(feed, z)
        time.sleep(12); cl.store("delay/" + DELAY); time.sleep(40); t0 = time.time()
        if not any(a > t0 - 15 for a in acks): raise Unplayable("the stream did not flow on the late store")
        if not CONTROL: cl.stop(cl.brokers[0]); cl.start(cl.brokers[0]); say("restarted broker-0")
        for _ in range(8): time.sleep(10); say(sum(a > time.time() - 10 for a in acks), "acknowledged; ready:", [b.ready() for b in cl.brokers])
        times = [t0, *sorted(a for a in acks if a > t0), time.time()]
        gap = max(b - a for a, b in zip(times, times[1:]))
        return gap > 30, f"with a store that is {DELAY} late, nothing was acknowledged in any zone for {gap:.0f} s"
main(play)
