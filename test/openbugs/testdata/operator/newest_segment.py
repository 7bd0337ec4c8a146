#!/usr/bin/env python3
"""The newest segment is lost with the catalog. The restore gives its acknowledged offset to another event.

With --control the segment stays.
"""
import sys; sys.dont_write_bytecode = True
from lab import *
import wire


def send(c, value):
    """Returns the offset at which the value was acknowledged."""
    for _ in range(40):
        error, offset = wire.Client().produce(c.kafka, "t", {0: wire.encode_batch([wire.Record(None, value, [], int(time.time() * 1000))])})[0]
        if not error:
            return offset
        time.sleep(0.5)
    raise Unplayable(f"cannot produce: error {error}")


def scene(lab):
    c = Cluster(lab).start()
    c.client("topic", "create", "t")
    logObjects = lambda: {name for name in c.store.objects("backups/") if name.endswith(".entries")}
    before = logObjects()
    send(c, b"first")
    until(lambda: logObjects() - before, 20)  # the next log object of entries is then five seconds away
    segments = set(c.store.objects("log/"))
    lost = send(c, b"second")
    kill(*c.workers, *c.members)
    if not CONTROL:
        c.store.lose(set(c.store.objects("log/")) - segments)
    c.lose_catalog()
    c.tool("restore", "--accept", c.restore()[1])
    start(*c.workers)
    new = send(c, b"third")
    say(f"'second' was acknowledged at {lost}, and 'third' at {new}:", [(e["offset"], e["value"]) for e in c.read("t")])
    return [f"offset {lost} was given to two events"] if new <= lost else []


play(scene)
