# Level 6 on one machine, against two earlier releases and Kafka

**Status:** a record of runs.

Most one-machine figures of the manual were of earlier releases, so they were measured again. Every run is here, in [one-machine-level-6.csv](../bench/results/one-machine-level-6.csv) or in [kafka-level-6.csv](../bench/results/kafka-level-6.csv).
No run lost, doubled or changed an event of Tarn's. Two runs at the machine's limit were late, and so were events during each upgrade.

The machines had 32 virtual AMD EPYC cores and 128 GiB, and ran nothing else. Their hosts had other tenants: "stolen CPU" is what the host withheld during a run, of about 2,500 core-seconds.
The manual has the runs of `247f570d`. For transactions, `latest`, erasure and the upgrade it has those of `b49918bb`, from before a last fix to `latest`. Runs of `d9243d2f` were trials.
A later change to `ingest` and `sequence` is in none of them.

## Against earlier releases

`bench/shape --load-flags='--hot-rate 12000 --seed N' --servers OTHER`, with the load and the store of `247f570d`, at 120,000 events/s. One key has a tenth of the events, and the busiest keys of two other topics have 2% of theirs. The runs are in their order, on one machine.

| Seed | Servers | Events a core-second | µs an event: brokers / compactors / catalog | p50 / p99, ms | Table lag, s |
|---|---|---|---|---|---|
| 731001 | `247f570d` | 22,604 | 19.59 / 16.83 / 7.82 | 193 / 326 | 8.8 |
| 731001 | `1a001b96` | 21,277 | 23.73 / 15.27 / 8.0 | 246 / 401 | 7.9 |
| 731001 | `0abc5be` | 16,496 | 41.67 / 11.13 / 7.82 | 253 / 479 | 7.2 |
| 731002 | `1a001b96` | 21,035 | 23.99 / 15.27 / 8.28 | 241 / 388 | 8.3 |
| 731002 | `0abc5be` | 16,722 | 41.67 / 10.42 / 7.71 | 255 / 516 | 7.6 |
| 731002 | `247f570d` | 26,767 | 15.01 / 14.83 / 7.52 | 187 / 306 | 9.0 |
| 731003 | `0abc5be` | 17,992 | 39.16 / 9.18 / 7.24 | 251 / 483 | 7.5 |
| 731003 | `247f570d` | 28,977 | 13.98 / 13.5 / 7.03 | 185 / 288 | 9.1 |
| 731003 | `1a001b96` | 23,186 | 21.75 / 13.75 / 7.63 | 242 / 383 | 9.5 |

By medians, level 6 carries **1.26 times** the events a core-second of `1a001b96` (1.06 to 1.27 in the three rounds), and **1.60 times** those of `0abc5be` (1.37 to 1.61). Its worst run is below the best of `1a001b96`. Its p99 is 306 ms, against 388 and 483, with no overlap.

The gain is the brokers'. **Compactors cost 14.8 µs an event, where those of `0abc5be` cost 10.4,** and tables are later: 9.0 s, against 8.3 and 7.5. A trial of `0abc5be` on another machine gave 17,828 events a core-second and 489 ms.

## Against Kafka

The method is that of [runs-kafka](runs-kafka.md), with four Tarn brokers and one key of 12,000 events/s. `bench/kafka/run` has no flag for that, so `TARN` named this script:

```sh
#!/bin/sh
[ "$1" = load ] && exec /path/to/bin/tarn "$@" --hot-rate 12000 --seed "$SEED"
exec /path/to/bin/tarn "$@"
```

The command is `bench/kafka/run --rate 150000 --partitions 48 --set broker:replica.fetch.max.bytes=16777216 kafka tarn`. The pairs had the seeds 731004 to 731006. Latencies are those of the median second.

| System | Events a core-second | p50 / p99, ms | Table lag, s | Replay, events/s |
|---|---|---|---|---|
| Kafka, a trial without that setting | 21,576 | 682 / 21,423 | 35.0 | 4,444,000 |
| Kafka, a trial with it | 19,779 | 682 / 791 | 13.8 | 3,491,000 |
| Kafka | 21,263 | 694 / 810 | 14.2 | 4,379,000 |
| Tarn | 57,520 | 195 / 281 | 7.1 | 884,000 |
| Kafka | 25,503 | 610 / 689 | 14.4 | 4,355,000 |
| Tarn | 60,850 | 191 / 274 | 6.8 | 952,000 |
| Kafka | 25,881 | 612 / 690 | 14.6 | 4,409,000 |
| Tarn | 52,727 | 197 / 286 | 7.3 | 638,000 |
| Kafka, whose followers fetch at once | 10,815 | 30 / 56 | 13.5 | 5,935,000 |

- **The first trial was unfair to Kafka.** Our tuning has followers fetch ten times a second, and by default a fetch takes 1 MiB of a partition. That is about what the busy partition receives. With 16 MiB it kept up.
- **Tarn carries 2.3 times Kafka's events a core-second** (2.0 to 2.7 in the pairs). At `c4e76cd` it was 2.9 times, with 67,000 events a core-second and a p99 of 432 ms. That had three brokers, no busy key and another host, so these runs do not say how much of the fall is the code's.
- Kafka still wins on replay, on the size of the table (76 bytes against 115), and on latency when it is tuned for that.
- In four of Kafka's six runs, a Fetch had records above its own high watermark, as before. The sink's rows are only counted, while Tarn's are compared with the stream.

## The machine's limit

`STORE_IN=/dev/shm bench/run --no-sql --brokers 8 --compactors 4 --grace 10s -- --scale 0.5 --duration 50s --retention 30s`, and once with `--scale 0.65`.

| Commit | Case | Events/s | p50 / p99, ms | Table lag, s | Events a core-second | Stolen CPU, s |
|---|---|---|---|---|---|---|
| `d9243d2f` | scale-0.5 | 750,000 | 293 / 809 | 10.2 | 38,383 | 21 |
| `247f570d` | scale-0.5 | 750,000 | 332 / 1,176 | 11.1 | 38,404 | 104 |
| `247f570d` | scale-0.5 | 750,000 | 265 / 460 | 8.0 | 43,000 | 1 |
| `247f570d` | scale-0.5 | 750,000 | 260 / 442 | 7.7 | 42,011 | 2 |
| `247f570d` | scale-0.65 | 975,000 | 347 / 1,265 | 9.3 | 45,088 | 2 |

## Log buckets

`bench/shape --log-store-profile fast --load-flags='--linger 5ms'`, with and without `--zones`.

| Commit | Case | Events/s | p50 / p99, ms | Table lag, s | Events a core-second | Stolen CPU, s |
|---|---|---|---|---|---|---|
| `d9243d2f` | log | 120,000 | 27 / 80 | 7.4 | 13,079 | 10 |
| `247f570d` | log | 120,000 | 38 / 218 | 8.3 | 11,201 | 434 |
| `247f570d` | log | 120,000 | 27 / 55 | 8.8 | 13,539 | 2 |
| `247f570d` | log | 120,000 | 27 / 74 | 8.3 | 13,512 | 1 |
| `d9243d2f` | log-zones | 120,000 | 42 / 304 | 7.9 | 8,780 | 91 |
| `247f570d` | log-zones | 120,000 | 43 / 89 | 9.3 | 9,305 | 178 |
| `247f570d` | log-zones | 120,000 | 39 / 125 | 11.2 | 9,579 | 3 |
| `247f570d` | log-zones | 120,000 | 40 / 112 | 8.8 | 9,124 | 14 |

Before the last fix of their latency, p99 was 195 ms, and 386 ms in zones. The medians are now 74 and 112 ms, so **the target of 60 ms is missed** in all runs but one. The earlier figures are from another machine, and the fix was not measured alone.

## Transactions

`bench/shape --tellers 1600`, for 50 s. The load is two processes, and the latencies are the worse one's. Each reported 711 to 785 of its 800 producers' transactions as unanswered, with a passed deadline. Those are probably the ones that were open when the run ended.

| Commit | Commits a second | To commit, p50 / p99, ms | Stolen CPU, s |
|---|---|---|---|
| `d9243d2f` | 2,787 | 164 / 241 | 183 |
| `b49918bb` | 2,749 | 164 / 269 | 178 |
| `b49918bb` | 2,931 | 157 / 240 | 78 |
| `b49918bb` | 3,033 | 154 / 241 | 8 |

## `latest`, erasure and the upgrade

These ran at the same time, each with its own cluster on eight cores. `bench/latest` had two clusters, one for each number of keys. The upgrade is from `1a001b96`. Seconds.

| | `d9243d2f` | `b49918bb` | `b49918bb` | `b49918bb` |
|---|---|---|---|---|
| 300,000 keys, 0.76M events: `latest` p90 / longest / the history | 0.21 / 0.37 / 1.49 | 0.21 / 0.26 / 0.51 | 0.20 / 0.26 / 0.54 | 0.20 / 0.37 / 0.48 |
| 300,000 keys, 6M events | 0.19 / 0.32 / 1.25 | 0.21 / 0.34 / 2.07 | 0.18 / 0.24 / 1.56 | 0.22 / 0.39 / 0.71 |
| 3M keys, 6M events | 1.38 / 4.33 / 1.68 | 0.63 / 1.40 / 1.08 | 0.53 / 2.63 / 0.79 | 1.30 / 1.75 / 4.96 |
| Erasure by key, 0.3M events: found / then hidden | 0.4 / 24.9 | 0.4 / 24.8 | 0.4 / 24.4 | 0.5 / 25.7 |
| By key, 3M events | 2.4 / 26.8 | 2.3 / 26.4 | 1.6 / 27.4 | 2.1 / 22.4 |
| By `--where`, 0.3M events | 1.4 / 28.4 | 1.2 / 28.9 | 1.2 / 28.9 | 1.2 / 28.9 |
| By `--where`, 3M events | 2.2 / 28.8 | 2.5 / 27.8 | 2.2 / 27.8 | 2.2 / 33.8 |
| `tarn upgrade` took | 4.7 | 4.6 | 4.3 | 4.6 |
| Whole seconds without acknowledgements | 7 | 7 | 7 | 7 |
| Longest from send to consume | 9.2 | 9.5 | 9.1 | 9.2 |
| Table lag | 15.0 | 13.8 | 15.0 | 15.2 |

No event was refused. `bench/upgrade` exits with 1 each time, because its load judges lateness through the pause. The first and last runs also passed the tables' 15 s.

## Figures that left the manual

These are of earlier releases.

- Eight brokers carried 734,000 to 750,000 events/s with a p99 of 1.1, 1.1 and 2.4 s, a lag of 12 to 21 s and 33,900 events a core-second, before claims.
- Without a busy key, `bench/shape` had 304 ms, 10 s and 23,700, before the catalog log.
- At level 4, 100 brokers in three zones and 20 compactors carried 75,000 events/s, with a p99 of 680 ms through stalls, and a lag of 10.6 s. With 200 brokers and 150,000 events/s, the machine was short of CPU.
- 1,600 transactional producers made 2,276 commits a second with a group each, and 2,270 with 32 to a group, at 168 ms. 2,400 made 2,330, at 206 ms and 376 ms at p99.
- Against an ordinary, sorted table, queries took 0.4 to 1.4 times as long on merged files, and 1.5 to 8 times on the newest minutes ([runs-analysts](runs-analysts.md)). Planning an hour of a week-old table took 0.4 to 9 s.
- After a change of schema, a column was unavailable for 39 s in a table of 2 GiB, and for 19 s in a small one ([column-names](column-names.md)).
- An upgrade on four busy cores paused for 8 s, and on starved machines for 13 to 31 s ([one-format-level](one-format-level.md), [band-order](band-order.md)).
