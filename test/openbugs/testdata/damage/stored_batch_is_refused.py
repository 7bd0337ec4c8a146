#!/usr/bin/env python3
"""A topic's key is rewritten with one bad bit (through an outside etcd's interface) while a batch waits for a slow store.

The batch is stored, and refused with a definite error. --control: the key is rewritten as it was.
"""
import sys
sys.dont_write_bytecode = True
from lab import *

KEY = "topics/name/t"


def scenario(lab):
    lab.cluster(1, etcd=True)
    ask, answer = lab.brokers[0].kafka, []
    lab.create("t", 1)
    need(write(ask, "t", 0, "first")[0] == 0, "no first write")
    time.sleep(3)
    need(write(ask, "t", 0, "second")[0] == 0, "no second write")
    sound = lab.keys(KEY)[KEY.encode()]
    lab.store.process.send_signal(signal.SIGSTOP)
    producer = threading.Thread(target=lambda: answer.extend(produce(ask, "t", 0, "held", timeout=30)))
    producer.start()
    time.sleep(0.3)
    lab.put_key(KEY, sound if CONTROL else flipped(sound))
    # Any change of any topic has brokers read them all again.
    threading.Thread(target=call, args=(ask, "CreateTopics", [("another", 1, 1, [], [])], 30_000, False)).start()
    time.sleep(0.5)
    lab.store.process.send_signal(signal.SIGCONT)
    producer.join()
    lab.put_key(KEY, sound)
    lab.create("a-third", 1)
    time.sleep(3)
    error, events = read(ask, "t", 0)
    say("the answer was", answer, "; a consumer gets", error, events)
    need(error == 0, "the topic cannot be read")
    if answer[0] not in (0, 7, NO_REPLY) and (None, "held") in events.values():
        return f"the batch was refused with error {answer[0]}, and is stored"


play(scenario)
