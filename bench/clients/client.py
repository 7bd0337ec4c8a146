"""librdkafka. See ./run for the arguments and the output."""

import itertools
import os
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer


def now() -> int:
    return time.time_ns() // 1000


def produce(brokers: str, topic: str, per_second: str) -> None:
    tails = Path(os.environ["EVENTS"]).read_bytes().splitlines()
    producer = Producer({
        "bootstrap.servers": brokers, "delivery.report.only.error": True, "on_delivery": lambda error, _: print("error", error, flush=True),
    })
    producer.list_topics(topic)
    rate, start = int(per_second), now()
    for i in itertools.count():
        due = start + i * 1_000_000 // rate if rate else now()
        while due > now():
            time.sleep(0.001)
        while True:
            try:
                producer.produce(topic, b'{"sent_us":%d%s' % (due, tails[i % len(tails)]), b"drv_%d" % (i % 10000))
                break
            except BufferError:
                producer.poll(0.01)
        if i % 1000 == 0:
            producer.poll(0)


def consume(brokers: str, topic: str, group: str, mode: str) -> None:
    start, count, shown = now(), 0, 0
    consumer = Consumer({
        "bootstrap.servers": brokers, "group.id": group, "auto.offset.reset": "earliest", "enable.auto.commit": mode in ("default", "latency"),
    })
    consumer.subscribe([topic])
    while True:
        polled = consumer.consume(500, 0.1) if count and mode in ("poll", "default") else [consumer.poll(0.1)]
        batch = [m for m in polled if m is not None and not m.error()]
        if batch and not count:
            print("first", now() - start, flush=True)
        count += len(batch)
        if batch and mode == "latency":
            print("seen", batch[0].value()[11:27].decode(), now())
        if batch and mode == "poll":
            consumer.commit(asynchronous=False)
        if batch and mode == "event":
            consumer.commit(batch[0], asynchronous=False)
        if now() - shown > 100_000:
            shown = now()
            print("count", count, shown, flush=True)


if sys.argv[1] == "produce":
    produce(*sys.argv[2:])
else:
    consume(*sys.argv[2:])
