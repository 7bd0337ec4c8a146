# Engines read row groups of a million rows, and Tarn one page of each column

**Status:** stands.

**Problem.** A row group held 6 MiB of events, so that a consumer of one partition fetched little else. An engine pays a GET for each column of
each row group, and made 20 to 60 times the requests that it makes on an ordinary table. Both read the same stored bytes.

## The options

| | Row group | A consumer fetches | Code |
|---|---|---|---|
| Small | 6 MiB of events | the row group: one GET | 0abc5be |
| Larger | 32 MiB of events | the same | af2f894, taken out by 50bcc72 |
| **Page groups** | a million rows | one page of each column: 6 MiB of events in some 30 ranges | 9e042a6, chosen |

One load (`bench/analysts`, 60,000 events/s for 240 s) was written by 0abc5be. Two copies of it were upgraded, and backfill rewrote their files, so all three
have the same rows. **The machine was shared and at times overloaded**: trust the requests more than the seconds. Medians of three, as seconds / GETs.

| Query | Engine | Small | Larger | Page groups | Yardstick |
|---|---|---|---|---|---|
| scan | DuckDB | 9.1 / 500 | 3.4 / 103 | 0.7 / 14 | 0.6 / 10 |
| p99 | DuckDB | 12.7 / 740 | 6.8 / 153 | 0.8 / 16 | 0.7 / 12 |
| join | DuckDB | 21.9 / 1,207 | 5.4 / 248 | 1.2 / 28 | 2.0 / 21 |
| city | DuckDB | 7.4 / 348 | 3.0 / 105 | **1.0 / 14** | 0.5 / 5 |
| scan | Spark | 13.7 / 590 | 3.0 / 126 | **3.3** / 20 | 0.9 / 15 |
| p99 | Spark | 20.5 / 793 | 7.5 / 184 | **6.2** / 24 | 2.2 / 19 |
| join | Spark | 26.0 / 1,352 | 6.5 / 294 | 2.2 / 38 | 3.8 / 36 |
| scan | Trino | | 4.9 / 138 | 0.8 / 15 | 0.7 / 12 |
| p99 | Trino | | 3.3 / 228 | 1.5 / 20 | 1.3 / 16 |
| join | Trino | | 5.5 / 364 | 3.2 / 32 | 3.0 / 39 |

The aim was 1.5 times the yardstick's time and 2.5 times its GETs. `city` misses in DuckDB: it asks for a fifth of the time, and a file that is sorted by partition
cannot skip the rest. Spark does not hedge, so one slow GET decides a run. Nine more runs gave 2.0 s against 1.3 for scan (1.1 against 1.0 at best), and 2.5 against 2.2 for p99.

Replay, by `bench/replay` on two idle brokers, all three at the same moment, twice. `driver_positions` fits in a broker's caches, and `app_events` does not.

| | | Small | Larger | Page groups |
|---|---|---|---|---|
| Eight lone partitions | Bytes an event | 100; 225 | 361; 900 | 122; 275 |
| | GETs | 83; 74 | 57; 39 | 260; 1,050 |
| | Seconds | 2.5, 2.7; 4.1, 3.5 | 5.4, 5.0; 8.4, 6.8 | 3.0, 3.8; 5.4, 5.0 |
| The whole topic | Bytes an event | 101; 177 | 79; 215 | 77; 211 |
| | GETs | 380; 1,290 | 64; 380 | 290; 9,070 |
| | Seconds | 1.5, 2.7; 11.5, 10.0 | 1.9, 2.9; 17.2, 10.7 | 1.7, 3.2; 13.6, 10.7 |
| A hundred out of step | GETs | 525; 1,140 | 180; 610 | 2,200; 18,400 |
| | Seconds | 2.5, 2.0; 6.0, 3.7 | 5.5, 4.6; 17.3, 11.3 | 4.1, 3.1; 11.7, 7.2 |

Before each semicolon is `driver_positions`, and after it `app_events`. With `--memory-mib 768`, no broker passed 730 MiB in any of the three cases.

Larger row groups serve neither reader. **Page groups cost replay requests**: up to sixteen times as many, which made whole topics 7 to 18% slower, and replays out of step
up to twice. We had aimed for no slower. They also cost a lookup bytes: DuckDB, Spark and Trino ignore the page index, so one key with its partition takes
9 to 14 GETs but 23 MB, where DuckDB took 1.2. And a file that is cut short loses a whole row group, since that lies by column.

Merged files shrank, since a page group reuses the dictionary of those before it. Bytes an event, in `bench/fold` with 400 partitions, merging 60 folds:

| | `app_events` | `service_calls` | `driver_positions` | `order_events` |
|---|---|---|---|---|
| Folded | 150 → 145 | 152 → 138 | 98 → 96 | 216 → 213 |
| Merged | 129 → 121 | 142 → 121 | 75 → 71 | 196 → 188 |

Folding's CPU changed by −2 to +9%, in one run.

## The last five minutes

A folded file is now one row group, and costs DuckDB three GETs. Under load, side by side on an overloaded machine, with `driver_positions` filling a band as at the
peak (`bench/analysts` with its load changed to `--workload json-only --partitions 960 --rate 72000`; 150 s of events):

| | DuckDB | Spark |
|---|---|---|
| 0abc5be, one run | 18.5 s, 1,035 GETs | 34.9 s, 1,186 GETs |
| The same a minute later, on `live` | 12.8 s, 675 | 19.4 s, 789 |
| Page groups, three runs, nothing merged | 5.4, 6.0 and 2.3 s; 100 to 110 | 16.3, 9.6 and 7.3 s; 135 to 143 |

With the half band of `bench/analysts`, an old file had only three row groups, and the gain is two to three times. What is left is the number of files. An early merge
would cut it, for about a quarter more of the compactors' CPU. That was only argued.

## Wrong guesses

- **That a dictionary may have a value twice.** Parquet does not forbid it, and DuckDB, Spark and Arrow read such files. But asked for a categorical column
  (PyIceberg's `dictionary_columns`), Arrow drops the repeats and keeps the indexes. So a page that would repeat a string does without the dictionary.
- **That such pages would compress well enough.** Files grew by up to 3%, because the sample that picks a method cannot see distant repeats. They now always get zstd's search.
- **That fetching planned neighbours along would be enough.** A whole topic took 4,030 GETs where 0abc5be took 380. The cache evicts some groups before they are read, and each came back alone.
  So the compressed bytes stay (adcc6b3), and a fetch first takes the groups that are at hand (34a0bc4), which halved the 15,300 GETs of `app_events`.
  Making the others wait altogether while sixteen partitions have something at hand gained nothing more.
  Counting each admitted load against the loader's room at once took 8,700 GETs to 7,000 in the same time, and was not kept.
