#!/usr/bin/env python3
"""A rolling restart with SIGTERM aborts kafka-python's healthy transactions, and some commits then hang (promises 26, 43).

Ten stock producers go at different paces. At an error each aborts and tries again, as the manual says.
With --control no broker is restarted."""
from lab import *
import collections
import itertools

from kafka import KafkaProducer

# Seconds between a producer's transactions, and between the two events of one.
PACES = [(0, 0), (0, 0), (.05, 0), (.5, 0), (.5, 0), (3, 0), (12, 0), (0, 1), (0, 4), (0, 12)]


def scene(lab):
    c = Cluster(lab, brokers=3).start()
    c.create("t", 3)
    errors, heard, over, numbers = collections.Counter(), {}, threading.Event(), itertools.count()

    def transact(producer, inside):
        value = str(next(numbers)).encode()
        producer.begin_transaction()
        try:
            producer.send("t", value, partition=0)
            time.sleep(inside)
            producer.send("t", value, partition=1)
            producer.commit_transaction()
        except Exception as e:
            errors[type(e).__name__] += 1
            producer.abort_transaction()

    def work(name, between, inside):
        while not over.is_set():
            try:
                producer = KafkaProducer(bootstrap_servers=c.kafka.split(","), transactional_id=name)
                producer.init_transactions()
                while not over.is_set():
                    transact(producer, inside)
                    heard[name] = time.time()
                    time.sleep(between)
            except Exception as e:
                errors["fatal " + type(e).__name__] += 1
                time.sleep(1)

    names = [f"p{i}" for i in range(len(PACES))]
    for name, pace in zip(names, PACES):
        threading.Thread(target=work, args=(name, *pace), daemon=True).start()
    time.sleep(15)
    for broker in [] if CONTROL else c.brokers:
        stop(broker)
        start(broker)
        time.sleep(12)

    well = time.time() + 3
    hung = lambda: [name for name in names if heard.get(name, 0) < well]
    until(lambda: not hung(), 135)
    stuck = hung()
    over.set()
    return [f"errors: {dict(errors)}; producers that hang: {stuck}"] if errors or stuck else []


play(scene)
