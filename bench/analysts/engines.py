"""The engines, as they come. Each has prepare(), which is not timed, and ask(sql), which returns rows."""

import csv
import os
import subprocess
import sys
from pathlib import Path

import trino_server

THREADS = 8


class Engine:
    catalog = "tarn."
    # A JVM runs each query once before it is timed, to compile its code.
    warms_up = False
    reads_yardstick = True

    def prepare(self):
        pass

    def close(self):
        pass


class DuckDB(Engine):
    """Each query gets a new session, so that nothing is cached."""

    def __init__(self, benchmark):
        self.url = benchmark.url
        self.db = None

    def prepare(self):
        import duckdb

        self.close()
        self.db = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": THREADS})
        for name in ["avro", "httpfs", "iceberg"]:
            package = Path(__import__(f"duckdb_extension_{name}").__file__).parent
            self.db.load_extension(str(next(package.rglob("*.duckdb_extension"))))
        self.db.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        self.db.execute(f"ATTACH 'tarn' AS tarn (TYPE iceberg, ENDPOINT '{self.url}', AUTHORIZATION_TYPE 'none')")

    def ask(self, sql):
        # As text, which is how tarn sql answers too.
        return self.db.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({sql})").fetchall()

    def close(self):
        if self.db:
            self.db.close()


class Spark(Engine):
    warms_up = True

    def __init__(self, benchmark):
        from pyspark.sql import SparkSession

        os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
        jars = (Path(sys.prefix) / "jars").glob("iceberg-*.jar")
        settings = {
            "spark.jars": ",".join(map(str, jars)),
            "spark.driver.memory": "4g",
            "spark.local.dir": str(benchmark.options.dir),
            "spark.log.level": "ERROR",
            "spark.ui.enabled": "false",
            "spark.ui.showConsoleProgress": "false",
            "spark.sql.shuffle.partitions": str(THREADS),
            "spark.sql.session.timeZone": "UTC",
            "spark.sql.catalog.tarn": "org.apache.iceberg.spark.SparkCatalog",
            "spark.sql.catalog.tarn.type": "rest",
            "spark.sql.catalog.tarn.uri": benchmark.url,
            "spark.sql.catalog.tarn.cache-enabled": "false",
        }
        self.spark = SparkSession.builder.master(f"local[{THREADS},4]").config(map=settings).getOrCreate()

    def ask(self, sql):
        return self.spark.sql(sql).collect()

    def close(self):
        self.spark.stop()


class Trino(Engine):
    warms_up = True

    def __init__(self, benchmark):
        s3 = benchmark.s3
        catalog = {
            "connector.name": "iceberg",
            "iceberg.catalog.type": "rest",
            "iceberg.rest-catalog.uri": benchmark.url,
            # It is meant for manifests, but a lone node would keep small data files in it too.
            "iceberg.metadata-cache.enabled": "false",
            "fs.native-s3.enabled": "true",
            "s3.endpoint": s3["endpoint"],
            "s3.region": s3["region"],
            "s3.path-style-access": "true",
            "s3.aws-access-key": s3["access_key"],
            "s3.aws-secret-key": s3["secret_key"],
        }
        properties = "".join(f"{key}={value}\n" for key, value in catalog.items())
        port = int(benchmark.options.port_base) + 99
        self.server = trino_server.Trino(benchmark.options.dir / "trino", properties, port, cores=THREADS, heap="8g")

    def ask(self, sql):
        return self.server.ask(sql)

    def close(self):
        self.server.close()


class TarnSQL(Engine):
    """Each query is a new process, and its start is timed too. It reads only Tarn's tables."""

    catalog = ""
    reads_yardstick = False

    def __init__(self, benchmark):
        self.command = [benchmark.options.tarn_sql, "--iceberg", benchmark.url, "--temp-dir", benchmark.options.dir, "--format", "csv"]

    def ask(self, sql):
        output = subprocess.run([*self.command, sql], stdout=subprocess.PIPE, text=True, check=True).stdout
        return [[value or None for value in row] for row in csv.reader(output.splitlines()[1:])]


ENGINES = {"duckdb": DuckDB, "spark": Spark, "trino": Trino, "tarn-sql": TarnSQL}
