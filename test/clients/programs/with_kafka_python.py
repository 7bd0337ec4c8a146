"""kafka-python, with its defaults. See ../clients_test.go for what a program does."""

import sys

from kafka import KafkaConsumer, KafkaProducer


def produce(brokers, topic):
    producer = KafkaProducer(bootstrap_servers=brokers.split(","))
    sends = []
    for line in map(str.strip, sys.stdin):
        send = producer.send(topic, line.encode(), line.split("-")[0].encode())
        send.add_callback(lambda at, line=line: print(f"{at.partition} {at.offset} {line}\n", end="", flush=True))
        sends.append(send)
    for send in sends:
        send.get()
    producer.close()


def consume(brokers, topic):
    for r in KafkaConsumer(topic, bootstrap_servers=brokers.split(","), group_id=topic, auto_offset_reset="earliest"):
        print(r.partition, r.offset, r.value.decode(), flush=True)


{"produce": produce, "consume": consume}[sys.argv[1]](*sys.argv[2:])
