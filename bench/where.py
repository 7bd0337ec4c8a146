#!/usr/bin/env python3
"""Prints where a fleet's time went, as Markdown, from what `bench/fleet measure` recorded.

    bench/where.py FOLDER...

Each folder is one machine's LOGS. Quantiles of requests are interpolated within a histogram's buckets.
"""

import gzip
import re
import statistics
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

Counters = dict[str, float]

STAGE = re.compile(r'tarn_(ingest|read|fold|commit|live)_stage_seconds_count\{stage="(\w+)"\}')
# A broker that writes fewer events a second is a spare.
SEAT_EVENTS = 500


@dataclass
class Machine:
    """A machine's use of its hardware, and how much each of its nodes' counters grew a second."""

    name: str
    role: str
    computing: float  # these three are percentages of its time
    stolen: float
    on_disk: float
    sent_mb: float
    nodes: list[Counters]

    def total(self, counter: str) -> float:
        return sum(node.get(counter, 0) for node in self.nodes)


def hardware(path: Path) -> Counters:
    """Reads the kernel's counters. Of several links or disks, each has its own."""
    found: Counters = {}
    for line in path.read_text().splitlines():
        source, text = line.split(":", 1)
        words = text.replace(":", " ").split()
        if source == "/proc/uptime":
            found["seconds"] = float(words[0])
        elif source == "/proc/stat" and words[0] == "cpu":
            ticks = [float(word) for word in words[1:9]]
            found.update(ticks=sum(ticks), idle=ticks[3] + ticks[4], stolen=ticks[7])
        elif source == "/proc/net/dev" and "|" not in text and words[0] != "lo":
            found["sent " + words[0]] = float(words[9])
        elif source == "/proc/diskstats":
            found["disk " + words[2]] = float(words[12])
    return found


def metrics(path: Path) -> Counters:
    with gzip.open(path, "rt") as file:
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in file)}


def growth(before: Counters, after: Counters, seconds: float = 1) -> Counters:
    return {name: (value - before.get(name, 0)) / seconds for name, value in after.items()}


def read_machine(folder: Path) -> Machine:
    used = growth(hardware(folder / "machine.before"), hardware(folder / "machine.after"))
    seconds = used["seconds"]
    scrapes = sorted(folder.glob("*.after.gz"))
    nodes = [growth(metrics(Path(str(after).replace(".after.", ".before."))), metrics(after), seconds) for after in scrapes]

    role = scrapes[0].name.split("-")[0] if scrapes else "load"
    if role == "broker":
        has_seat = any(node.get("tarn_ingest_records_total", 0) > SEAT_EVENTS for node in nodes)
        role = "broker, with a seat" if has_seat else "broker, spares only"

    def busiest(kind: str) -> float:
        return max((value for name, value in used.items() if name.startswith(kind)), default=0) / seconds

    return Machine(
        name=str(folder),
        role=role,
        computing=100 * (used["ticks"] - used["idle"] - used["stolen"]) / used["ticks"],
        stolen=100 * used["stolen"] / used["ticks"],
        on_disk=busiest("disk ") / 10,
        sent_mb=busiest("sent ") / 1e6,
        nodes=nodes,
    )


def quantile(buckets: list[tuple[float, float]], share: float) -> float:
    """Buckets are upper bounds with cumulative counts, in order."""
    wanted = share * buckets[-1][1]
    low = below = 0.0
    for high, count in buckets:
        if count >= wanted and high != float("inf"):
            return low + (high - low) * (wanted - below) / (count - below)
        if count < wanted:
            low, below = high, count
    return low


def spread(values: list[float]) -> str:
    """The median, the 90th percentile and the largest."""
    ordered = sorted(values)
    return f"{statistics.median(ordered):.0f} / {ordered[int(0.9 * (len(ordered) - 1))]:.0f} / {ordered[-1]:.0f}"


def row(*cells: object) -> None:
    print("| " + " | ".join(str(cell) for cell in cells) + " |")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    print("|---" * len(cells) + "|")


def print_machines(machines: list[Machine]) -> None:
    heading("Machines: half / 90% / last", "Count", "Nodes' cores", "Computing, %", "Stolen, %", "On disk, %", "Sent, MB/s")
    for role in sorted({m.role for m in machines}):
        alike = [m for m in machines if m.role == role]
        cores = sum(m.total("process_cpu_seconds_total") for m in alike)
        uses = zip(*((m.computing, m.stolen, m.on_disk, m.sent_mb) for m in alike))
        row(role, len(alike), f"{cores:.1f}", *(spread(list(use)) for use in uses))


def print_stages(machines: list[Machine]) -> None:
    totals: Counters = defaultdict(float)
    for machine in machines:
        for node in machine.nodes:
            for name, value in node.items():
                totals[name] += value

    heading("Stage, ms", "A second", "Typical", "Slowest 1%", "Machines' means: half / 90% / last", "The last: its share of the work, computing, stolen")
    for count, rate in sorted(totals.items()):
        stage = STAGE.fullmatch(count)
        if not stage or rate <= 0:
            continue
        prefix = count.replace("_count", "_bucket").removesuffix("}") + ',le="'
        buckets = sorted((float(name[len(prefix) : -2]), value) for name, value in totals.items() if name.startswith(prefix))

        working = [m for m in machines if m.total(count) > 0]
        means = [1000 * m.total(count.replace("_count", "_sum")) / m.total(count) for m in working]
        last = working[means.index(max(means))]
        why = f"{last.total(count) * len(working) / rate:.1f} times the mean, {last.computing:.0f}%, {last.stolen:.0f}%"
        typical, slowest = (f"{1000 * quantile(buckets, share):.0f}" for share in (0.5, 0.99))
        row(f"{stage[1]}: {stage[2]}", f"{rate:.1f}", typical, slowest, spread(means), why)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    fleet = [read_machine(Path(folder)) for folder in sys.argv[1:]]
    print_machines(fleet)
    print_stages(fleet)
