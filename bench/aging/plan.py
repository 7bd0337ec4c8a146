"""Times the planning of one hour, in each engine, on the table that TestPlanning serves. It prints CSV.

The table has no data files. So the SQL engines also ask for a negative offset, which no file's
statistics allow: they read the same manifests, and then have nothing to scan.
"""

import statistics
import sys
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import engines
import yardstick
from pyiceberg.catalog import load_catalog

# The peak is 1 h before the table's end, and so 25, 49 and 145.
HOURS_AGO = [25, 84, 145]
TRINO_PORT_BASE = 18800

url, folder = sys.argv[1], Path(sys.argv[2])
table = yardstick.connect(url).load_table("tables.app_events")
end = datetime.fromtimestamp(table.metadata.last_updated_ms / 1000, UTC)
print(f"{table.current_snapshot().summary['total-data-files']} files in {len(table.current_snapshot().manifests(table.io))} manifests", file=sys.stderr)


def report(engine, plan, prepare=lambda: None):
    for column in ["_kafka_timestamp", "_kafka_commit_time"]:
        seconds = []
        for hours in HOURS_AGO:
            prepare()
            began = time.monotonic()
            plan(column, end - timedelta(hours=hours), end - timedelta(hours=hours - 1))
            seconds.append(time.monotonic() - began)
        print(f"{engine},{column},{statistics.median(seconds):.2f},{' '.join(f'{s:.2f}' for s in seconds)}", flush=True)


def pyiceberg(mode):
    def plan(column, since, until):
        catalog = load_catalog("tarn", type="rest", uri=url, **{"scan-planning-mode": mode, "s3.retry-strategy-impl": "yardstick.ten_attempts"})
        hour = f"{column} >= '{since.isoformat()}' AND {column} < '{until.isoformat()}'"
        files = {task.file.file_path for task in catalog.load_table("tables.app_events").scan(row_filter=hour).plan_files()}
        assert files and planned.setdefault((column, since), files) == files, "the catalog and PyIceberg chose different files"

    return plan


def sql(engine):
    def plan(column, since, until):
        # DuckDB skips no manifests for a time that has no zone.
        kind = "TIMESTAMPTZ" if isinstance(engine, engines.DuckDB) else "TIMESTAMP"
        hour = f"{column} >= {kind} '{yardstick.sql_time(since)}' AND {column} < {kind} '{yardstick.sql_time(until)}'"
        engine.ask(f"SELECT max(_kafka_partition) FROM {engine.catalog}tables.app_events WHERE {hour} AND _kafka_offset < 0")

    return plan


print("engine,column,seconds,all_seconds")
planned = {}
report("pyiceberg", pyiceberg("client"))
report("pyiceberg through the catalog", pyiceberg("server"))

io = table.io.properties
benchmark = SimpleNamespace(
    url=url,
    s3={"endpoint": io["s3.endpoint"], "region": io["client.region"], "access_key": io["s3.access-key-id"], "secret_key": io["s3.secret-access-key"]},
    options=SimpleNamespace(dir=folder, port_base=TRINO_PORT_BASE, tarn_sql=Path(__file__).resolve().parents[2] / "bin/tarn-sql"),
)
for name, kind in engines.ENGINES.items():
    engine = kind(benchmark)
    try:
        engine.prepare()
        engine.ask("SELECT 1")
        report(name, sql(engine), engine.prepare)
    finally:
        engine.close()
