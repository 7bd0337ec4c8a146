# Benchmarks for analysts

**Status:** a record of runs.

> This page stood in the manual until that was [rewritten](the-manual.md). "Now" and "the present code" mean `ed0a052` or earlier.

On merged tables, DuckDB, Spark and Trino answer in **0.4 to 1.4 times the time that they take on an ordinary Iceberg table** with the same rows. At `0abc5be`
their scans took 2.5 to 19 times as long. On the newest minutes, which are still small files, Tarn is 1.5 to 8 times slower than that table.

These are figures of `c4dd616`, from a 32-core machine that was busy with other work. **Trust the counts more than the seconds.** Every run is in
[bench/results/analysts.csv](../bench/results/analysts.csv). To repeat them:

```sh
make bench-analysts ARGS='--seconds 160 --recent-seconds 100 --repeats 5'
```

## Targets

| Target | Measured | |
|---|---|---|
| A scan takes at most 1.5 times the yardstick's time | 0.4 to 1.4 | met |
| And at most 2.5 times its GETs | 0.8 to 1.7, but 2.8 for `city` in DuckDB | **missed** by one query |
| The last five minutes, three times faster than at `0abc5be` | 2.4 times in DuckDB, 1.7 in Spark, 2.2 in Trino | **missed** |
| One key's events in 20 GETs | 9 or 10 [with the partition named](../docs/use/lookups.md), and 14 in `tarn sql` without. It grows with the number of files | met, on this table |
| `tarn sql` fetches at most twice DuckDB's bytes | 0.04 to 1.3 times | met |
| An hour of a week-old table is planned in 5 s | 0.4 to 4.5 s at the median, but 8.6 s in DuckDB | **missed** by DuckDB |

## Method

[`bench/analysts`](../bench/analysts/main.py) sends Larkfield's load at 60,000 events/s for 260 s, to a cluster on the `standard` store: 100 ms a request, a slow tail and 1% errors.
That leaves 3.1M driver positions, 3.9M service calls and 1.6M order events, which merge into one or two files each. `order_id` has a bloom filter.

The **yardstick** is the same rows in the same store, written by PyIceberg: zstd, sorted by time, row groups of a million rows. It takes 82, 132 and 191 bytes a
row, and Tarn 66, 118 and 181. The engines are DuckDB 1.5.5, Spark 4.1 and Trino 476, each with eight threads, no cache, and the REST catalog. A relay counts
their requests, retries included. Every answer was the yardstick's.

| [Query](../bench/analysts/queries.py) | Asks |
|---|---|
| city | Positions by city, in the last fifth of the time |
| merchants, p99, scan | The top ten merchants; a percentile for each service; two averages |
| join, latest | Orders against idle drivers, by city and minute; each driver's last position |
| driver, driver-key | One key's events, without and with its partition |
| order, request | One id that is not the key; one key of which there are millions |

Each cell is **seconds / GETs / MB**.

## Merged tables

Medians of five runs, in turn with the yardstick's. For `0abc5be` they are of three, on 8% fewer rows.

### DuckDB

| Query | `0abc5be` | Tarn | Yardstick | Time, to the yardstick's | GETs, to the yardstick's |
|---|---|---|---|---|---|
| city | 7.4 / 348 / 6 | 0.9 / 14 / 9 | 0.6 / 5 / 1.1 | 1.4 | **2.8** |
| merchants | 8.0 / 456 / 9 | 0.7 / 13 / 9 | 0.9 / 9 / 13 | 0.8 | 1.4 |
| p99 | 12.7 / 740 / 13 | 0.6 / 12 / 13 | 0.7 / 14 / 14 | 0.9 | 0.9 |
| join | 21.9 / 1,207 / 25 | 1.3 / 32 / 26 | 1.3 / 21 / 36 | 1.0 | 1.5 |
| latest | 10.3 / 501 / 62 | 1.2 / 14 / 68 | 1.3 / 9 / 80 | 0.9 | 1.6 |
| scan | 9.1 / 500 / 12 | 0.7 / 14 / 11 | 0.6 / 9 / 8 | 1.1 | 1.6 |
| driver | 6.2 / 259 / 10 | 0.9 / 12 / 26 | 1.1 / 12 / 80 | 0.8 | 1.0 |
| driver-key | 1.0 / 14 / 1.2 | 1.0 / 9 / 17 | 1.2 / 15 / 82 | 0.8 | 0.6 |
| order | 6.0 / 161 / 28 | 2.3 / 12 / 69 | 2.0 / 10 / 69 | 1.2 | 1.2 |
| request | 7.4 / 388 / 39 | 0.9 / 10 / 38 | 1.0 / 15 / 68 | 0.9 | 0.7 |

### Spark

| Query | `0abc5be` | Tarn | Yardstick | Time, to the yardstick's | GETs, to the yardstick's |
|---|---|---|---|---|---|
| city | 11.8 / 432 / 19 | 1.2 / 20 / 8 | 1.5 / 12 / 7 | 0.8 | 1.7 |
| merchants | 17.1 / 512 / 16 | 1.7 / 18 / 9 | 4.0 / 15 / 24 | 0.4 | 1.2 |
| p99 | 20.5 / 793 / 26 | 3.2 / 19 / 12 | 3.4 / 23 / 13 | 1.0 | 0.8 |
| join | 25.9 / 1,352 / 44 | 3.6 / 42 / 25 | 4.3 / 36 / 63 | 0.8 | 1.2 |
| latest | 14.8 / 584 / 73 | 2.1 / 20 / 66 | 2.8 / 15 / 78 | 0.8 | 1.3 |
| scan | 13.7 / 590 / 24 | 1.4 / 20 / 10 | 1.1 / 15 / 8 | 1.3 | 1.3 |
| driver | 17.7 / 848 / 75 | 1.6 / 24 / 67 | 1.6 / 18 / 79 | 1.0 | 1.3 |
| driver-key | 2.8 / 102 / 17 | 1.6 / 10 / 17 | 3.8 / 24 / 96 | 0.4 | 0.4 |
| order | 18.7 / 840 / 144 | 3.2 / 17 / 69 | 3.9 / 17 / 144 | 0.8 | 1.0 |
| request | 28.7 / 1,178 / 68 | 1.6 / 23 / 49 | 1.4 / 26 / 76 | 1.1 | 0.9 |

### Trino

| Query | `0abc5be` | Tarn | Yardstick | Time, to the yardstick's | GETs, to the yardstick's |
|---|---|---|---|---|---|
| city | 9.8 / 747 / 184 | 1.1 / 18 / 9 | 1.1 / 14 / 2 | 1.0 | 1.3 |
| merchants | 6.0 / 455 / 181 | 1.2 / 15 / 10 | 1.3 / 14 / 13 | 0.9 | 1.1 |
| p99 | 11.9 / 1,104 / 230 | 1.6 / 16 / 12 | 1.9 / 18 / 14 | 0.8 | 0.9 |
| join | 14.5 / 1,202 / 412 | 2.6 / 37 / 26 | 3.5 / 42 / 36 | 0.8 | 0.9 |
| latest | 10.9 / 744 / 148 | 2.6 / 24 / 68 | 2.7 / 22 / 78 | 1.0 | 1.1 |
| scan | 9.9 / 742 / 131 | 0.9 / 16 / 11 | 0.8 / 12 / 8 | 1.2 | 1.3 |
| driver | 8.7 / 743 / 170 | 1.5 / 15 / 34 | 1.9 / 24 / 79 | 0.8 | 0.6 |
| driver-key | 5.2 / 367 / 77 | 1.3 / 10 / 17 | 1.9 / 30 / 82 | 0.7 | 0.3 |
| order | 4.9 / 456 / 208 | 3.0 / 23 / 67 | 2.4 / 18 / 69 | 1.3 | 1.3 |
| request | 12.1 / 1,102 / 327 | 1.1 / 16 / 38 | 1.4 / 24 / 69 | 0.8 | 0.7 |

Two losses follow from the layout. A file is sorted by partition and not by time, so `city` reads all of each file that its time touches. And these engines
skip no pages, so one key with its partition takes 17 MB, where DuckDB took 1.2 from the small row groups of `0abc5be`.

### `tarn sql`

| Query | `0abc5be` | Tarn | Bytes, to DuckDB's |
|---|---|---|---|
| city | 2.9 / 96 / 210 | 0.7 / 13 / 8 | 0.97 |
| merchants | 1.4 / 302 / 34 | 1.1 / 16 / 9 | 0.98 |
| p99 | 1.8 / 398 / 27 | 0.8 / 11 / 12 | 0.98 |
| join | 2.4 / 361 / 212 | 2.2 / 38 / 25 | 0.98 |
| latest | 1.5 / 259 / 70 | 1.0 / 25 / 66 | 0.97 |
| scan | 1.4 / 259 / 50 | 0.7 / 13 / 10 | 0.97 |
| driver | 2.3 / 149 / 175 | 0.9 / 14 / 12 | 0.45 |
| driver-key | 1.3 / 50 / 142 | 0.8 / 12 / 0.6 | 0.04 |
| order | 2.5 / 176 / 147 | 1.1 / 21 / 16 | 0.23 |
| request | 2.6 / 400 / 123 | 1.0 / 22 / 48 | 1.28 |

The seconds include starting the program. On files of `0abc5be` that are not rewritten yet, one run fetched 1.0 to 2.0 times DuckDB's bytes.

## The last five minutes

`city`, while the load runs, over the 140 s of events that there are by then. Medians of two or three runs. The yardstick has those rows in one file, which no streaming table would.

| Engine | `0abc5be` | Tarn | Tarn, `live` | Yardstick | Faster than `0abc5be` |
|---|---|---|---|---|---|
| DuckDB | 11.4 / 532 / 7 | 4.8 / 199 / 6 | 3.8 / 197 / 7 | 0.6 / 7 / 2 | 2.4 times |
| Spark | 15.3 / 676 / 7 | 9.2 / 246 / 7 | 9.9 / 256 / 7 | 3.2 / 15 / 11 | 1.7 times |
| Trino | 5.5 / 304 / 390 | 2.5 / 86 / 118 | 2.9 / 94 / 118 | 1.6 / 15 / 3 | 2.2 times |
| `tarn sql` | 1.4 / 176 / 156 | 1.0 / 206 / 6 | 1.5 / 212 / 6 |  | 1.4 times |

A busy band [is not merged for minutes](merge-policy.md), and each of its small files takes a few GETs. Trino fetches a small file whole. With a full band, as at the peak,
[the gain over `0abc5be` was larger](page-groups.md#the-last-five-minutes).

## Planning

Choosing the files for one hour of the largest table, after a simulated week of Larkfield: 37,225 files in 158 manifests, with no late events. Seconds, as the median and the worst of three hours.

```sh
go test ./bench/aging -v -timeout 30m -args -days 7 -dump /tmp/week
go test ./bench/aging -v -args -plan /tmp/week
```

| Engine | By `_kafka_timestamp` | By `_kafka_commit_time` |
|---|---|---|
| `tarn sql` | 0.4, 0.5 | 0.5, 0.5 |
| PyIceberg, [planned by the catalog](../docs/use/tables.md#planning-in-the-catalog) | 0.4, 0.4 | 0.4, 0.4 |
| PyIceberg by itself | 4.5, 5.4; in another run 7.2, 7.7 | 1.5, 4.5 |
| Spark | 3.7, 7.4 | 0.7, 1.7 |
| Trino | 3.6, 5.6 | 0.5, 0.6 |
| DuckDB | **8.6**, 11.1 | **7.2**, 7.5 |

The worst for Spark and Trino is their first query. DuckDB 1.5.5 reads every manifest, whatever the filter. [The journal](planning-by-event-time.md) has the designs.
