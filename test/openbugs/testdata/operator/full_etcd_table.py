#!/usr/bin/env python3
"""An outside etcd raises its NOSPACE alarm just after a table's commit. That table cannot be loaded until the alarm is lifted.

The alarm is raised through etcd's API, for the timing. With --control it comes 3 s after the commit.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import base64
b64 = lambda s: base64.b64encode(s.encode()).decode()


def scene(lab):
    c = Cluster(lab, profile="standard")
    m, peer = c.members[0], "http://" + address()
    url = "http://" + m.listen
    m.process = subprocess.Popen([os.path.abspath(".tools/bin/etcd"), "--data-dir", m.dir, "--listen-client-urls", url, "--advertise-client-urls", url,
        "--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer, "--initial-cluster", "default=" + peer, "--quota-backend-bytes", str(64 << 20),
        "--auto-compaction-mode=periodic", "--auto-compaction-retention=15s"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(lambda: http("GET", url + "/readyz", timeout=1)[0] == 200, 30)
    call = lambda path, body: json.loads(http("POST", url + "/v3/" + path, body)[1])
    start(c.store)
    start(*c.workers)
    c.client("topic", "create", "t")
    load = lambda: http("GET", c.brokers[0].http + "/v1/namespaces/tables/tables/t", timeout=40)
    root = lambda: [kv["mod_revision"] for kv in call("kv/range", {"key": b64("/tarn/table/"), "range_end": b64("/tarn/table0"), "keys_only": True}).get("kvs", [])]
    c.produce("t", ["a"])
    if not until(lambda: "manifest-list" in load()[1], 40, 0.5):
        raise Unplayable(str(load()))
    member = call("maintenance/status", {})["header"]["member_id"]
    c.produce("t", ["b"])
    before = root()
    if not until(lambda: root() != before, 40, 0.005):
        raise Unplayable("no commit")
    time.sleep(3 if CONTROL else 0)
    say(call("maintenance/alarm", {"action": "ACTIVATE", "memberID": member, "alarm": "NOSPACE"}).get("alarms"))
    answers = []
    for _ in range(2):
        time.sleep(4)
        answers.append(load())
        say(answers[-1][0], answers[-1][1][:250])
    call("maintenance/alarm", {"action": "DEACTIVATE", "memberID": member, "alarm": "NOSPACE"})
    say("after the alarm:", load()[0])
    return ["the table cannot be loaded while the catalog is full"] if all(a[0] != 200 for a in answers) else []


play(scene)
