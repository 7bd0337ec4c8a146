#!/usr/bin/env python3
"""With planning in the catalog, a loaded PyIceberg table gets today's files for yesterday's columns.

The table is loaded once, as docs/use/tables.md shows. Then price goes from integer to number, and the table is
scanned. With --control the table is refreshed first.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def schema(kind):
    return {"type": "object", "properties": {"price": {"type": kind}}, "additionalProperties": False}


def scene():
    with Cluster() as c:
        c.create("orders")
        c.register("orders-value", "JSON", schema("integer"))
        c.produce("orders", [{"price": 5}] * 100)
        wait(lambda: c.settled("orders", 100), 60, "the first commit")

        catalog = c.pyiceberg(**{"scan-planning-mode": "server"})
        held = {namespace: catalog.load_table(namespace + ".orders") for namespace in ["live", "tables"]}

        c.register("orders-value", "JSON", schema("number"))
        c.produce("orders", [{"price": 5.5}] * 100)
        wait(lambda: c.settled("orders", 200), 120, "the backfill")

        wrong = []
        for namespace, table in held.items():
            if CONTROL:
                table.refresh()
            try:
                rows = table.scan().to_arrow().to_pylist()
            except Exception as error:
                say(namespace, "refused:", error)
                continue
            total = sum(row["price"] or 0 for row in rows)
            silent = sum(all(row[name] is None for name in ["price", "_kafka_error", "_kafka_extra", "_kafka_value"]) for row in rows)
            say(f"{namespace}: {len(rows)} rows, sum(price) = {total}, {silent} rows with price, error, extra and value all null")
            if (len(rows), total) not in [(100, 500), (200, 1050)]:
                wrong.append(f"{namespace} gave {len(rows)} rows with sum(price) = {total}, not 1050")
        return "; ".join(wrong)


play(scene)
