# Fetching less than a file in `tarn sql`

**Status:** stands.

## The problem

[`tarn sql` fetched whole columns](embedded-sql.md) of every file that it could not skip, and read across every gap of under 512 KiB. At `0abc5be`, one
driver's events with their partition named took 142 MB, where DuckDB took 1.2. With row groups of a million rows, skipping row groups alone would not have been enough.

## How DuckDB is kept out of the holes

| Option | |
|---|---|
| Leave holes where we skip, and trust DuckDB to skip the same row groups | Not built. Wherever its skipping differs from ours it reads zeros, and it skips no pages |
| **Give it a new footer with only what was fetched** (`1fdf7f8`) | Whole chunks stay in place. A chunk that is cut to some pages is copied behind its dictionary. Pruning the schema the same way fetches single fields of structs |

Requests may read across gaps, the smallest first, up to half of what the wanted chunks take. That is what bounds the bytes.

## How a key's partition is found

| Option | |
|---|---|
| Hash the key with murmur2 | Not built. It is free, and silently wrong for librdkafka's default partitioner, for a custom one, and after partitions were added |
| Have the compactors record, for each file, which hash its keys obey | Not built. It would be right and free at query time, but is a new field in files, proposals and manifests. It is the next step for large tables |
| **Read the key's column first, and the other columns only around its matches** (`1fdf7f8`) | Right for any producer, and for ids that are not the key. It costs a round trip, and the key's column of the whole table |

For those who know their partitioner, [the hash is a macro](../docs/use/lookups.md) in five engines.

## Measured

[The analysts' benchmark](runs-analysts.md) has every query. In megabytes:

| Query | DuckDB | `tarn sql` | On the files of `0abc5be`: DuckDB | `tarn sql` then | `tarn sql` now |
|---|---|---|---|---|---|
| city | 8.7 | 8.4 | 6.5 | 210 | 8.7 |
| One driver | 25.5 | 11.6 | 10.5 | 175 | 10.6 |
| One driver, with the partition | 16.9 | 0.6 | 1.2 | 142 | 1.2 |
| One request | 37.9 | 48.5 | 38.9 | 123 | 77.2 |
| join | 25.7 | 25.2 | 25 | 212 | 35.1 |

On small row groups it is paid for in requests: the join makes 1,255 where it made 361, and took 3.6 s in one run against 2.4.

## Wrong guesses

- We expected other engines to use the page index. With the partition named, DuckDB, Spark and Trino all fetch whole chunks of the row group, 17 MB for
  one driver. At `0abc5be` DuckDB took 1.2 MB for that, since row groups were small. It is what large row groups cost.
- The console's watch on a query's folder counted a sparse copy at its full length. So it refused any query over more than `--max-disk` of files, however narrow.
  Counting blocks then showed that a write past `RLIMIT_FSIZE` could kill the query's process, in 2 runs of 8. Both are fixed in `c4dd616`.
