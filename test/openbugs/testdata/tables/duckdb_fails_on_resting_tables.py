#!/usr/bin/env python3
"""Above 512 topics, one DuckDB statement over some dozen tables fails, and blames the machine's clock.

The control has 500 topics, so no table rests.
"""
import threading
from lib import *

BUSY = [f"region{i}" for i in range(36)]


def scene(tarn, stack):
    names = BUSY + [f"idle{i}" for i in range(464 if CONTROL else 484)]
    for made in tarn.admin.create_topics([NewTopic(name, 1) for name in names], operation_timeout=120, request_timeout=120).values():
        made.result(120)
    producer, over = Producer(tarn.settings(enable_idempotence=True)), threading.Event()

    def write():
        while not over.wait(0.5):
            for topic in BUSY:
                producer.produce(topic, text_of({"sent": time.time()}))
            producer.poll(0)

    threading.Thread(target=write, daemon=True).start()
    stack.callback(over.set)
    time.sleep(45)
    db, answers = tarn.duckdb(), []
    while len(answers) < 6 and (not answers or isinstance(answers[-1], str)):
        began = time.time()
        try:
            newest = db.execute(" UNION ALL ".join(f"SELECT max(sent) FROM tarn.tables.{topic}" for topic in BUSY)).fetchall()
            answers.append(max(began - sent for sent, in newest))
        except duckdb.Error as error:
            answers.append(str(error).splitlines()[0])
        print(f"after {time.time() - began:.1f} s: {answers[-1]}", flush=True)
    if isinstance(answers[0], str):
        return [f"the statement failed {sum(isinstance(a, str) for a in answers)} times: {answers[0]}"]
    if answers[0] > 15:
        return [f"a table was {answers[0]:.0f} s behind"]


play(scene)
