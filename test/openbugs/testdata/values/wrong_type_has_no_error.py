#!/usr/bin/env python3
"""Under a JSON Schema, most values of the wrong type give their row no _kafka_error."""
import sys; sys.dont_write_bytecode = True
from lib import *

SCHEMA = {"type": "object", "properties": {"zip": {"type": "string"}, "qty": {"type": "integer"}}}
RIGHT, CONTROL = {"zip": "0150", "qty": 3}, {"qty": 1.5}
WRONG = [{"zip": 150}, {"zip": {"code": "0150"}}, {"zip": False}, {"qty": "3"}]


def scene(c):
    c.create("parcels")
    frame = c.register("parcels-value", "JSON", SCHEMA)
    c.send("parcels", [frame + json.dumps(event).encode() for event in [RIGHT, CONTROL] + WRONG])
    c.folded("parcels", 2 + len(WRONG))
    right, control, *rows = c.duckdb("SELECT _kafka_error, zip, qty FROM tarn.tables.parcels ORDER BY _kafka_offset")
    require(right[0] is None and control[0], "the controls are wrong")
    return [f"{json.dumps(event)} has no error, and reads {row[1:]}" for event, row in zip(WRONG, rows) if row[0] is None]


play(scene)
