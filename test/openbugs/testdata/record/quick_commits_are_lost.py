#!/usr/bin/env python3
"""Promise 27: with commit.durability=catalog, confirmed commits go with the catalog and the coordinator.

The control leaves the group at the default durability. A fix may also refuse the setting, or confirm nothing while the store hangs.
"""

import signal
import time

import rig
import wire


def play(cluster):
    cluster.up("--brokers=1")
    raw, broker = wire.Client(timeout=10), cluster.info["kafka"][0]
    assert rig.wait_for(lambda: raw.create_topic(broker, "events", 1) in (0, wire.TOPIC_ALREADY_EXISTS), 30)
    batch = wire.encode_batch([wire.Record(None, b"value", [], 0)] * 500)
    assert rig.wait_for(lambda: raw.produce(broker, "events", {0: batch})[0][0] == 0, 30)
    if not rig.CONTROL:
        print(cluster.tarn("group", "alter", "billing", "--config", "commit.durability=catalog").stderr, end="")
        time.sleep(3)
    for confirmed in range(1, 11):
        assert rig.wait_for(lambda: raw.committed(broker, "billing", "events")[0] == 0 and raw.commit(broker, "billing", "events", confirmed) == 0, 30)
        time.sleep(0.3)

    cluster.store_mode("hang")  # Stands for PUTs that are slow just then.
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline and confirmed < 400 and raw.commit(broker, "billing", "events", confirmed + 1) == 0:
        confirmed += 1
    cluster.end(signal.SIGKILL)
    cluster.restore()
    cluster.up("--brokers=1", "--compactors=1")
    raw, broker = wire.Client(timeout=10), cluster.info["kafka"][0]
    _, offset = rig.wait_for(lambda: (answer := raw.committed(broker, "billing", "events"))[0] == 0 and answer, 60)
    return offset < confirmed, f"offset {confirmed} was confirmed, and after the restore the group is at {offset}"


rig.main(play)
