"""Times one idempotent, keyed librdkafka producer. See journal/librdkafka-connections.md.

    tarn up --brokers 3
    tarn topic create wide --partitions 2000
    .tools/clients/bin/python bench/librdkafka.py 127.0.0.1:9092 wide

The loop is open: latency runs from when an event was due until its acknowledgement.
"""

import argparse
import os
import resource
import time

from confluent_kafka import Producer

GIVE_UP_S = 10

parser = argparse.ArgumentParser()
parser.add_argument("brokers")
parser.add_argument("topic", help="or several, with commas between")
parser.add_argument("--connections", type=int, help="to each broker; by default the brokers decide")
parser.add_argument("--warm-up", type=int, default=15, help="seconds that are not counted")
# Shows when the latency settles; there is no measured gain. Off because it prints a line a second. Turn it on to
# look at a client's first seconds. See journal/librdkafka-connections.md.
parser.add_argument("--timeline", action="store_true", help="print each second's latency too")
parser.add_argument("-X", action="append", default=[], metavar="KEY=VALUE", help="a setting of the client's")
parser.add_argument("--rate", type=int, default=2500)
parser.add_argument("--seconds", type=int, default=20)
args = parser.parse_args()

settings = {"bootstrap.servers": args.brokers, "enable.idempotence": True}
if args.connections:
    settings["client.id"] = f"bench,connections={args.connections}"
producer = Producer(settings | dict(setting.split("=", 1) for setting in args.X))
topics = args.topic.split(",")
waits = [float("inf")] * ((args.warm_up + args.seconds) * args.rate)


def on_delivery(i, due):
    def note(error, _):
        if error is None:
            waits[i] = time.monotonic() - due
    return note


def summary(waits):
    waits = sorted(waits)
    return f"p50={waits[len(waits) // 2]:.3f}s p99={waits[len(waits) * 99 // 100]:.3f}s longest={waits[-1]:.3f}s"


began = time.monotonic()
for i in range(len(waits)):
    due = began + i / args.rate
    while (wait := due - time.monotonic()) > 0:
        producer.poll(max(wait, 0.001))
    producer.produce(topics[i % len(topics)], os.urandom(600), os.urandom(16), on_delivery=on_delivery(i, due))
    producer.poll(0)
threads = len(os.listdir("/proc/self/task"))
producer.flush(GIVE_UP_S)

if args.timeline:
    for second in range(args.warm_up + args.seconds):
        print(second, summary(waits[second * args.rate:(second + 1) * args.rate]))
counted = waits[args.warm_up * args.rate:]
usage = resource.getrusage(resource.RUSAGE_SELF)
print(f"{summary(counted)} unacknowledged={counted.count(float('inf'))} threads={threads} "
      f"cpu={usage.ru_utime + usage.ru_stime:.1f}s rss={usage.ru_maxrss >> 10}MiB", flush=True)
os._exit(0)  # without waiting for what is left
