#!/usr/bin/env python3
"""Prints what a running cluster's counters grow by each second, added up by role.

    bench/rates.py CLUSTER.JSON SECONDS [PATTERN]

Gauges are printed as their sum and their largest value. Nodes that do not answer are left out.
"""
import collections
import json
import re
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor


def scrape(node):
    try:
        text = urllib.request.urlopen(node["admin"] + "/metrics", timeout=10).read().decode()
    except OSError:
        return time.monotonic(), {}
    samples = (line.rsplit(" ", 1) for line in text.splitlines() if not line.startswith("#"))
    return time.monotonic(), {name: float(value) for name, value in samples if "_bucket{" not in name}


def main(path, seconds, pattern="^(tarn_|process_(cpu|resident))"):
    with open(path) as file:
        nodes = json.load(file)["nodes"]
    with ThreadPoolExecutor(32) as pool:
        before = list(pool.map(scrape, nodes))
        time.sleep(float(seconds))
        after = list(pool.map(scrape, nodes))

    values = collections.defaultdict(list)
    for node, (began, old), (ended, new) in zip(nodes, before, after):
        for name, value in new.items():
            if old and re.search(pattern, name):
                if re.search(r"_(total|sum|count)(\{|$)", name):
                    value, name = (value - old.get(name, 0)) / (ended - began), name + "/s"
                values[node["role"], name].append(value)
    for (role, name), each in sorted(values.items()):
        if any(each):
            print(f"{role:9} {name} {sum(each):.5g} (most {max(each):.3g})")


if __name__ == "__main__":
    main(*sys.argv[1:])
