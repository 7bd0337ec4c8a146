"""A kafka-python producer to copy. `python kafka-python.py BROKERS TOPIC` sends each line of its input.

Install the package crc32c too, or most of the time goes to checksums.
"""

import sys
from collections import deque
from typing import Any

from kafka import KafkaProducer

# A partition takes one batch in each round trip to the store. This fits the default max.message.bytes of a topic.
# For more throughput, raise both.
BATCH_BYTES = 1_000_000
# send() never waits, and an event that has queued for two minutes fails. So the program bounds the queue.
MOST_UNCONFIRMED = 10_000


def produce(brokers: str, topic: str) -> None:
    producer = KafkaProducer(bootstrap_servers=brokers.split(","), batch_size=BATCH_BYTES, max_request_size=16 << 20)
    unconfirmed: deque[Any] = deque()
    for line in sys.stdin.buffer:
        unconfirmed.append(producer.send(topic, line.rstrip(b"\n")))
        if len(unconfirmed) > MOST_UNCONFIRMED:
            unconfirmed.popleft().get()
    for send in unconfirmed:
        send.get()
    producer.close()


if __name__ == "__main__":
    produce(*sys.argv[1:])
