"""kafka-python, with its defaults. See ../clients_test.go for what a program does."""

import os
import sys

from kafka import KafkaConsumer, KafkaProducer
from kafka.errors import KafkaConnectionError


def produce(brokers, topic):
    settings = {"enable_idempotence": False} if os.environ.get("NO_IDEMPOTENCE") else {}
    if client_id := os.environ.get("CLIENT_ID"):
        settings["client_id"] = client_id
    producer = KafkaProducer(bootstrap_servers=brokers.split(","), **settings)
    sends = []
    for line in map(str.strip, sys.stdin):
        send = producer.send(topic, line.encode(), line.split("-")[0].encode())
        send.add_callback(lambda at, line=line: print(f"{at.partition} {at.offset} {line}\n", end="", flush=True))
        sends.append(send)
    for send in sends:
        send.get()
    producer.close()


def consume(brokers, topic):
    consumer = KafkaConsumer(topic, bootstrap_servers=brokers.split(","), group_id=topic, auto_offset_reset="earliest")
    while True:
        try:
            for r in consumer:
                print(r.partition, r.offset, r.value.decode(), flush=True)
        except KafkaConnectionError as error:
            # It raises this if it looks for its coordinator while no broker runs at all.
            if not (os.environ.get("NO_BROKER_RUNS") and "ECONNREFUSED" in str(error)):
                raise
            print("no broker runs; reading on", file=sys.stderr)


{"produce": produce, "consume": consume}[sys.argv[1]](*sys.argv[2:])
