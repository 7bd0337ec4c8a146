#!/usr/bin/env python3
"""An outside etcd is full, and one consumer of an existing group restarts. "Consumers go on."

With --control etcd is not filled.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import base64


def scene(lab):
    c = Cluster(lab, brokers=2)
    url = start_etcd(c.members[0], f"--quota-backend-bytes={64 << 20}")
    start(c.store)
    start(*c.workers)
    for topic in "t", "junk":
        c.client("topic", "create", topic)
        c.produce(topic, [f'{{"n":{i}}}' for i in range(20)])
    for group in "g", "junk":
        c.client("consume", "t", "-g", group, "-n", 10)
    b64 = lambda data: base64.b64encode(data).decode()
    for i in range(0 if CONTROL else 100):
        status, out = http("POST", url + "/v3/kv/put", {"key": b64(b"/neighbour/%d" % i), "value": b64(os.urandom(1 << 20))})
        if status != 200:
            say(out)
            break
    time.sleep(5)
    plain, grouped = c.read("t"), c.read("t", "-g", "g", timeout=60)
    say("without a group:", plain and len(plain), "in the group:", grouped and len(grouped))
    k = wire.Client(40)
    say("OffsetFetch:", k.committed(k.coordinator(c.brokers[0].kafka, "g"), "g", "t"))
    say("DeleteGroups:", k.delete_group(k.coordinator(c.brokers[0].kafka, "junk"), "junk"))
    say("topic delete:", c.client("topic", "delete", "junk", check=False), c.client("topic", "list")[1].split())
    return [] if grouped and len(grouped) == 10 else ["a consumer of an existing group gets no event in 60 s"]


play(scene)
