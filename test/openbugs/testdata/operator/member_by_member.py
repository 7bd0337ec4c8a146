#!/usr/bin/env python3
"""An outside etcd of three is put back by a few seconds, and its first member is up again before the last is stopped.

No node has a break or a silence. The copy's revision is raised, as by `etcdutl snapshot restore --bump-revision`.
With --control all three members are stopped first. --compactor adds one.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire
from concurrent.futures import ThreadPoolExecutor


def scene(lab):
    c = Cluster(lab, members=3, brokers=2, compactors=int("--compactor" in sys.argv))
    for m in c.members:
        m.peer = "http://" + address()

    def etcd(m, folder, listen, peer, *more):
        url = "http://" + listen
        return subprocess.Popen([os.path.abspath(".tools/bin/etcd"), "--name", m.name, "--data-dir", folder, "--listen-client-urls", url,
            "--advertise-client-urls", url, "--listen-peer-urls", peer, "--initial-advertise-peer-urls", m.peer,
            "--initial-cluster", ",".join(f"{x.name}={x.peer}" for x in c.members),
            "--auto-compaction-mode=periodic", "--auto-compaction-retention=15s", *more], stdout=subprocess.DEVNULL, stderr=open(m.log, "a"), group=52999 if more else None)

    def ready(listen):
        if not until(lambda: http("GET", f"http://{listen}/readyz", timeout=1)[0] == 200, 40):
            raise Unplayable("etcd does not start" + next(m for m in c.members if m.listen == listen).tail(25))

    def revision(listen):
        return int(json.loads(http("POST", f"http://{listen}/v3/kv/range", {"key": "eA=="})[1])["header"]["revision"])

    acked = []
    def send(value, seconds=20):
        def once():
            for b in c.brokers:
                error, offset = wire.Client().produce(b.kafka, "t", {0: wire.encode_batch([wire.Record(None, value.encode(), [], int(time.time() * 1000))])})[0]
                if not error:
                    acked.append((offset, value))
                    say(value, "is acknowledged at", offset)
                    return True
            return not any(b.alive() for b in c.brokers)
        until(once, seconds, 0.2)

    for m in c.members:
        m.process = etcd(m, m.dir, m.listen, m.peer)
    for m in c.members:
        ready(m.listen)
    start(c.store)
    start(*c.workers)
    c.client("topic", "create", "t")
    send("old")
    k = wire.Client()
    commit = lambda n: k.commit(k.coordinator(c.brokers[0].kafka, "g") or c.brokers[0].kafka, "g", "t", n) == 0
    until(lambda: commit(1), 20)
    problems = []
    marks = c.store.objects("cluster/")
    until(lambda: c.store.objects("cluster/") != marks, 20, 0.3)
    time.sleep(1)
    def follows(m):
        s = json.loads(http("POST", f"http://{m.listen}/v3/maintenance/status", {})[1])
        return s["leader"] != s["header"]["member_id"]
    first = next(filter(follows, c.members))
    rest, copy = [m for m in c.members if m is not first], first.dir + ".copy"
    first.send(signal.SIGSTOP)
    subprocess.run(["cp", "-a", first.dir, copy], check=True)
    first.send(signal.SIGCONT)
    for i in range(2):
        send(f"before-{i}")
    if not commit(3):
        raise Unplayable("no commit")

    if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en"))]:
        raise Unplayable("run this under `unshare --net`")
    ports = ",".join(m.peer.rsplit(":", 1)[1] for m in rest)
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table inet apart {{ chain out {{ type filter hook output priority 0; meta skgid 52999 tcp dport {{ {ports} }} drop; }}; }}\n")
    kill(*(c.members if CONTROL else [first]))
    first.process = etcd(first, copy, first.listen, "http://" + address(), "--force-new-cluster")
    ready(first.listen)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda _: http("POST", f"http://{first.listen}/v3/kv/put", {"key": "eA=="}), range(120)))
    say("the first member is back, on the copy")
    time.sleep(float(os.environ.get("OVERLAP", 1.5)))
    if "--lose-writer" in sys.argv:
        writer = max(c.brokers, key=lambda b: re.findall(r"(?m)^tarn_sequencer_bands\S* (\S+)", http("GET", f"http://{b.admin}/metrics")[1]))
        rest.append(writer)
        c.brokers = [b for b in c.brokers if b is not writer]
    kill(*rest)
    say("the other two are stopped")
    def poll(b, what, ask):
        k, last = wire.Client(), None
        for _ in range(300):
            got = ask(k, b.kafka)
            if got != last:
                say(b.name, what, got)
                if what == "ListOffsets" and got[0] == 0 and got[1] < 3:  # a lost commit is a-putback-3
                    problems.append(f"{b.name}: {what} gives {got[1]}, after 3 was confirmed")
            last = got
            time.sleep(0.1)
    for b in c.brokers:
        for what, ask in ("ListOffsets", lambda k, a: k.list_offset(a, "t", 0, -1)), ("OffsetFetch", lambda k, a: k.committed(a, "g", "t")):
            threading.Thread(target=poll, args=(b, what, ask), daemon=True).start()
    for i in range(4):
        send(f"after-{i}", 10)
    until(lambda: not any(b.alive() for b in c.brokers), 25)
    for n in c.workers:
        say(n.name, "runs" if n.alive() else "has exited", n.tail(4)[-900:])
    if all(b.alive() for b in c.brokers):
        kill(*c.workers)
        try:
            start(*c.workers)
            say("after a restart of all nodes:", [(e["offset"], e["value"]) for e in c.read("t") or []], "check:", c.check())
        except Unplayable as e:
            say(e)
    twice = {o: [v for p, v in acked if p == o] for o, _ in acked}
    return problems + [f"offset {o} was acknowledged for {v}" for o, v in twice.items() if len(v) > 1]


play(scene)
