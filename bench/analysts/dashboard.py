"""Times a dashboard: one session that asks about the last five minutes of `live`, once a second.

    bench/analysts/dashboard
    bench/analysts/dashboard --servers path/to/older/tarn

Every answer is checked: each partition's rows must be one run of offsets, and never fewer than before.
The last line of output is one JSON object.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace

from engines import DuckDB

TARN = str(Path(__file__).resolve().parents[2] / "bin" / "tarn")
# In the workload json-only, app_events has this share of all events.
SHARE = 2 / 3
WARM_UP_SECONDS = 10
QUERY = """
    SELECT _kafka_partition, count(*), max(_kafka_offset) - min(_kafka_offset) + 1, max(_kafka_offset), count(DISTINCT city)
    FROM tarn.live.app_events WHERE _kafka_commit_time > now() - INTERVAL 5 MINUTE GROUP BY 1"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--servers", help="the tarn program of brokers, compactors and catalog")
    parser.add_argument("--rate", type=int, default=3000, help="events a second in the table")
    parser.add_argument("--seconds", type=int, default=30, help="of queries")
    parser.add_argument("--port-base", default=os.environ.get("PORT_BASE", "14000"))
    return parser.parse_args()


@contextmanager
def running(*arguments: str) -> Iterator[subprocess.Popen[bytes]]:
    process = subprocess.Popen([TARN, *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def poll(url: str, seconds: int) -> list[float]:
    """Returns the time of each query but the first, which finds nothing cached."""
    engine = DuckDB(SimpleNamespace(url=url))
    engine.prepare()
    engine.ask(QUERY)
    times: list[float] = []
    reached: dict[str, int] = {}
    end = time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        rows = engine.ask(QUERY)
        times.append(time.monotonic() - began)
        if len(rows) < max(len(reached), 1):
            raise SystemExit(f"an answer has only {len(rows)} partitions")
        for partition, count, offsets, last, _ in rows:
            if count != offsets or int(last) < reached.get(partition, 0):
                raise SystemExit(f"partition {partition} has {count} rows for {offsets} offsets, up to {last}")
            reached[partition] = int(last)
        time.sleep(max(began + 1 - time.monotonic(), 0))
    return times


def main() -> None:
    args = parse_arguments()
    servers = ["--servers", os.path.abspath(args.servers)] if args.servers else []
    with tempfile.TemporaryDirectory() as folder, running("up", "--dir", folder, "--port-base", args.port_base, "--no-sql", *servers) as cluster:
        info = Path(folder) / "cluster.json"
        while not info.exists():
            if cluster.poll() is not None:
                raise SystemExit("the cluster did not start")
            time.sleep(0.1)
        with running("load", "--cluster", folder, "--workload", "json-only", "--rate", str(round(args.rate / SHARE)),
                     "--partitions", "18", "--producers", "4", "--duration", "1h", "--no-tables"):
            time.sleep(WARM_UP_SECONDS)
            times = sorted(poll(json.loads(info.read_text())["iceberg"], args.seconds))
    figures = {"p50_s": statistics.median(times), "mean_s": statistics.mean(times), "p90_s": times[len(times) * 9 // 10], "max_s": times[-1]}
    print(json.dumps({"answers": len(times)} | {name: round(value, 3) for name, value in figures.items()}))


if __name__ == "__main__":
    main()
