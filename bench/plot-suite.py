#!/usr/bin/env python3
"""Plots bench/suite's larkfield runs. Needs matplotlib.

    bench/plot-suite.py bench/results/one-machine.csv journal/plots/one-machine.png
"""
import csv
import sys

import matplotlib.pyplot as plt

ROLES = ["broker", "compactor", "catalog", "generator", "store"]

with open(sys.argv[1]) as results:
    runs = [r for r in csv.DictReader(results) if r["case"] == "larkfield" and r["p99_ms"]]
runs.sort(key=lambda r: (float(r["scale"]), r["version"]))
figure, (latency, cpu) = plt.subplots(1, 2, figsize=(13, 6), layout="constrained")

for i, version in enumerate(sorted({r["version"] for r in runs})):
    own = [r for r in runs if r["version"] == version]
    rates = [int(r["acked_per_s"]) / 1000 for r in own]
    latency.plot(rates, [int(r["p99_ms"]) for r in own], "o", color=f"C{i}", label=f"{version}, p99")
    latency.plot(rates, [int(r["p50_ms"]) for r in own], "_", color=f"C{i}", markersize=12, label=f"{version}, p50")
latency.axhline(1000, color="grey", linestyle="--", label="promised p99")
ticks = [200, 500, 1000, 2000, 5000, 10000, 30000]
latency.set(title="Latency against rate", xlabel="thousand events/s", ylabel="send to consume, ms", yscale="log", xlim=(0, None))
latency.set_yticks(ticks, map(str, ticks))
latency.minorticks_off()
latency.legend(loc="upper left", fontsize=8)

ends = [0.0] * len(runs)
for role in ROLES:
    micros = [1e6 * float(r[role]) / int(r["acked_per_s"]) for r in runs]
    cpu.barh(range(len(runs)), micros, left=ends, label=role)
    ends = [end + more for end, more in zip(ends, micros)]
cpu.set_yticks(range(len(runs)), [f"{r['version']} at {r['scale']}, {r['seconds']} s" for r in runs])
cpu.invert_yaxis()
cpu.axvline(32 / 1.5, color="black", linestyle="--", label="32 cores at\nscale 1")
cpu.set(title="CPU by role", xlabel="µs an event")
cpu.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8)
figure.savefig(sys.argv[2], dpi=100)
