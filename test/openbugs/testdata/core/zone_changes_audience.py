#!/bin/sh
"exec" ".tools/clients/bin/python" "-B" "$0" "$@"
"""A producer without idempotence is reordered, with no error and no retry, when its zone gets its first broker (promise 19).

Stock librdkafka names zone c, which has no broker. Its leader loses the store for a few seconds with event 1 in flight.
Zone c's first broker starts, and takes event 2. Then event 1 is stored behind it, and both are acknowledged.
With --control that broker had run once before. Needs root, nftables, confluent_kafka and a network namespace of its own."""
from confluent_kafka import Producer
from lab import *


def play():
    cluster = Cluster(brokers=3, zones="abc").mark()
    new = cluster.brokers.pop()
    cluster.nodes.remove(new)
    with cluster:
        cluster.nodes.append(new)
        first, asker = cluster.addresses[0], Client(2, "app,zone=c")
        asker.create(first, "t", 40)
        if CONTROL:
            cluster.start(new), cluster.await_ready(new), time.sleep(3), cluster.stop(new, how=signal.SIGTERM)
        Prober(cluster, "t", 1, pause=.3)
        time.sleep(12)
        old, other = sorted(cluster.brokers, key=lambda b: b.metric("tarn_sequencer_bands"))  # old does not sequence
        other, partition = other.address, max(p for p, at in asker.leaders(first, "t").items() if at == old.address)
        reports = {}
        producer = Producer({"bootstrap.servers": first, "client.id": "app,zone=c", "retries": 0, "log_level": 0})
        def send(value):
            producer.produce("t", value, partition=partition, on_delivery=lambda error, m: reports.update({m.value(): str(error) if error else m.offset()}))
        def refreshed():  # as after any other partition's error, or every five minutes
            producer.produce("t", b"", partition=elsewhere), time.sleep(.02)
            with contextlib.suppress(Exception):
                return producer.list_topics("t", timeout=.15).topics["t"].partitions[partition].leader == new.index
        elsewhere = next(p for p, at in asker.leaders(first, "t").items() if at == other)
        producer.produce("t", b"", partition=elsewhere)
        send(b"0"), producer.flush(20)
        with cluster.dropping(between([old], cluster.stores)):
            say(old, "has lost the store"), send(b"1")
            time.sleep(.1), producer.produce("t", b"", partition=elsewhere)  # it asks the broker that it has used last
            cluster.start(new)
            if not wait_for(lambda: asker.leaders(other, "t")[partition] == new.address, 6):
                raise Unplayable("the lane did not move")
            if not wait_for(refreshed, 3, 0):
                raise Unplayable("the producer did not hear of the move")
            say("the lane has moved from", old, "to", new)
            send(b"2")
            wait_for(lambda: producer.poll(.05) * 0 or b"2" in reports, 3, 0)
            say("before the store returns:", reports)
        producer.flush(30)
        log = Client().read_all(other, "t", partition)
        say("reports", reports, "log", log)
        if not isinstance(reports.get(b"2"), int):
            raise Unplayable("event 2 failed")
        return isinstance(reports[b"1"], int) and reports[b"1"] > reports[b"2"], f"delivery reports {reports}"


main(play)
