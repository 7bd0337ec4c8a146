"""Reads partition 0 with librdkafka and prints events a second. Arguments: broker, topic, end offset, most seconds."""
import sys
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, TopicPartition

broker, topic, end, limit = sys.argv[1], sys.argv[2], int(sys.argv[3]), float(sys.argv[4])
consumer = Consumer({"bootstrap.servers": broker, "group.id": "late"})
consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
following, began = 0, None
while following < end and (began is None or time.monotonic() - began < limit):
    for event in consumer.consume(500, 0.01):
        assert event.offset() == following, (event.offset(), following, event.error())
        began = began or time.monotonic()
        following += 1
print(round(following / (time.monotonic() - began)))
