"""Plays random histories on a cluster: play.py BROKERS REGISTRY_URL CATALOG_URL ENGINES_PYTHON ENGINES FIRST_SEED COUNT.

It prints a line of JSON for each, with the values that it sent and what the judge has found.
"""

import base64
import collections
import json
import pickle
import subprocess
import sys
import time
import urllib.error
import urllib.request
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

from judge import Finding, Judge
from model import PLAIN, History

# AT_ONCE histories go through their steps together, so that they share the waits.
AT_ONCE = 100
TIMEOUT_S = 120
# Building an opener loads every trusted certificate, which takes far longer than a request.
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def http(method, url, body=None, agent="tarn-test"):
    headers = {"Content-Type": "application/json", "User-Agent": agent}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)
    try:
        with OPENER.open(request, timeout=TIMEOUT_S) as response:
            return json.load(response)
    except urllib.error.HTTPError as error:
        raise RuntimeError(f"{method} {url} {body}: {error.code} {error.read().decode()}") from None


class Engine:
    def __init__(self, python, name, catalog):
        self.name = name
        self.process = subprocess.Popen([python, "-B", Path(__file__).with_name("reader.py"), name, catalog], stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def ask(self, requests):
        pickle.dump(requests, self.process.stdin)
        self.process.stdin.flush()

    def answers(self):
        return pickle.load(self.process.stdout)


class Play:
    """Is one history on its topic."""

    def __init__(self, seed):
        self.history = History(seed)
        self.judge = Judge(self.history)
        self.topic = f"h{seed}"
        self.schema_ids = {}
        self.sent = []
        self.newest = -1
        self.findings = {}  # the first of each kind for each top-level name, with where it was seen
        self.answers = 0
        self.cells = 0

    def step(self, registry, producer):
        self.newest += 1
        codec = self.judge.codecs[self.newest]
        if codec.format != PLAIN:
            self.schema_ids[self.newest] = http("POST", f"{registry}/subjects/{self.topic}-value/versions", codec.registration())["id"]
            assert len(set(self.schema_ids.values())) == len(self.schema_ids), f"{self.topic} has a version twice"
        for event, row in zip(self.history.events, self.judge.rows):
            if event.step == self.newest:
                is_framed = row.writer in self.schema_ids
                self.sent.append(self.judge.codecs[row.writer].frame(self.schema_ids[row.writer], row.body) if is_framed else row.body)
                producer.produce(self.topic, self.sent[-1], partition=0, on_delivery=must_be_delivered)

    def note(self, where, finding):
        self.findings.setdefault((finding.kind, finding.path[:1]), (where, finding))

    def check(self, where, answer, rows, settled):
        """rows is how many the answer must have, if that is known."""
        self.answers += 1
        if isinstance(answer, str):
            self.note(where, Finding("error", (), self.newest, answer))
            return
        columns, shown = answer
        self.cells += len(shown) * (len(columns[1]) - 2)
        if rows is not None and len(shown) != rows:
            self.note(where, Finding("rows", (), self.newest, f"{len(shown)} rows, and not {rows}"))
        for finding in self.judge.check(columns, shown, self.newest, settled):
            self.note(where, finding)

    def explain(self, where, finding):
        """Shows only the fields that have had the name, or its number or alias."""
        versions = self.history.versions[: finding.reader + 1]
        names = set(finding.path[:1])
        numbers = {f.number for v in versions for f in v.root.fields if names & {f.name, *f.aliases}}
        names |= {alias for v in versions for f in v.root.fields if f.number in numbers for alias in f.aliases}
        row = "" if finding.offset is None else f", offset {finding.offset} of writer {self.judge.rows[finding.offset].writer},"
        lines = [f"{finding.kind}: {'.'.join(finding.path)} in {where}{row} {finding.detail}"]
        for i, v in enumerate(versions if finding.path else []):
            lines.append(f"  {i} {v.format}: " + "; ".join(str(f) for f in v.root.fields if f.number in numbers or f.name in names))
        return "\n".join(lines)

    def report(self):
        findings = [self.explain(*found) for found in self.findings.values()]
        sent = [base64.b64encode(value).decode() for value in self.sent]
        return {"seed": self.history.seed, "topic": self.topic, "sent": sent, "findings": findings, "answers": self.answers, "cells": self.cells}


def must_be_delivered(error, _):
    assert error is None, error


Read = collections.namedtuple("Read", "play table snapshot rows settled", defaults=[None, None, False])


class Stage:
    def __init__(self, brokers, registry, catalog, python, engines):
        self.registry = registry
        self.catalog = catalog
        self.admin = AdminClient({"bootstrap.servers": brokers})
        self.producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True})
        self.engines = [Engine(python, name, catalog) for name in engines.split(",")]
        http("PUT", registry + "/config", {"compatibility": "NONE"})

    def metadata(self, play, agent="tarn-test"):
        return http("GET", f"{self.catalog}/v1/namespaces/tables/tables/{play.topic}", agent=agent)["metadata"]

    def await_tables(self, plays, backfilled):
        def is_behind(play):
            metadata = self.metadata(play)
            rows = int(metadata["snapshots"][-1]["summary"]["total-records"]) if metadata["snapshots"] else 0
            return rows < len(play.sent) or backfilled and metadata["properties"].get("tarn.backfill.pending-rows", "0") != "0"

        deadline = time.monotonic() + TIMEOUT_S
        while (plays := [play for play in plays if is_behind(play)]) and time.monotonic() < deadline:
            time.sleep(0.2)
        for play in plays:
            play.note("tables", Finding("stuck", (), play.newest, f"it does not catch up: {self.metadata(play)['properties']}"))

    def read(self, reads_of):
        """Lets the engines work side by side."""
        asked = [(engine, reads_of(engine.name)) for engine in self.engines]
        for engine, reads in asked:
            engine.ask([(f"{r.table}.{r.play.topic}", r.snapshot) for r in reads])
        for engine, reads in asked:
            for r, answer in zip(reads, engine.answers()):
                r.play.check(f"{engine.name}'s {r.table}" + (f" at {r.snapshot}" if r.snapshot else ""), answer, r.rows, r.settled)

    def final_reads(self, play, engine):
        yield Read(play, "tables", rows=len(play.sent), settled=True)
        yield Read(play, "live", rows=len(play.sent), settled=True)
        # DuckDB is offered every snapshot. Those with low ids are none of the table's.
        metadata = self.metadata(play, "duckdb/v1.5.5")
        whole_from = int(metadata["properties"].get("tarn.history.whole-from", 0))
        for snapshot in metadata["snapshots"]:
            is_refused = engine == "Spark" and snapshot["sequence-number"] < whole_from
            if snapshot["sequence-number"] > 0 and not is_refused:
                yield Read(play, "tables", snapshot["snapshot-id"], int(snapshot["summary"]["total-records"]))

    def play(self, seeds):
        plays = [Play(seed) for seed in seeds]
        for made in self.admin.create_topics([NewTopic(p.topic, 1) for p in plays], operation_timeout=60).values():
            made.result()
        while going := [p for p in plays if p.newest + 1 < len(p.history.versions)]:
            for play in going:
                play.step(self.registry, self.producer)
            assert self.producer.flush(TIMEOUT_S) == 0
            # Spark is slow, so it sees each history at every other step.
            turn = lambda p, engine: engine != "Spark" or (p.history.seed // 4 + p.newest) % 2 == 0
            self.read(lambda engine: [Read(p, "live", rows=len(p.sent)) for p in going if turn(p, engine)])
            # Some versions come while the backfill of the last one has yet to run.
            self.await_tables([p for p in going if p.history.seed % 3], backfilled=False)
            self.read(lambda engine: [Read(p, "tables") for p in going if engine != "Spark"])
        self.await_tables(plays, backfilled=True)
        self.read(lambda engine: [r for p in plays for r in self.final_reads(p, engine)])
        return plays


def main():
    *addresses, first, count = sys.argv[1:]
    stage = Stage(*addresses)
    seeds = range(int(first), int(first) + int(count))
    for start in range(0, len(seeds), AT_ONCE):
        for play in stage.play(seeds[start : start + AT_ONCE]):
            print(json.dumps(play.report()), flush=True)


main()
