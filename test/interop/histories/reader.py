"""Reads whole tables with one stock engine: reader.py NAME CATALOG_URL.

It has a process of its own, since the engines and the decoders are installed apart. Each request is a pickled
list of tables, with a snapshot's id or None. Each answer has their columns and rows, or an error's text.
"""

import concurrent.futures
import decimal
import os
import pickle
import sys
from pathlib import Path

import pyarrow

sys.path.insert(0, str(Path(__file__).parents[1]))
import engine  # noqa: E402

KINDS = {"bool": "boolean", "int32": "int", "int64": "long", "binary": "bytes", "decimal128(20, 0)": "ulong"}


def column_of(t):
    if pyarrow.types.is_struct(t):
        return "struct", {f.name: column_of(f.type) for f in t}
    if pyarrow.types.is_map(t):
        return "map", column_of(t.item_type)
    if pyarrow.types.is_list(t):
        return "list", column_of(t.value_type)
    return "scalar", KINDS.get(str(t), str(t))


def simple(value):
    if isinstance(value, dict):
        return {key: simple(v) for key, v in value.items()}
    if isinstance(value, list):
        return [simple(v) for v in value]
    if isinstance(value, decimal.Decimal) and value == int(value):
        return int(value)
    return bytes(value) if isinstance(value, bytearray) else value


def answer(schema, rows):
    keep = lambda name: not name.startswith("_kafka_") or name in ("_kafka_offset", "_kafka_error")
    rows = [{name: simple(v) for name, v in row.items() if keep(name)} for row in rows]
    return column_of(pyarrow.struct([f for f in schema if keep(f.name)])), sorted(rows, key=lambda row: row["_kafka_offset"])


class DuckDB(engine.FreshDuckDB):
    def read(self, table, snapshot):
        db = self.db.cursor()
        db.execute("BEGIN")  # the rollback drops the keys that the load has brought
        try:
            rows = db.execute(f"SELECT * FROM tarn.{table}" + (f" AT (VERSION => {snapshot})" if snapshot else "")).to_arrow_table()
        finally:
            db.execute("ROLLBACK")
        return answer(rows.schema, rows.to_pylist(maps_as_pydicts="strict"))


class Spark(engine.Spark):
    def read(self, table, snapshot):
        from pyspark.sql.pandas.types import to_arrow_schema

        rows = self.spark.sql(f"SELECT * FROM tarn.{table}" + (f" VERSION AS OF {snapshot}" if snapshot else ""))
        return answer(to_arrow_schema(rows.schema), [row.asDict(True) for row in rows.collect()])


def main():
    # Whatever an engine prints must not be taken for an answer.
    answers = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    reader = {"DuckDB": DuckDB, "Spark": Spark}[sys.argv[1]](sys.argv[2])
    if isinstance(reader, Spark):
        # Compiling code for each new schema takes longer than reading its few rows.
        reader.spark.conf.set("spark.sql.codegen.wholeStage", "false")
        reader.spark.conf.set("spark.sql.codegen.factoryMode", "NO_CODEGEN")

    def read(request):
        try:
            return reader.read(*request)
        except Exception as error:
            return str(error)[:600]

    with concurrent.futures.ThreadPoolExecutor(3 if isinstance(reader, Spark) else 1) as pool:
        while sys.stdin.buffer.peek():
            pickle.dump(list(pool.map(read, pickle.load(sys.stdin.buffer))), answers)
            answers.flush()


main()
