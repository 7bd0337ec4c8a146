"""Starts the two systems that bench/kafka/run compares."""
import json
import os
import socket
import subprocess
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent.parent
TOOLS = ROOT / ".tools/kafka"
TARN = os.environ.get("TARN", str(ROOT / "bin/tarn"))
PORT = int(os.environ.get("PORT_BASE", 14000))
SCHEMAS = {"app_events": "app_event.json", "driver_positions": "driver_position.json"}
KEYS = {"TARN_S3_ACCESS_KEY": "bench", "TARN_S3_SECRET_KEY": "benchbench",
        "TARN_ENGINE_ACCESS_KEY": "reader", "TARN_ENGINE_SECRET_KEY": "readerreader"}
START_TIMEOUT_S, CATCH_UP_TIMEOUT_S = 90, 30

# The best of what journal/against-kafka.md tried. `--set group:name=value` changes one.
TUNING = {
    "jvm": {"flags": "-XX:+UseParallelGC -XX:+UseTransparentHugePages", "broker_heap": "4g", "connect_heap": "8g"},
    "broker": {
        "num.network.threads": 3, "num.io.threads": 4, "num.replica.fetchers": 2,
        # Followers fetch ten times a second, not at every append. That trades latency for CPU, as Tarn's flush does.
        "replica.fetch.min.bytes": 16_000_000, "replica.fetch.wait.max.ms": 100,
        "replica.fetch.response.max.bytes": 64 << 20,
        "socket.send.buffer.bytes": -1, "socket.receive.buffer.bytes": -1, "replica.socket.receive.buffer.bytes": -1,
    },
    "connect": {
        "consumer.fetch.min.bytes": 1 << 20, "consumer.fetch.max.wait.ms": 500, "consumer.max.poll.records": 5000,
        "consumer.receive.buffer.bytes": -1, "consumer.max.partition.fetch.bytes": 8 << 20,
    },
    "sink": {"tasks.max": 8},
    "table": {"write.parquet.compression-codec": "zstd"},
}


class System:
    """Processes, by role, in a folder that the caller removes."""

    def __init__(self, folder):
        self.folder, self.children, self.pids = folder, [], {}

    def spawn(self, role, name, command):
        with open(self.folder / f"{name}.log", "w") as log:
            child = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | KEYS)
        self.children.append(child)
        self.pids.setdefault(role, []).append(child.pid)

    def wait_until(self, ready):
        deadline = time.monotonic() + START_TIMEOUT_S
        while not ready():
            if time.monotonic() > deadline or any(child.poll() is not None for child in self.children):
                raise RuntimeError("the system did not start:\n" + self.log_ends())
            time.sleep(0.2)

    def log_ends(self):
        return "\n".join(f"{log.name}: {log.read_text()[-1500:]}" for log in sorted(self.folder.glob("*.log")))


class Tarn(System):
    def start(self, args):
        self.spawn("up", "up", [
            TARN, "up", "--dir", self.folder / "cluster", "--port-base", str(PORT), "--catalogs", "3",
            "--brokers", str(args.tarn_brokers), "--compactors", "2", "--no-sql",
        ])
        info = self.folder / "cluster/cluster.json"
        self.wait_until(info.exists)
        self.pids = {}
        for node in json.loads(info.read_text())["nodes"]:
            self.pids.setdefault(node["role"], []).append(node["pid"])
        return ["--cluster", info]

    def tables(self, report, timeline, window_ms):
        return {
            "lag_s": max(float(second["table_lag_s"]) for second in timeline),
            "table_bytes": round(report["table_bytes_per_event"]),
            "other_bytes": round(report["stored_bytes_per_event"] - report["table_bytes_per_event"]),
            "rows_missing": 0 if not report["violations"] else "",  # the generator has checked each partition
        }

    def stop(self):
        for child in self.children:
            child.terminate()
            child.wait()


class Kafka(System):
    def start(self, args):
        self.tuning = {group: dict(settings) for group, settings in TUNING.items()}
        for change in args.set:
            group, _, setting = change.partition(":")
            name, _, value = setting.partition("=")
            self.tuning[group][name] = value
        self.logs = args.logs
        store = [TARN, "store", "--dir", self.folder / "store", "--store-id", "bench"]
        subprocess.run(store + ["--format"], env=os.environ | KEYS, check=True, capture_output=True)
        self.spawn("store", "store", store + ["--listen", address(6), "--admin", address(7)])
        for n in range(3):
            self.start_broker(n)
        self.wait_until(lambda: all(listens(n) for n in [0, 1, 2, 6]))
        self.start_connect()
        return ["--kafka", address(0), "--replicas", "3"]

    def java(self, heap, jars="server"):
        return ["java", f"-Xms{heap}", f"-Xmx{heap}", *self.tuning["jvm"]["flags"].split(),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{TOOLS}/{jars}/*"]

    def properties(self, name, settings):
        path = self.folder / f"{name}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return str(path)

    def start_broker(self, n):
        config = self.properties(f"broker-{n}", {
            "process.roles": "broker,controller", "node.id": n, "log.dirs": self.logs / str(n),
            "listeners": f"PLAINTEXT://{address(n)},CONTROLLER://{address(3 + n)}", "controller.listener.names": "CONTROLLER",
            "controller.quorum.voters": ",".join(f"{i}@{address(3 + i)}" for i in range(3)),
            "default.replication.factor": 3, "min.insync.replicas": 2, "auto.create.topics.enable": "false",
            "offsets.topic.num.partitions": 3, "transaction.state.log.num.partitions": 3,
        } | self.tuning["broker"])
        subprocess.run(self.java("256m") + ["kafka.tools.StorageTool", "format", "--cluster-id", "A" * 21 + "g", "--config", config],
                       check=True, capture_output=True)
        self.spawn("broker", f"broker-{n}", self.java(self.tuning["jvm"]["broker_heap"]) + ["kafka.Kafka", config])

    def start_connect(self):
        catalog = {
            "catalog-impl": "org.apache.iceberg.jdbc.JdbcCatalog", "uri": f"jdbc:sqlite:{self.folder}/catalog.db",
            "warehouse": "s3://tarn/warehouse", "io-impl": "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.endpoint": f"http://{address(6)}", "s3.path-style-access": "true", "client.region": "us-east-1",
            "s3.access-key-id": KEYS["TARN_S3_ACCESS_KEY"], "s3.secret-access-key": KEYS["TARN_S3_SECRET_KEY"],
        }
        schemas = {topic: str(ROOT / "internal/dev/larkfield/schemas" / file) for topic, file in SCHEMAS.items()}
        (self.folder / "tables.json").write_text(json.dumps({"catalog": catalog, "schemas": schemas, "properties": self.tuning["table"]}))
        self.run_tables("create")
        self.wait_until(lambda: subprocess.run(self.java("256m") + [
            "org.apache.kafka.tools.TopicCommand", "--bootstrap-server", address(0), "--create", "--topic", "control-iceberg",
        ], capture_output=True).returncode == 0)
        worker = self.properties("connect", {
            "bootstrap.servers": address(0), "listeners": f"http://{address(8)}",
            "plugin.path": TOOLS / "plugins", "plugin.discovery": "service_load",
            "offset.storage.file.filename": self.folder / "connect.offsets",
            "offset.flush.interval.ms": 1000,  # an idle task answers the sink's coordinator only this often
            "key.converter": "org.apache.kafka.connect.converters.ByteArrayConverter",
            "header.converter": "org.apache.kafka.connect.converters.ByteArrayConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter", "value.converter.schemas.enable": "false",
        } | self.tuning["connect"])
        sinks = [self.properties(topic, {
            "name": topic, "topics": topic, "connector.class": "org.apache.iceberg.connect.IcebergSinkConnector",
            "iceberg.tables": f"tables.{topic}", "iceberg.control.commit.interval-ms": 10_000,
            "errors.tolerance": "all",  # skips the values that are not JSON
            "transforms": "place", "transforms.place.type": "org.apache.kafka.connect.transforms.InsertField$Value",
            **{f"transforms.place.{field}.field": f"_{field}" for field in ["partition", "offset", "timestamp"]},
            **{f"iceberg.catalog.{key}": value for key, value in catalog.items()},
        } | self.tuning["sink"]) for topic in SCHEMAS]
        java = self.java(self.tuning["jvm"]["connect_heap"], "connect")
        self.spawn("connect", "connect", java + ["org.apache.kafka.connect.cli.ConnectStandalone", worker, *sinks])
        self.wait_until(lambda: listens(8))

    def run_tables(self, command):
        done = subprocess.run(["java", "-cp", f"{TOOLS}/classes:{TOOLS}/plugins/iceberg/*", "Tables", command, self.folder / "tables.json"],
                              capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(done.stderr)
        return [json.loads(line) for line in done.stdout.splitlines()]

    def tables(self, report, timeline, window_ms):
        # One value in 2,000 is cut short, and the sink skips it.
        expected, rows = report["acked"] * (1 - 1 / 2000), -1
        deadline = time.monotonic() + CATCH_UP_TIMEOUT_S
        while rows < expected - 5 * (report["acked"] / 2000) ** 0.5 and time.monotonic() < deadline:
            tables = self.run_tables("inspect")
            rows = sum(table["rows"] for table in tables)
        if not rows or any(table["empty_columns"] for table in tables):
            raise RuntimeError(f"the tables lack rows or columns: {tables}\n{self.log_ends()}")
        start, end = window_ms
        # A table is furthest behind just before a commit. One that comes after the window counts up to its end.
        lags = [min(at, end) - oldest for table in tables for at, oldest in table["commits"] if at > start]
        logs = sum(file.stat().st_size for topic in SCHEMAS for file in self.logs.glob(f"*/{topic}-*/*.log"))
        return {
            "lag_s": round(max(lags) / 1000, 1), "table_bytes": round(sum(table["bytes"] for table in tables) / rows),
            "other_bytes": round(logs / report["acked"]), "rows_missing": report["acked"] - rows,
            "samples": [table["sample"] for table in tables],
        }

    def stop(self):
        for child in self.children:
            child.kill()
            child.wait()


def address(n):
    return f"127.0.0.1:{PORT + n}"


def listens(n):
    with socket.socket() as s:
        return s.connect_ex(("127.0.0.1", PORT + n)) == 0
