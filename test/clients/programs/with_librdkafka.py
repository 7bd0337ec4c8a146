"""librdkafka, through confluent-kafka. See ../clients_test.go for what a program does."""

import os
import sys
import threading

from confluent_kafka import Consumer, Producer


def show(error, message):
    if error:
        print(error, file=sys.stderr, flush=True)
        os._exit(1)
    # It gives no offset for an event whose retry it spares itself because a later batch has been acknowledged.
    offset = -1 if message.offset() is None else message.offset()
    print(message.partition(), offset, message.value().decode(), flush=True)


def produce(brokers, topic):
    producer = Producer({
        "bootstrap.servers": brokers,
        "enable.idempotence": not os.environ.get("NO_IDEMPOTENCE"),
        "client.id": os.environ.get("CLIENT_ID", "rdkafka"),
    })

    def feed():
        for line in sys.stdin:
            producer.produce(topic, line.strip(), line.split("-")[0], on_delivery=show)

    feeder = threading.Thread(target=feed)
    feeder.start()
    while feeder.is_alive():
        producer.poll(0.1)
    producer.flush()


def consume(brokers, topic):
    consumer = Consumer({
        "bootstrap.servers": brokers,
        "group.id": topic,
        "group.protocol": os.environ.get("GROUP_PROTOCOL", "classic"),
        "auto.offset.reset": "earliest",
    })
    consumer.subscribe([topic])
    while True:
        if (message := consumer.poll(1)) is not None:
            show(message.error(), message)


{"produce": produce, "consume": consume}[sys.argv[1]](*sys.argv[2:])
