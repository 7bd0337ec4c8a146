#!/usr/bin/env python3
"""Plots the timeline of a run of tarn load. Needs matplotlib.

    bench/plot-timeline.py TIMELINE.CSV PICTURE.PNG TITLE [SECOND:LABEL ...]
"""
import csv
import sys

import matplotlib.pyplot as plt
from matplotlib.ticker import NullFormatter, ScalarFormatter


def main(timeline, picture, title, *events):
    with open(timeline) as file:
        rows = [{name: float(value) for name, value in row.items()} for row in csv.DictReader(file)]
    while rows[-1]["acked"] == 0:
        rows.pop()

    def draw(axes, column, scale=1, **style):
        points = [(row["second"], row[column] * scale) for row in rows[:-1] if row[column] > 0 or column == "acked"]
        axes.plot(*zip(*points), linewidth=1, **style)

    figure, (latency, rate, lag) = plt.subplots(3, sharex=True, figsize=(11, 6.5), height_ratios=[2, 1, 1], layout="constrained")
    draw(latency, "longest_ack_ms", label="longest wait for an acknowledgement", color="silver")
    draw(latency, "p99_ms", label="send to consume, p99 of each second")
    draw(latency, "p50_ms", label="p50")
    latency.set(yscale="log", ylabel="ms")
    latency.set_yticks([300, 500, 750, 1000, 2000, 3000, 5000, 10000, 30000][: 6 + sum(latency.get_ylim()[1] > top for top in (5000, 10000, 30000))])
    latency.yaxis.set(major_formatter=ScalarFormatter(), minor_formatter=NullFormatter())
    draw(rate, "acked", 1e-6)
    rate.set(ylabel="million events\nacknowledged", ylim=0)
    draw(lag, "table_lag_s")
    lag.set(ylabel="worst table lag, s", xlabel="seconds", ylim=0)
    for second, label in (event.split(":", 1) for event in events):
        for axes in figure.axes:
            axes.axvline(float(second), color="firebrick", linewidth=0.7, linestyle=":")
        latency.text(float(second), 1.01, label.replace("|", "\n"), transform=latency.get_xaxis_transform(), fontsize=8, va="bottom", color="firebrick")
    for axes in figure.axes:
        axes.grid(alpha=0.25)
    figure.suptitle(title)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    main(*sys.argv[1:])
