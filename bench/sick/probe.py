"""A librdkafka producer and consumer on default settings. See drive.

    probe.py BROKERS TOPIC SECONDS
"""
import os
import sys
import threading
import time

from confluent_kafka import Consumer, Producer

GAP_MS, VALUE_BYTES, LAST_WAIT_S = 2, 600, 5
brokers, topic, seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])


def now_ms():
    return int(time.time() * 1000)


def produce():
    producer = Producer({"bootstrap.servers": brokers})
    start = now_ms()
    for due in range(start, start + seconds * 1000, GAP_MS):
        time.sleep(max(due - now_ms(), 0) / 1000)
        producer.produce(topic, bytes(VALUE_BYTES), str(due))
        producer.poll(0)
    producer.flush()


def consume():
    consumer = Consumer({"bootstrap.servers": brokers, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while True:
        event = consumer.poll(1)
        if event is not None and not event.error():
            print(event.key().decode(), now_ms(), event.partition())


for work in produce, consume:
    threading.Thread(target=work, daemon=True).start()
time.sleep(seconds + LAST_WAIT_S)
sys.stdout.flush()
os._exit(0)  # without waiting for what is left
