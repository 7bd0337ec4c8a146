#!/usr/bin/env python3
"""Events outlive retention.ms by minutes while they are not in the table (promise 11: late by at most a quarter and a minute).

Three topics keep events for 20 s, so each event must be gone 85 s after its commit. No fault is made.
  lagging: has table.lag.ms=900000, the documented maximum
  blocked: has an open transaction in partition 0; the events are plain ones in partition 1
  usual:   has neither, and must expire in time, or the scene is not set
With --control the first two are like the third. Needs a network namespace of its own."""
from lab import *

RETENTION, WAIT = 20, int(os.environ.get("WAIT", 120))


def play():
    with Cluster(brokers=1) as cluster:
        client, broker = Client(), cluster.addresses[0]
        usual = {"retention.ms": str(RETENTION * 1000)}
        topics = {"lagging": usual | ({} if CONTROL else {"table.lag.ms": "900000"}), "blocked": usual, "usual": usual}
        for topic, config in topics.items():
            client.create(broker, topic, 2, config)
            client.produce(broker, topic, 0, batch([b"first"]))
        time.sleep(15)
        if not CONTROL:
            _, error, producer, epoch = client.call(broker, "InitProducerId4", "long", 900_000, -1, -1)
            reply = client.call(broker, "Produce12", "long", -1, 30000, [("blocked", [(0, batch([b"open"], producer, 0, epoch=epoch, transactional=True))])])
            if error or reply[0][0][1][0][1]:
                raise Unplayable("no transaction")
        for topic in topics:
            if client.produce(broker, topic, 1, batch([b"to expire"])) != (0, 0):
                raise Unplayable("not written")
        written, gone = time.time(), {}
        while time.time() - written < WAIT and len(gone) < len(topics):
            for topic in topics.keys() - gone.keys():
                if client.poll(broker, topic, 1, 0, True)[0] == 1:
                    gone[topic] = round(time.time() - written)
            time.sleep(1)
        served = [topic for topic in topics if client.poll(broker, topic, 1, 0, True)[1]]
        if "usual" not in gone:
            raise Unplayable("nothing expires")
        return bool(served), f"gone after {gone} s; still served to read_committed after {time.time() - written:.0f} s: {served}"


main(play)
