"""librdkafka produces a megabyte and reads it back, and prints the longest throttle time of each."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

brokers, topic, client_id = sys.argv[1:]
told = [0]
common = {"bootstrap.servers": brokers, "client.id": client_id, "throttle_cb": lambda event: told.append(event.throttle_time)}

producer = Producer(common | {"enable.idempotence": True, "compression.type": "zstd", "batch.size": 100_000})
errors = []
for _ in range(1000):
    producer.produce(topic, b"x" * 1000, on_delivery=lambda error, _: error and errors.append(error))
producer.flush()
assert not errors, errors
print("produce", round(max(told) * 1000))

told[:] = [0]
consumer = Consumer(common | {"group.id": topic, "enable.auto.commit": False})
consumer.assign([TopicPartition(topic, 0, 0)])
for offset in range(1000):
    message = consumer.poll()
    assert not message.error() and message.offset() == offset, message.error()
print("fetch", round(max(told) * 1000))
