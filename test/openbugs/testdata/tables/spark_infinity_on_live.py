#!/usr/bin/env python3
"""Spark fails on live if a filter compares with infinity. With --control it asks tables."""
import sys

sys.dont_write_bytecode = True
from lib import *  # noqa: E402


def scene():
    with Cluster() as c:
        c.create("trips")
        c.produce("trips", [{"speed": 1.5}, {"speed": float("inf")}])
        wait(lambda: c.settled("trips", 2), 60, "a commit")
        spark, table = c.spark(), "tarn.tables.trips" if CONTROL else "tarn.live.trips"
        say("rows:", len(spark.sql(f"SELECT speed FROM {table}").collect()))
        try:
            found = len(spark.sql(f"SELECT speed FROM {table} WHERE speed < double('Infinity')").collect())
        except Exception as error:
            return "the query failed: " + next((line for line in str(error).splitlines() if "ValidationException" in line), str(error))[-160:]
        return found != 1 and f"{found} rows, not 1"


play(scene)
