#!/usr/bin/env python3
"""One key is erased. AFTER that, other people's events are committed in a transaction. The catalog and its log objects are lost, so the restore is from a file.
The committed events must be served or salvaged. The control erases nothing. --old plays it on 0e9b0423. --wait N waits N seconds after the erasure.
--delete-records has DeleteRecords of offset 0 in place of the erasure."""
from lab import *
import confluent_kafka.admin
PROGRAM = tarn.__kwdefaults__["program"] = OLD if "--old" in sys.argv else TARN
WAIT = int(sys.argv[sys.argv.index("--wait") + 1]) if "--wait" in sys.argv else 2


def scene(lab):
    c = Cluster(lab, program=PROGRAM).start()
    c.create("pay")
    send(c.producer(), "pay", [("ben", "0"), ("ana", "1")])
    if not until(lambda: "2" in tarn("sql", "--iceberg", c.brokers[0].http, "--format", "csv", "SELECT count(*) n FROM tables.pay", check=False, program=TARN)[1].split(), 60, 1):
        raise Unplayable("the table did not get the events")
    file = lab.dir + "/backup"
    c.create("other")
    p = c.producer("payer")
    c.tool("backup", "--to", file)
    end = time.time() + 30  # until the ledger's first pages since the backup are only in log objects
    while time.time() < end:
        p.begin_transaction()
        send(p, "other", ["x"])
        p.commit_transaction(30)
        time.sleep(0.3)
    kill(*c.compactors)
    if not CONTROL and "--delete-records" in sys.argv:
        admin = confluent_kafka.admin.AdminClient({"bootstrap.servers": c.kafka})
        for answer in admin.delete_records([confluent_kafka.TopicPartition("pay", 0, 1)]).values():
            answer.result(30)
    elif not CONTROL:
        c.client("erase", "pay", "--key", "ben", "--yes")
    time.sleep(WAIT)
    sent = [f"payment-{i}" for i in range(10)]
    p.begin_transaction()
    say("offsets", send(p, "pay", [("other", v) for v in sent]))
    p.commit_transaction(30)
    time.sleep(2)
    kill(*c.workers)
    c.lose_catalog()
    c.store.lose(c.store.objects("backups/"))
    account, token = c.restore("--from", file)
    say(account)
    start(*c.workers)
    c.tool("restore", "--accept", token)
    say("repair:", c.tool("repair", check=False)[1])
    served = {e["value"] for t in {"pay", *re.findall(r"tarn_salvage_\w+", account)} for e in c.read(t) or []}
    lost = [v for v in sent if v not in served]
    return [f"{len(lost)} of 10 committed events, all written after the erasure, are neither served nor salvaged"] if lost else []


play(scene)
