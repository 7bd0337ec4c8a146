"""A librdkafka producer without idempotence. It prints a failure as offset -1. See ../clients_test.go."""

import sys
import threading

from confluent_kafka import KafkaError, Message, Producer


def show(error: KafkaError | None, message: Message) -> None:
    value = message.value() or b""
    print(message.partition(), -1 if error else message.offset(), value.decode(), flush=True)


def produce(retries: str, brokers: str, topic: str) -> None:
    # The short interval only makes it ask during each move.
    producer = Producer({"bootstrap.servers": brokers, "retries": retries, "topic.metadata.refresh.interval.ms": 300})

    def feed() -> None:
        for line in sys.stdin:
            producer.produce(topic, line.strip(), line.split("-")[0], on_delivery=show)

    feeder = threading.Thread(target=feed)
    feeder.start()
    while feeder.is_alive():
        producer.poll(0.1)
    producer.flush()


produce(*sys.argv[1:])
