# A promise keeps its words, and what breaks it is a known issue

**Status:** stands.

**The problem.** An independent reading of the documents at `8a7b0f77` found promises that had been weakened to fit the code, 20 places where they promise less than the requirements, and 34 where two of them disagree.
A later fix weakened promise 41 too. An exception in a promise hides a bug: it has no test, and is on no list.

| Option | |
|---|---|
| Make every page agree with the weakest | True at once, and the bugs are forgotten |
| Delete every exception | Untrue, wherever no known issue says so |
| **Delete an exception once a known issue with a test takes its place** | Chosen. One that has no test yet stays, and is listed here |

This changed no behaviour. "Fixed" below is by the journal, the changelog and the manual; those cases were not run again for this.

## Settled

| Promise | The exception or the disagreement | Now |
|---|---|---|
| 4 | Not on your own etcd, which the README's ways of losing data lacked | Gone. New issue `lost-old-disk-in-your-own-etcd` |
| 6, 84, 85 | The pages on recovery allow holes, salvage and reused offsets | The promises stand. Issues `lost-newest-segment-with-the-catalog`, `lost-images-hidden-throughout-a-restore`, `lost-restore-from-a-file-skips-reordered-events`, `wrong-restore-leaves-a-hole-though-nothing-was-lost` |
| 7, 41, 83 | A restore may take a table back by a second | Fixed. They promise every snapshot that was shown |
| 8 | A rolled-back catalog may go on without groups' commits | Fixed, and it must have all that was confirmed. Issues `lost-hurried-seeks-of-kafkajs`, `lost-rollback-hidden-by-stale-listings` |
| 5, 9, 10 | Lost marks, metadata or indexes stop things, and an old disk's position has no checksum | No exception. Each has its issue |
| 11 | Nothing expires with no compactor, or no agreed time | New issue `wrong-nothing-expires-without-a-compactor`. Its test has only the first case |
| 15 | An older copy of the store's volume passes | Gone. Issue `lost-stand-in-store-accepts-an-old-disk` |
| 16, 34 | Two pages left compaction out of the causes of holes | Both name it |
| 17 | An old retry times out, or a restore lets it be stored twice | The second is fixed. New issue `stops-old-retry-after-the-grace-period` |
| 17, 19, 26, 28, 108, 121 | Faults of clients and proxies were "not Tarn's own" | They are known issues, but for three that no server can prevent |
| 21, 35, 43, 52 | The peak is late, and a starved cluster may not recover | No exception. The two issues on large clusters name these promises, and slow clients have their own |
| 25 | A running consumer reads a deleted namesake | [Fixed](bugs/a-running-consumer-reads-a-deleted-namesake.md), and the manual's excuse is gone |
| 36, 37 | A long or costly tail is refused, and Spark's cache is stale | Gone. New issue `stops-live-refuses-a-very-long-tail`; the cache has its own |
| 41 | Time travel fails across a backfill, past 2,048 snapshots, or after a rebuild | Its words are back. New issues `stops-time-travel-across-a-backfill`, `stops-history-is-shorter-than-the-grace-period` |
| 58 | Lent keys last 15 minutes | Gone. New issue `wrong-lent-keys-outlive-a-revocation` |
| 78, 122 | Producers whose state is lost are held, and pages differed on how that ends | Gone. New issue `wrong-producers-whose-state-is-lost-are-held` has all three ends |
| 83, 116 | Confirmed changes of the last second, or a group's place, may be lost | Both promise all that was confirmed. A partition with no commit still starts at its log start, which skips nothing |
| 90, 93 | A null is excused by its row's error | Gone. Issue `wrong-stray-json-values-are-null`, and two more now name 93 |
| 92 | Columns round | Gone. New issue `wrong-columns-round-some-values` |
| 94, 123 | Bounds withhold a name | Gone. Issue `stops-name-of-a-retyped-field-never-returns` |
| 100 | The manual adds hours of rewriting to the six minutes | New issue `wrong-deleted-rows-stay-in-a-large-table`. Its test lowers the rate, in place of a terabyte |
| 115 | Unfinished copies are caught only at another address | Its first sentence is back. Issue `stops-unfinished-copy-at-the-buckets-own-address` |
| 129 | Two pages said that a node without its catalog serves nothing | They were wrong. Both brokers of `tarn up` answered for a known id after 45 s of a paused catalog |
| 134, 137 | Files' names leak, and a repair revives a key | Fixed, but for `wrong-repair-revives-a-key-without-a-hole-map` |
| | The number of ACLs, the time of an acknowledgement, the ports between brokers, the largest batch, and "this is every promise" | The pages agree |

## Left, since they say what is meant

| Promise | |
|---|---|
| 3, 121 | `LogAppendTime` is a request to replace timestamps |
| 4, 45 | No rule can catch a member up from a majority that is gone. Three members have their issue |
| 11, 138 | A limit by size, or on a compactor's pace, needs bounds of its own. These came with their features |
| 13 | Copies stay until a fold and the grace period, as 12 and 118 demand |
| 17 | Producers are remembered for 25 hours |
| 26 | Settings for disks and replicas have nothing to act on, and are a listed difference |
| 29 | A group that is deleted and made again is another group |
| 37, 44 | A load may need a retry, and a topic that is three hours behind is refused. Both are backpressure |
| 47 | The guide to sizing leaves the machine room beyond `--memory-mib` |
| 57 | Tarn cannot bind keys that it did not lend |
| 65 | `tarn up` runs the upgrade for its own folder |
| 90 | What gets no column is in `_kafka_extra` |

## Not settled

None of these has a test that is expected to fail.

| Promise | What is open |
|---|---|
| 90, 93 | "A column's name and type never change" and "no value ever leaves a typed column" are not back. The first cannot hold beside a name that has every value, once an int becomes a string: see [column-names](column-names.md). The second was not checked against refills that replace cells |
| 16 | A segment that cannot say its offsets makes a restore skip 268,435,456 in every partition |
| 26 | Sarama, kafka-go and franz-go need more retries than their defaults to outlast a fault |
| 34 | A broker that still has an event serves it, though it is a hole in the table |
| 35 | A costly table, or any on a slow store, may lag, as 97 and 114 allow |
| 52 | The peak ran once, for ten minutes, on the release before, and never on Amazon S3 |
| 64 | A starved upgrade paused for 31 s |
| 102 | A very low quota makes a client time out |
| 103, 109 | Logins, the store and the catalog are not shared out, and events can be late after a network fault. Both are still in italics |
