"""The analysts' questions, in SQL that DuckDB, Spark and Trino all take.

A name in braces is a table, a value that yardstick.py picks from the data, or a part of the engine's dialect.
Every answer is exact, so that it can be compared between layouts.
"""

BY_CITY = """
    SELECT city, count(*) FROM {driver_positions}
    WHERE _kafka_timestamp >= TIMESTAMP '{since}' AND _kafka_timestamp < TIMESTAMP '{until}' GROUP BY 1"""

QUERIES = {
    # The last fifth of the events.
    "city": BY_CITY,
    # Lookups with no help: by the key, by an id that is not the key, and by a key of which there are millions.
    "driver": "SELECT recorded_at_ms, lat, lon, status FROM {driver_positions} WHERE driver_id = '{driver}'",
    "order": "SELECT order_id, state, total, city, customer_id, items FROM {order_events} WHERE order_id = '{order}'",
    "request": "SELECT caller, callee, duration_us, status FROM {service_calls} WHERE request_id = '{request}'",
    # The lookup that docs/use/lookups.md recommends.
    "driver-key": """
        SELECT recorded_at_ms, lat, lon, status FROM {driver_positions}
        WHERE driver_id = '{driver}' AND _kafka_partition = {driver_partition}""",
    "merchants": "SELECT merchant_id, sum(total) FROM {order_events} WHERE state = 'DELIVERED' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
    "p99": "SELECT callee, {p99_duration} FROM {service_calls} GROUP BY 1",
    "join": """
        SELECT o.city, sum(o.n), sum(p.n)
        FROM (SELECT city, date_trunc('minute', _kafka_timestamp) m, count(*) n
              FROM {order_events} WHERE state = 'PLACED' GROUP BY 1, 2) o
        JOIN (SELECT city, date_trunc('minute', _kafka_timestamp) m, count(DISTINCT driver_id) n
              FROM {driver_positions} WHERE status = 'idle' GROUP BY 1, 2) p
        ON o.city = p.city AND o.m = p.m GROUP BY 1""",
    # The value breaks ties between positions of one millisecond.
    "latest": """
        SELECT count(*), round(sum(a), 2), round(sum(b), 2)
        FROM (SELECT driver_id, max_by(lat, {by_time_and_lat}) a, max_by(lon, {by_time_and_lon}) b FROM {driver_positions} GROUP BY 1) x""",
    "scan": "SELECT round(avg(speed), 5), round(avg(battery), 5) FROM {driver_positions}",
}

# RECENT is "the last five minutes". It is asked while the load runs, of files that are not merged yet.
RECENT = "recent"

STANDARD = {
    "by_time_and_lat": "CAST(recorded_at_ms % 1000000000 AS DOUBLE) * 1000 + lat",
    "by_time_and_lon": "CAST(recorded_at_ms % 1000000000 AS DOUBLE) * 1000 + lon",
}
DIALECTS = {
    "duckdb": STANDARD | {"p99_duration": "quantile_disc(duration_us, 0.99)"},
    "spark": STANDARD | {"p99_duration": "percentile(duration_us, 0.99)"},
    # Trino has no exact percentile but this.
    "trino": STANDARD | {"p99_duration": "element_at(array_sort(array_agg(duration_us)), greatest(1, CAST(ceil(0.99 * count(duration_us)) AS INTEGER)))"},
}
DIALECTS["tarn-sql"] = DIALECTS["duckdb"]

TABLES = ["driver_positions", "service_calls", "order_events"]


def text(query, engine, namespace, values):
    """Returns one query's SQL, for the tables of a namespace such as tarn.tables."""
    tables = {table: f"{namespace}.{table}" for table in TABLES}
    template = BY_CITY if query == RECENT else QUERIES[query]
    return " ".join(template.format(**tables, **values, **DIALECTS[engine]).split())
