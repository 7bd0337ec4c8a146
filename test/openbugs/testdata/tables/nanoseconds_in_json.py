#!/usr/bin/env python3
"""A JSON date-time loses its nanoseconds in SQL, while _kafka_extra and _kafka_value say that nothing is lost.

With --control the time has six digits.
"""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402

DIGITS = "123456" if CONTROL else "123456789"


def scene():
    with Cluster() as c:
        c.create("trips")
        c.register("trips-value", "JSON", {"type": "object", "properties": {"began": {"type": "string", "format": "date-time"}}})
        c.produce("trips", [{"began": f"2027-01-01T00:00:00.{DIGITS}Z"}])
        [row] = c.sql("SELECT began, _kafka_extra, decode(_kafka_value) AS _kafka_value FROM trips")
        say(row)
        return DIGITS not in json.dumps(row) and "no column has the last three digits, and _kafka_extra and _kafka_value are null"


play(scene)
