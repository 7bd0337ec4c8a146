#!/usr/bin/env python3
"""After a field's name has moved to a new column, time travel in Flink and PyIceberg silently misses its values.

price goes from long to double. The snapshot from before that is read by Flink, and by PyIceberg with the filter
"price > 1", planned by the engine and by the catalog. With --control the second version only adds a nullable field.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def order(*fields):
    return {"type": "record", "name": "Order", "fields": list(fields)}


V1 = order({"name": "price", "type": "long"})
V2 = order({"name": "price", "type": "long" if CONTROL else "double"}, {"name": "note", "type": ["null", "string"], "default": None})


def scene():
    with Cluster() as c:
        c.create("orders")
        first = c.register("orders-value", "AVRO", V1)
        c.produce("orders", [avro(V1, first, {"price": 5})] * 100)
        wait(lambda: c.settled("orders", 100), 60, "the first commit")
        before = c.metadata("tables", "orders")["current-snapshot-id"]

        second = c.register("orders-value", "AVRO", V2)
        c.produce("orders", [avro(V2, second, {"price": 6, "note": None})] * 100)
        wait(lambda: c.settled("orders", 200), 120, "the backfill")

        wrong = []
        for planner, settings in {"engine": {}, "catalog": {"scan-planning-mode": "server"}}.items():
            table = c.pyiceberg(**settings).load_table("tables.orders")
            try:
                unfiltered = table.scan(snapshot_id=before).to_arrow()["price"].to_pylist()
                found = table.scan(snapshot_id=before, row_filter="price > 1").to_arrow().num_rows
            except Exception as error:
                say(planner, "refused:", error)
                continue
            say(f"planned by the {planner}: {unfiltered.count(5)} rows have price 5, and the filter price > 1 finds {found}")
            if found != 100:
                wrong.append(f"PyIceberg finds {found} of 100 rows, planned by the {planner}")
        try:
            [[count, total]] = c.flink(f"SELECT count(*), sum(price) FROM tarn.committed.orders /*+ OPTIONS('snapshot-id' = '{before}') */")
        except RuntimeError as error:
            say("Flink refused:", error)
        else:
            say(f"Flink: {count} rows, sum(price) = {total}")
            if total != 500:
                wrong.append(f"Flink's sum(price) is {total}, not 500")
        return "; ".join(wrong)


play(scene)
