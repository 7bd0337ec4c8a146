"""Times one idempotent, keyed librdkafka producer. See journal/librdkafka-connections.md.

    tarn up --brokers 3
    tarn topic create wide --partitions 2000
    .tools/clients/bin/python bench/librdkafka.py 127.0.0.1:9092 wide --connections 128

The loop is open: latency runs from when an event was due until its acknowledgement.
"""

import argparse
import os
import resource
import time

from confluent_kafka import Producer

WARM_UP_S = 3
GIVE_UP_S = 10

parser = argparse.ArgumentParser()
parser.add_argument("brokers")
parser.add_argument("topic")
parser.add_argument("--connections", type=int, default=1, help="to each broker")
parser.add_argument("--rate", type=int, default=2500)
parser.add_argument("--seconds", type=int, default=20)
args = parser.parse_args()

producer = Producer({
    "bootstrap.servers": args.brokers,
    "enable.idempotence": True,
    "client.id": f"bench,connections={args.connections}",
})
latencies = []


def on_delivery(due):
    return lambda error, _: error is None and latencies.append(time.monotonic() - due)


began = time.monotonic()
for i in range((WARM_UP_S + args.seconds) * args.rate):
    due = began + i / args.rate
    while (wait := due - time.monotonic()) > 0:
        producer.poll(max(wait, 0.001))
    timed = {"on_delivery": on_delivery(due)} if i >= WARM_UP_S * args.rate else {}
    producer.produce(args.topic, os.urandom(600), os.urandom(16), **timed)
    producer.poll(0)
producer.flush(GIVE_UP_S)

count = args.seconds * args.rate
late = count - len(latencies)
latencies = sorted(latencies) + [float("inf")] * late
usage = resource.getrusage(resource.RUSAGE_SELF)
print(f"connections={args.connections} p50={latencies[count // 2]:.3f}s p99={latencies[count * 99 // 100]:.3f}s "
      f"unacknowledged={late} cpu={usage.ru_utime + usage.ru_stime:.1f}s rss={usage.ru_maxrss >> 10}MiB", flush=True)
os._exit(0)  # without waiting for what is left
