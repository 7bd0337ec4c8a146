#!/usr/bin/env python3
"""A restore from an old backup file, under load. `slow --restart` shows the bug, and --control leaves the restart out. `faults` and `expiring` held."""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire, random
MODE = next((a for a in sys.argv[1:] if a[0] != "-"), "slow")


def scene(lab):
    c = Cluster(lab, brokers=3 if MODE == "faults" else 1, profile="standard" if MODE == "faults" else "none", compactor=["--grace", "24s" if MODE == "faults" else "4s"]).start()
    file, acked, done = lab.dir + "/file", {}, threading.Event()
    b0 = c.brokers[0].kafka
    wire.Client().create_topic(b0, "orders", 4)
    wire.Client().create_topic(b0, "other", 1, {"expiring": {"retention.ms": "1000"}, "slow": {"table.lag.ms": "900000"}}.get(MODE, {}))
    time.sleep(1)
    count = iter(range(10**9))

    def send(k, broker, *places):
        values = {p: f"v{next(count)}" for p in places}
        r = k.call(broker, "Produce", None, -1, 30000, [(t, [(p, wire.encode_batch([wire.Record(None, v.encode(), [], int(time.time() * 1000))]))]) for (t, p), v in values.items()])
        for t, parts in r[0] if r else []:
            for p, error, offset, *_ in parts:
                if not error:
                    acked[t, p, offset] = values[t, p]

    def load(broker):
        k = wire.Client()
        while not done.is_set():
            send(k, broker, ("orders", random.randrange(4)))
            time.sleep(0.05)

    k = wire.Client()
    send(k, b0, ("orders", 0), ("other", 0))
    c.tool("backup", "--to", file)
    threads = [threading.Thread(target=load, args=(b.kafka,), daemon=True) for b in c.brokers for _ in range(2)]
    [t.start() for t in threads]
    send(k, b0, ("other", 0))
    end = time.time() + (100 if MODE == "expiring" else 80)
    while time.time() < end:
        time.sleep(4)
        if MODE == "slow":
            send(k, b0, ("other", 0))
        if MODE == "faults":
            b = random.choice(c.brokers)
            if random.random() < .5:
                b.kill(); b.start()
            else:
                b.send(signal.SIGSTOP); time.sleep(3); b.send(signal.SIGCONT)
        if MODE == "slow" and "--restart" in sys.argv and not CONTROL and 58 < end - time.time() < 63.5:
            stop(c.brokers[0]); start(c.brokers[0]); say("restarted the broker")
    say("table files:", len([n for n in c.store.objects("tables/") if n.endswith(".parquet")]))
    for _ in range(3):
        send(k, b0, ("orders", 0), ("other", 0))
    done.set()
    kill(*c.workers)
    [t.join() for t in threads]
    c.store.lose(c.store.objects("backups/"))
    c.lose_catalog()
    account, token = c.restore("--from", file)
    say(account)
    start(*c.workers)
    say("check before accepting:", c.check())
    c.tool("restore", "--accept", token)
    time.sleep(2); start(*c.workers)
    got = {(t, e["partition"], e["offset"]): e["value"] for t in ("orders", "other") for e in c.read(t) or []}
    if MODE == "expiring":
        acked = {p: v for p, v in acked.items() if p[0] == "orders"}
    missing, wrong = sorted(p for p in acked if p not in got), sorted(p for p in acked if got.get(p, acked[p]) != acked[p])
    say(len(acked), "acknowledged; missing", len(missing), missing[:30], "wrong", wrong[:20])
    say("repair:", c.tool("repair", check=False), "check:", c.check())
    return [f"{len(missing)} acknowledged events are missing, {len(wrong)} are wrong"] if missing or wrong else []


play(scene)
