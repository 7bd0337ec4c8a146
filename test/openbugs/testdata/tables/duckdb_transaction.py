#!/usr/bin/env python3
"""DuckDB, inside a transaction, is given an old snapshot under the table's newest names.

A job begins a transaction. Meanwhile price goes from long to double, and qty is added with a default. Once the
backfill is done, the job first touches the table. With --control it has no transaction.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def order(*fields):
    return {"type": "record", "name": "Order", "fields": list(fields)}


V1 = order({"name": "price", "type": "long"})
V2 = order({"name": "price", "type": "double"}, {"name": "qty", "type": "int", "default": 1})


def scene():
    with Cluster() as c:
        c.create("orders")
        first = c.register("orders-value", "AVRO", V1)
        c.produce("orders", [avro(V1, first, {"price": 5})] * 100)
        wait(lambda: c.settled("orders", 100), 60, "the first commit")
        time.sleep(1)

        db = c.duckdb()
        if not CONTROL:
            db.execute("BEGIN")
        db.execute("CREATE TABLE staging AS SELECT 1")

        second = c.register("orders-value", "AVRO", V2)
        c.produce("orders", [avro(V2, second, {"price": 5.5, "qty": 2})] * 100)
        wait(lambda: c.settled("orders", 200) and "qty" in c.columns("tables", "orders"), 120, "the backfill")

        try:
            got = db.execute("SELECT count(*), sum(price), count(_kafka_error) FROM tarn.tables.orders").fetchone()
        except Exception as error:
            return say("refused:", error)
        say("rows, sum(price), rows with an error:", got)
        if got not in [(100, 500, 0), (200, 1050, 0)]:
            return f"{got[0]} rows with sum(price) = {got[1]} and no error; the table had 100 rows with 500, and then 200 with 1050"


play(scene)
