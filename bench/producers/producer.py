"""librdkafka and kafka-python. See ./run for what a producer does."""
import itertools
import os
import sys
import time
from collections.abc import Iterator
from functools import partial
from typing import Any

client, brokers, topic, rate, value = sys.argv[1:6]
settings = dict(setting.split("=", 1) for setting in sys.argv[6:])


def numbers() -> Iterator[int]:
    """Yields each event's number once it is due."""
    print("begun", flush=True)
    began = time.monotonic()
    for number in itertools.count():
        early = began + number / int(rate) - time.monotonic()
        if early > 0:
            time.sleep(early)
        yield number


def show(number: int, partition: int, offset: int) -> None:
    if number % 23 == 0:
        print(number, partition, offset, flush=True)


def fail(error: object) -> None:
    print(error, file=sys.stderr, flush=True)
    os._exit(1)


def with_librdkafka() -> None:
    from confluent_kafka import Producer

    def delivered(number: int, error: object, message: Any) -> None:
        if error:
            fail(error)
        show(number, message.partition(), message.offset())

    producer = Producer({"bootstrap.servers": brokers} | settings)
    producer.list_topics(topic)
    for number in numbers():
        while True:
            try:
                producer.produce(topic, value, str(number), on_delivery=partial(delivered, number))
                break
            except BufferError:
                producer.poll(0.01)
        producer.poll(0)


def with_kafka_python() -> None:
    from kafka import KafkaProducer

    def delivered(number: int, at: Any) -> None:
        show(number, at.partition, at.offset)

    producer = KafkaProducer(bootstrap_servers=brokers, **{name: int(number) for name, number in settings.items()})
    producer.partitions_for(topic)
    for number in numbers():
        producer.send(topic, value.encode(), b"%d" % number).add_callback(delivered, number).add_errback(fail)


{"librdkafka": with_librdkafka, "kafka-python": with_kafka_python}[client]()
