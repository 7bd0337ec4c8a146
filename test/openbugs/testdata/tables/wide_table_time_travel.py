#!/usr/bin/env python3
"""On a wide table, an earlier snapshot is given a later schema, and time travel reads nulls.

Plain JSON with 900 fields. price goes from numbers to text, and then ten commits each bring one new field.
The first snapshot is read before and after. With --control the events have 20 fields.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def name(n):
    return "attribute_of_the_order_" + "".join(chr(ord("a") + int(digit)) for digit in str(n))


def order(price, more):
    return {"price": price, **{name(n): "x" for n in range((20 if CONTROL else 900) + more)}}


def scene():
    with Cluster() as c:
        def send(event, rows):
            c.produce("orders", [event] * 100)
            wait(lambda: c.settled("orders", rows), 120, "the commit")

        def travel():
            return c.duckdb().execute(f"SELECT count(*), count(price), count(_kafka_error) FROM tarn.tables.orders AT (VERSION => {first})").fetchone()

        c.create("orders", config={"table.lag.ms": 15000})
        send(order(5, 0), 100)
        first = c.metadata("tables", "orders")["current-snapshot-id"]
        say("rows, prices, rows with an error:", travel())
        for more in range(11):
            send(order("5.50 EUR", more), 200 + 100 * more)
        m = c.metadata("tables", "orders")
        say(len(json.dumps(m["schemas"])), "bytes of schemas; the snapshots have", [s["schema-id"] for s in m["snapshots"]])
        try:
            got = travel()
        except Exception as error:
            return say("refused:", error)
        say("the same snapshot, later:", got)
        if got != (100, 100, 0):
            return f"the same snapshot now gives {got[0]} rows with {got[1]} prices, not 100, and {got[2]} errors"


play(scene)
