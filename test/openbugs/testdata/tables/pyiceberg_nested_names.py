#!/usr/bin/env python3
"""In a map of lists (or any list or map directly in another), PyIceberg reads a member by its name in the file.

price goes from long to double, in a map of lists of records. Once the backfill is done, PyIceberg and DuckDB add
it up. With --control the records are in a plain list.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def order(kind):
    items = {"type": "array", "items": {"type": "record", "name": "Item", "fields": [{"name": "price", "type": kind}]}}
    return {"type": "record", "name": "Order", "fields": [{"name": "items", "type": items if CONTROL else {"type": "map", "values": items}}]}


def prices(value):
    if isinstance(value, dict) and "price" in value:
        return [value["price"]]
    return [p for part in (value.values() if isinstance(value, dict) else value) for p in prices(part)]


def scene():
    with Cluster() as c:
        c.create("orders")
        for rows, kind, price in [(100, "long", 5), (200, "double", 5.5)]:
            schema_id = c.register("orders-value", "AVRO", order(kind))
            items = [{"price": price}]
            c.produce("orders", [avro(order(kind), schema_id, {"items": items if CONTROL else {"shop": items}})] * 100)
            wait(lambda: c.settled("orders", rows), 120, "the backfill")

        sound = c.duckdb().execute("SELECT items FROM tarn.tables.orders").to_arrow_table()
        say("DuckDB: sum(price) =", sum(prices(sound["items"].to_pylist(maps_as_pydicts="strict"))))
        try:
            table = c.pyiceberg().load_table("tables.orders").scan().to_arrow()
        except Exception as error:
            return say("refused:", error)
        found = prices(table["items"].to_pylist(maps_as_pydicts="strict"))
        total, errors = sum(p or 0 for p in found), table.num_rows - table["_kafka_error"].null_count
        say(f"PyIceberg: sum(price) = {total}, {found.count(None)} prices are null, {errors} rows have an error")
        return total != 1050 and f"PyIceberg's sum(price) is {total}, not 1050"


play(scene)
