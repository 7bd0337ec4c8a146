#!/usr/bin/env python3
"""After float becomes double, DuckDB and PyIceberg round a filter's constant to a float in the older files.

The control has the same values, and was a double from the start.
"""
from lib import *
import struct

OLD = struct.unpack("f", struct.pack("f", 0.1))[0]  # 0.10000000149011612
ASK = """
import json, sys
sys.path.insert(0, "test/interop")
import engine
duck, ice = engine.DuckDB(sys.argv[1]), engine.PyIceberg(sys.argv[1])
answers = {"cells": [r[0] for r in duck.db.execute("SELECT payload.rate FROM tarn.tables.orders ORDER BY payload.id").fetchall()]}
for test in "= 0.1", "<> 0.1", "> 0.1":
    answers["DuckDB rate " + test] = duck.db.execute(f"SELECT count(*) FROM tarn.tables.orders WHERE payload.rate {test}").fetchone()[0]
    answers["PyIceberg rate " + test] = ice.catalog.load_table("tables.orders").scan(row_filter="payload.rate " + test).to_arrow().num_rows
print(json.dumps(answers))
"""


def scene(tarn, _):
    row = lambda key, kind, rate: (str(key), with_schema(id=({"type": "int32"}, key), rate=({"type": kind}, rate)))
    tarn.create("orders")
    tarn.send("orders", [row(1, "double", OLD) if CONTROL else row(1, "float", 0.1), row(2, "double" if CONTROL else "float", 0.5), row(3, "double" if CONTROL else "float", 0.0)])
    require(tarn.folded("orders", 3), "the table is late")
    tarn.send("orders", [row(4, "double", 0.1)])
    require(tarn.folded("orders", 4), "the table is late")
    done = subprocess.run([TOOLS / "engines/bin/python", "-B", "-c", ASK, tarn.info["iceberg"]], capture_output=True, text=True, timeout=120)
    require(not done.returncode, done.stderr[-300:])
    answers = json.loads(done.stdout)
    require(answers.pop("cells") == [OLD, 0.5, 0.0, 0.1], "the cells differ")
    right = {"= 0.1": 1, "<> 0.1": 3, "> 0.1": 2}
    return [f"{what} finds {count} rows, not {right[what.split('rate ')[1]]}" for what, count in answers.items() if count != right[what.split("rate ")[1]]]


play(scene)
