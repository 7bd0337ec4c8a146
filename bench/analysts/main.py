"""Asks the analysts' queries of Tarn's tables and of the yardstick, and prints CSV.

It starts a cluster on the standard store and sends Larkfield's load. Near the load's end it asks for
"the last five minutes". Once merging is done it writes the yardstick, and asks all other queries of both.
It fails if an answer differs from the yardstick's.

With --dir the cluster is kept, and a later run with the same --dir goes straight to the queries.
"""

import argparse
import contextlib
import csv
import datetime
import hashlib
import json
import shutil
import signal
import socket
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import meter
import queries
import yardstick
from engines import ENGINES

ROOT = Path(__file__).parents[2]
# Folded files gather for this long before their first merge, and a replaced file stays for twice as long.
GRACE_SECONDS = 40
SETTLE_TIMEOUT_SECONDS = 900
# No merged table has more files than this, at the default load or several times it.
MERGED_FILES = 20
# "The last five minutes" ends this long ago, so that the committed table has all of it and the answer cannot change.
RECENT_LAG = datetime.timedelta(seconds=20)
RECENT_SPAN = datetime.timedelta(minutes=5)
FIELDS = ["version", "engine", "query", "table", "seconds", "gets", "mb", "rows", "answer", "all_seconds"]


def parse_options():
    def names(text):
        return [name for name in text.split(",") if name]

    parser = argparse.ArgumentParser(prog="bench/analysts/run", description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--tarn", default=str(ROOT / "bin/tarn"), help="the server's program; any version will do")
    parser.add_argument("--tarn-sql", default=str(ROOT / "bin/tarn-sql"))
    parser.add_argument("--version", default="this", help="what to call the server in the output")
    parser.add_argument("--engines", type=names, default=list(ENGINES), help="default: " + ",".join(ENGINES))
    parser.add_argument("--queries", type=names, default=[queries.RECENT, *queries.QUERIES], help="default: recent," + ",".join(queries.QUERIES))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each query on each table; the medians are printed")
    parser.add_argument("--seconds", type=int, default=290, help="how long the load runs before \"recent\" is asked")
    parser.add_argument("--rate", type=int, default=60_000, help="events a second, over 800 partitions")
    parser.add_argument("--recent-seconds", type=int, default=60, help="how much longer the load runs, for \"recent\"")
    parser.add_argument("--topic-config", action="append", default=[], metavar="TOPIC:KEY=VALUE", help="set as soon as the topic exists")
    parser.add_argument("--dir", type=Path, help="keep the cluster here")
    # Lets one load serve several rounds of queries; there is no measured gain. Off because it measures nothing by
    # itself. Turn it on with --dir, while you work on a query. No journal entry covers it.
    parser.add_argument("--only-load", action="store_true", help="stop after the load; a later run with the same --dir goes on")
    parser.add_argument("--port-base", default="14000")
    # Lets several runs share one CSV file; there is no measured gain. Off because a single run needs its header. Turn
    # it on from the second run on. No journal entry covers it.
    parser.add_argument("--no-header", action="store_true")
    return parser.parse_args()


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, file=sys.stderr, flush=True)


@contextlib.contextmanager
def running(command, log):
    with open(log, "a") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


@contextlib.contextmanager
def cluster(options):
    """Runs the cluster, and yields its cluster.json."""
    description = options.dir / "cluster/cluster.json"
    description.unlink(missing_ok=True)
    command = [options.tarn, "up", "--dir", description.parent, "--port-base", options.port_base, "--grace", f"{GRACE_SECONDS}s", "--no-sql"]
    with running(command, options.dir / "up.log") as up:
        while not description.exists():
            if up.poll() is not None:
                sys.exit((options.dir / "up.log").read_text())
            time.sleep(0.2)
        yield json.loads(description.read_text())


def recent_window():
    until = datetime.datetime.now(datetime.UTC) - RECENT_LAG
    return {"since": yardstick.sql_time(until - RECENT_SPAN), "until": yardstick.sql_time(until)}


def set_topic_config(broker, topic, key, value):
    """Sends Kafka's IncrementalAlterConfigs, version 0, since the engines' environment has no Kafka client."""

    def string(text):
        return struct.pack(">h", len(text)) + text.encode()

    api_key, topic_resource, set_operation = 44, 2, 0
    request = struct.pack(">hhi", api_key, 0, 1) + string("analysts") + struct.pack(">ib", 1, topic_resource) + string(topic)
    request += struct.pack(">i", 1) + string(key) + struct.pack(">b", set_operation) + string(value) + struct.pack(">?", False)
    with socket.create_connection(broker.rsplit(":", 1)) as connection, connection.makefile("rb") as answer:
        connection.sendall(struct.pack(">i", len(request)) + request)
        _size, _id, _throttle, _count, error = struct.unpack(">iiiih", answer.read(18))
    if error:
        sys.exit(f"setting {key} on {topic} failed with Kafka's error {error}")


class Benchmark:
    def __init__(self, options, description):
        self.options = options
        self.broker = description["kafka"][0]
        self.s3 = description["s3"]
        self.bucket = description["s3"]["bucket"]
        self.catalog = yardstick.connect(description["iceberg"])
        self.relay = meter.StoreRelay(description["s3"]["endpoint"])
        self.yardsticks = {}
        self.url = meter.serve_catalog(description["iceberg"], self.relay.url, self.yardsticks)
        self.s3 = description["s3"] | {"endpoint": self.relay.url}
        self.engines = {}
        self.values = {}
        self.recent = []  # what was asked under load: the engine, the values, and the result in each namespace
        self.output = csv.writer(sys.stdout, lineterminator="\n")
        self.differences = 0

    def engine(self, name):
        if name not in self.engines:
            self.engines[name] = ENGINES[name](self)
            self.engines[name].prepare()
            self.engines[name].ask("SELECT 1")
        return self.engines[name]

    def close(self):
        for engine in self.engines.values():
            engine.close()

    def measure(self, engine_name, query, namespace, values):
        if namespace == "yardstick" and not ENGINES[engine_name].reads_yardstick:
            engine_name = "duckdb"  # only for its answer
        engine = self.engine(engine_name)
        sql = queries.text(query, engine_name, engine.catalog + namespace, values)
        engine.prepare()
        self.relay.take()
        began = time.monotonic()
        rows = engine.ask(sql)
        seconds = time.monotonic() - began
        gets, size = self.relay.take()
        answer = hashlib.sha256(repr(sorted(repr(list(row)) for row in rows)).encode()).hexdigest()[:8]
        say(f"{engine_name} {query} {namespace}: {seconds:.2f} s, {gets} GETs, {size / 1e6:.1f} MB")
        return {"seconds": seconds, "gets": gets, "mb": size / 1e6, "rows": len(rows), "answer": answer}

    def report(self, engine, query, runs):
        """Prints a line for each namespace in runs."""
        expected = runs["yardstick"][0]
        if not ENGINES[engine].reads_yardstick:
            del runs["yardstick"]
        for namespace, results in runs.items():
            if any(result["answer"] != expected["answer"] for result in results) or expected["rows"] == 0:
                say(f"WRONG: {engine}'s answer to {query} in {namespace} is empty, or not the yardstick's")
                self.differences += 1
            seconds, gets, mb = (statistics.median(result[field] for result in results) for field in ["seconds", "gets", "mb"])
            every = " ".join(f"{result['seconds']:.2f}" for result in results)
            self.output.writerow([self.options.version, engine, query, namespace, f"{seconds:.2f}", round(gets), f"{mb:.1f}",
                                  results[0]["rows"], results[0]["answer"], every])
        sys.stdout.flush()

    def load(self):
        options = self.options
        asks_recent = queries.RECENT in options.queries
        duration = options.seconds + (options.recent_seconds if asks_recent else 0)
        command = [options.tarn, "load", "--cluster", options.dir / "cluster", "--scale", "0.04", "--rate", str(options.rate),
                   "--duration", f"{duration}s", "--untimed", "--seed", "7"]
        say(f"sending {options.rate} events a second for {duration} s")
        began = time.monotonic()
        with running(command, options.dir / "load.log") as load:
            self.configure_topics()
            if asks_recent:
                for name in options.engines:
                    self.engine(name)
                time.sleep(max(0, began + options.seconds / 2 - time.monotonic()))
                for name in options.engines:
                    if self.engine(name).warms_up:
                        self.measure(name, queries.RECENT, "tables", recent_window())
                time.sleep(max(0, began + options.seconds - time.monotonic()))
                self.ask_recent(began + duration)
            if load.wait() != 0:
                sys.exit("the load failed:\n" + (options.dir / "load.log").read_text()[-3000:])

    def configure_topics(self):
        for setting in self.options.topic_config:
            topic, config = setting.split(":", 1)
            while not self.catalog.table_exists(f"tables.{topic}"):
                time.sleep(0.1)
            set_topic_config(self.broker, topic, *config.split("=", 1))

    def ask_recent(self, load_ends):
        """Asks each engine in turn, for as long as the load runs."""
        window = recent_window()
        runs = {name: {"tables": [], "live": []} for name in self.options.engines}
        for namespace in ["tables", "live"]:
            for _ in range(self.options.repeats):
                for name in runs:
                    if time.monotonic() < load_ends:
                        runs[name][namespace].append(self.measure(name, queries.RECENT, namespace, window))
        for name, results in runs.items():
            self.recent.append((name, window, {namespace: r for namespace, r in results.items() if r}))

    def files(self, table):
        return [task.file for task in self.catalog.load_table(f"tables.{table}").scan().plan_files()]

    def wait_for_merges(self):
        """Returns once every table has few files, and none has changed for longer than files gather."""
        say("waiting for merges")
        deadline = time.monotonic() + SETTLE_TIMEOUT_SECONDS
        last, changed = None, time.monotonic()
        while time.monotonic() - changed < GRACE_SECONDS + 20:
            if time.monotonic() > deadline:
                sys.exit(f"the tables were still changing after {SETTLE_TIMEOUT_SECONDS} s")
            snapshots = [self.catalog.load_table(f"tables.{table}").current_snapshot() for table in queries.TABLES]
            # A table may not change for minutes while it waits behind another's merge.
            unmerged = any(int(snapshot.summary["total-data-files"]) > MERGED_FILES for snapshot in snapshots)
            if snapshots != last or unmerged:
                last, changed = snapshots, time.monotonic()
            time.sleep(2)

    def write_yardsticks(self):
        for table in queries.TABLES:
            source = self.catalog.load_table(f"tables.{table}")
            rows = yardstick.read(source)
            self.values |= yardstick.pick_values(table, rows)
            self.yardsticks[table] = yardstick.write(source, rows, f"s3://{self.bucket}/yardstick/{table}", self.s3)
            sizes = [file.file_size_in_bytes for file in self.files(table)]
            ordinary = int(self.yardsticks[table]["metadata"]["snapshots"][0]["summary"]["total-files-size"])
            say(f"{table}: {len(rows)} rows in {len(sizes)} files, {sum(sizes) / len(rows):.1f} B a row; the yardstick takes {ordinary / len(rows):.1f}")

    def load_once(self):
        saved = self.options.dir / "loaded.json"
        if not saved.exists():
            self.load()
            saved.write_text(json.dumps(self.recent))
        self.recent = json.loads(saved.read_text())

    def prepare_once(self):
        saved = self.options.dir / "prepared.json"
        if not saved.exists():
            self.wait_for_merges()
            self.write_yardsticks()
            saved.write_text(json.dumps({"yardsticks": self.yardsticks, "values": self.values}))
        state = json.loads(saved.read_text())
        self.yardsticks.update(state["yardsticks"])
        self.values = state["values"]

    def ask_all(self):
        if not self.options.no_header:
            self.output.writerow(FIELDS)
        repeats = range(self.options.repeats)
        for name, window, runs in self.recent:
            if queries.RECENT not in self.options.queries or name not in self.options.engines:
                continue
            runs["yardstick"] = [self.measure(name, queries.RECENT, "yardstick", window) for _ in repeats]
            self.report(name, queries.RECENT, runs)
        for name in self.options.engines:
            for query in filter(queries.QUERIES.get, self.options.queries):
                if self.engine(name).warms_up:
                    self.measure(name, query, "yardstick", self.values)
                runs = {"tables": [], "yardstick": []}
                for _ in repeats:
                    for namespace, results in runs.items():
                        results.append(self.measure(name, query, namespace, self.values))
                self.report(name, query, runs)


def main():
    options = parse_options()
    with contextlib.ExitStack() as stack:
        if options.dir is None:
            options.dir = Path(tempfile.mkdtemp(dir="/dev/shm" if Path("/dev/shm").is_dir() else None))
            stack.callback(shutil.rmtree, options.dir)
        options.dir.mkdir(parents=True, exist_ok=True)
        benchmark = Benchmark(options, stack.enter_context(cluster(options)))
        stack.callback(benchmark.close)
        benchmark.load_once()
        if not options.only_load:
            benchmark.prepare_once()
            benchmark.ask_all()
    sys.exit(1 if benchmark.differences else 0)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    main()
