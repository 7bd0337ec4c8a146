#!/bin/sh
"exec" ".tools/clients/bin/python" "-B" "$0" "$@"
"""After two restarts of the brokers, stock librdkafka hangs for good in send_offsets_to_transaction (promise 43).

Six producers commit offsets in transactions. All brokers are killed, and come back a moment apart, so the first
Metadata lacks some groups' coordinators. Those producers wait to be woken. Before that happens, the brokers are
restarted once more. With --control they are not. Needs confluent_kafka and a network namespace of its own."""
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from lab import *

WAIT = int(os.environ.get("WAIT", 100))  # the calls' timeout is 15 s, and the transactions' 60 s
state = {}


def work(cluster, n):
    usual = {"bootstrap.servers": ",".join(cluster.addresses), "reconnect.backoff.max.ms": 1000, "log_level": 0}
    consumer = Consumer(usual | {"group.id": f"g{n}"})
    group, producer = consumer.consumer_group_metadata(), None
    consumer.close()

    def insist(name, call, *arguments):
        while True:
            state[n] = name, time.time()
            try:
                return call(*arguments, 15)
            except KafkaException as failure:
                if not failure.args[0].retriable():
                    raise
    for number in itertools.count():
        try:
            if not producer:
                producer = Producer(usual | {"transactional.id": f"t{n}"})
                insist("init", producer.init_transactions)
            producer.begin_transaction()
            producer.produce("t", b"x", partition=0)
            insist("send_offsets", producer.send_offsets_to_transaction, [TopicPartition("t", 0, number)], group)
            insist("commit", producer.commit_transaction)
            time.sleep(.2)
        except KafkaException:
            producer = None


def stuck(seconds):
    return sorted(n for n, (call, since) in state.items() if call == "send_offsets" and time.time() - since > seconds)


def play():
    with Cluster(brokers=3) as cluster:
        Client().create(cluster.addresses[0], "t", 1)
        for n in range(6):
            background(work, cluster, n)
        for attempt in range(3):
            time.sleep(4)
            cluster.stop(*cluster.brokers)
            time.sleep(3)
            for broker in cluster.brokers:
                cluster.start(broker), cluster.await_ready(broker), time.sleep(1)
            if wait_for(lambda: stuck(4), 6):
                break
        else:
            return False, "no producer had to wait"
        say("waiting to be woken:", stuck(4))
        if not CONTROL:
            again = cluster.brokers
            cluster.stop(*again), cluster.start(*again), cluster.await_ready(*again)
            say("restarted", again)
        healthy = time.time()
        wait_for(lambda: not stuck(4), WAIT)
        hung = stuck(WAIT)
        return bool(hung), f"producers {hung} of 6 are in one call, {time.time() - healthy:.0f} s after the last fault"


main(play)
