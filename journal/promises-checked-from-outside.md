# The promises, checked from outside at format level 6

**Status:** a record of runs.

**A language model made the list and the check.** It had written none of Tarn. The check is a Python program that shares no code with Tarn, and is not in this repository.

On `247f570d`, with seed 9247, **203 promises held, 6 were broken, and 194 were not exercised.** All 106 scenarios ran to their end, each once.
No acknowledged event was lost or changed, except those whose only copy a scenario had destroyed. Three more, behind such a loss, came back in the salvage topic and not at their offsets.

## Method

The list has 403 promises: 20 of the brief, 4 of the user, the 143 of [the project's list](../docs/reference/promises.md), and 236 more from the manual's other pages.
Of those last, 39 are new. The rest come from an earlier list, and were held against today's pages on concepts, use and operation, but not against the alerts or the commands' help.

Each scenario starts real processes in a network of its own. librdkafka, DuckDB and a raw Kafka client record what they send and get, while nodes are killed, paused, cut off, and given old or empty disks.
The record is then held against the promises. The load is some hundreds of events a second, and 14 scenarios ran at a time on 30 cores. The two that time the stream ran alone.
To show that the checks can fail, the run's own records were doctored in 78 ways. All 78 were noticed.

| New in this check | What it does | Cases that held |
|---|---|---|
| Transactions | Exactly-once jobs commit, abort, die within a commit and fence each other, through faults and restores. Late requests arrive in the next transaction | 15,491 of promise 139, and 20,897 of 140 |
| `latest` | Keys change partitions in topics that keep all, expire, are trimmed and are compacted, beside erasures, faults and restores | 38,816 of 143 |
| `tarn erase` | Whole keys and single events. An erased value is searched for in every bucket once the receipt says `gone`, also after a restore | 17,225 of 142 |
| Debezium's columns | Fifteen columns through three `ALTER TABLE`s, compared row by row. The check makes the events in Debezium's form | 63 loads |
| Log buckets | One hangs, fails, dies or is emptied, also together with the catalog | 2 scenarios |
| Cells and seats | A seat's broker dies or stalls, and cells split under load | 2 scenarios |
| Catalog restarts | All members at once, six times. Writes resumed 5 to 10 s after their start, and no node exited | 1 scenario |
| Earlier formats | An upgrade under load from each of levels 1 to 5, and an import from an outside etcd | 7 scenarios |

Promise 1 had 1,049,565 cases, and the run had 32 restores. With no fault, send to consume took 390 ms at p99, over 3,001 events.

## What broke

| Promises | Scenario | Evidence |
|---|---|---|
| The brief's dense offsets, and its snapshots without gaps | `damaged-image` | The catalog and all brokers were killed together under load. The restore skipped 454 offsets in four partitions, named them, and salvaged 454 events. None had been acknowledged or read. This looks like [a known limit](../docs/reference/limits/wrong-restore-leaves-a-hole-though-nothing-was-lost.md). One log object had been damaged too, and the run does not tell the two causes apart |
| The same two | `salvage`, `segment-lost-with-the-catalog` | Each destroys one acknowledged segment with the catalog, so a hole is due. With the entries in the catalog log it was that one offset. Without them it was four, and three sound events were only in the salvage topic |
| 9, 43, and the user's "carry on without what can be recomputed" | `latest-objects-lost` | Every object under a compacted topic's `latest/` was deleted, after keys had changed partitions. Loads then failed for the 90 s that were watched, and the log asked for `table.latest` to be switched off and on. No load gave a wrong row. [The manual](../docs/use/latest.md) now says that this record is no cache, but promises 9 and 43 make no exception |
| `read_uncommitted` reads an open transaction | `open-transactions` | **Most likely the check's fault.** It made one fetch, and the reply ended before the transaction's first offset. A replacement reads on as a consumer does, and held on the same commit and seed. Nobody else has reviewed it, so this stays among the broken |

## Found earlier, on seeds 7101 to 7104

| Finding | Outcome |
|---|---|
| A restore said that no acknowledged event was lost, though a segment was missing. It took its own fence for that segment | Fixed in `be57ed39` and `c92fe1fd`. The final run named the hole |
| `latest` served a row that an unfinished erasure had already taken from `tables` | **The promise was weakened, and the behaviour stays:** an erasure reaches `latest` by `hidden`. The check now only notes this, and did so eight times in the final run. No reader got an event after `hidden` |
| `latest` lacked the row before an erased one | This was a known issue, fixed in `acc67e7b`. The check first excused it, as the manual did. Without the excuse it finds it in three of five earlier records, and in none since |

The check had faults of its own, which were mended before the final run. It searched the bucket so slowly that a segment was collected meanwhile. It stopped reading at a lost offset, and so missed the events behind it.
It demanded events of an empty transaction, and expected a refusal for erasing a key's only event. It also had one wrong SQL function, and gave an upgrade an old stand-in store.

## What this does not show

- Of the project's own list, 52, 60, 97, 103, 107, 110, 113, 114 and 131 to 134 were not exercised. They are about scale, speed, fair sharing and security. Nor were four rows of the brief, about scale, and 178 details of the manual. Some of those are about data, such as what a repair does with each kind of object.
- Many promises had only a case or two. For 68 a bit flipped in uploads, and never in memory. For 51 only the store's clock was wrong.
- A kill does not lose the page cache, so a missing `fsync` goes unseen.
- No Java client, Protobuf or real Debezium took part. No tombstone was erased by itself, so the last fix of `latest`, `247f570d`, was not aimed at.

A second model later read the replaced checks (`read_uncommitted`, one copy, and the flapping catalog), and found each as strict. Promises 9 and 43 now have [a known issue](../docs/reference/known-issues/stops-latest-has-lost-its-floor.md).
