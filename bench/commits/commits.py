"""Measures how many offset commits stock consumers get. See journal/queued-commits-are-one-batch.md.

    tarn up --brokers 3 --catalogs 3
    .tools/clients/bin/python bench/commits/commits.py 127.0.0.1:9092 wait --durability catalog

    wait        librdkafka waits for a commit after each event of a backlog
    background  librdkafka commits each event in the background, at --rate
    java-async  Java calls commitAsync after each poll of a backlog
    java-sync   Java calls commitSync after each poll of a backlog
    kafkajs     KafkaJS with its defaults, at --rate; prints the time from producer to consumer
"""

import argparse
import collections
import os
import pathlib
import subprocess
import threading
import time

from confluent_kafka import Consumer, KafkaError, Producer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

HERE = pathlib.Path(__file__).resolve().parent
CLIENTS = HERE.parents[1] / ".tools/clients"

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("brokers")
parser.add_argument("case", choices=["wait", "background", "java-async", "java-sync", "kafkajs"])
parser.add_argument("--durability", choices=["bucket", "catalog"], help="the group's commit.durability")
parser.add_argument("--partitions", type=int, default=4)
parser.add_argument("--backlog", type=int, default=100_000)
parser.add_argument("--rate", type=int, default=10_000)
parser.add_argument("--seconds", type=int, default=20)
args = parser.parse_args()
name = f"commits-{time.time_ns()}"  # of the topic and the group
common = {"bootstrap.servers": args.brokers, "log_level": 0}


def prepare() -> None:
    admin = AdminClient(common)
    admin.create_topics([NewTopic(name, args.partitions)])[name].result()
    if args.durability:
        entry = ConfigEntry("commit.durability", args.durability, incremental_operation=AlterConfigOpType.SET)
        group = ConfigResource(ConfigResource.Type.GROUP, name, incremental_configs=[entry])
        admin.incremental_alter_configs([group])[group].result()


def produce(events: int, rate: float) -> None:
    producer, began = Producer(common | {"linger.ms": 20}), time.monotonic()
    for n in range(events):
        while len(producer) > 50_000 or n > (time.monotonic() - began) * rate:
            producer.poll(0.005)
        producer.produce(name, b'{"a": 1}', partition=n % args.partitions)
    assert producer.flush(120) == 0


def librdkafka(waits: bool) -> None:
    answers: collections.Counter[str] = collections.Counter()

    def answered(error: KafkaError | None, _: object) -> None:
        answers[error.name() if error else "confirmed"] += 1

    consumer = Consumer(common | {"group.id": name, "auto.offset.reset": "earliest", "enable.auto.commit": False, "on_commit": answered})
    consumer.subscribe([name])
    while not consumer.assignment():
        consumer.poll(0.1)
    if not waits:
        threading.Thread(target=produce, args=(args.rate * args.seconds, args.rate), daemon=True).start()
    commits, began = 0, time.monotonic()
    while time.monotonic() - began < args.seconds:
        event = consumer.poll(0.1)
        if event and not event.error():
            consumer.commit(event, asynchronous=not waits)
            commits += 1
    print(f"{commits / args.seconds:.0f} commits a second; of {commits}, answered by the end: {dict(answers)}", flush=True)
    os._exit(0)  # closing would wait for the rest


prepare()
if args.case in ("wait", "java-async", "java-sync"):
    produce(args.backlog, float("inf"))
if args.case in ("wait", "background"):
    librdkafka(args.case == "wait")
elif args.case == "kafkajs":
    command = ["node", HERE / "kafkajs.js", args.brokers, name, args.rate, args.seconds]
    subprocess.run(list(map(str, command)), env=os.environ | {"NODE_PATH": str(CLIENTS / "node_modules")}, check=True)
else:
    command = ["java", "-Xmx2g", "-cp", CLIENTS / "jars/*", HERE / "Commits.java", args.brokers, name, args.case, args.backlog]
    subprocess.run(list(map(str, command)), stderr=subprocess.DEVNULL, check=True)
