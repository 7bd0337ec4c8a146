# Erasure and `latest`, tried from outside

**Status:** a record of runs.

This is a model's check, by one that had written neither feature. It went by the manual, on real processes.

## What ran

`test/restore/erasure_test.go`, which `make test-long` runs, since each case takes three to six minutes. Three topics take traffic throughout: one with transactions,
one with 330 partitions and 500 events to a request, and a compacted one. All have `table.latest`, tombstones and new JSON fields, and two have keys in every partition.
One key is erased from all three, and one value by its offset. After `gone`, every object, catalog value and log bucket's disk is searched, every other acknowledged event is
looked for at its offset, and `latest` is compared with a fold of the table.

The faults are kills of all brokers and compactors, restores from the bucket and from an older file, a repair of the rewritten files, a log bucket that is down for two minutes,
and one that is lost just before the catalog. Each ran once or twice, on a machine with ten times more work than cores. No search found a token after `gone`.
`test/security/latest_test.go` tries links and erasure with too few rights, and after a denial, a new password and a deletion. It found nothing.

## What it found

| Finding | How | Fix |
|---|---|---|
| **A restore from an old file silently dropped a compacted topic's tombstones and superseded rows** | Reading on from the next | The holes of extracts do not count as compaction's |
| **A repair called rows lost that a merge's inputs had,** and `--accept-loss` gave them up | A repair's report named an extract as a source | Extracts are the last source, and their holes prove nothing |
| **An erased key's older row stayed in `latest` for good.** That took extracts that were behind a compaction and an erasure | Reading | Unread erased offsets of a compacted partition have the table read again |
| A restore from an old file panicked on a table with transactions, if it had to read segments | The first run | It reads the notes first, and goes by the restored ledger. What that has not decided comes from table files |
| Until a restore is accepted, a load of `latest` waited ten seconds and blamed compactors | The second run | It says what it waits for |

The first two have one cause: a repair took every Parquet file in a table's folder for a copy of the table's rows.

## Then left open: a key's older row in another partition

A key has a row in partition 0 and a tombstone in partition 1, which compaction removes. A rebuild then shows the row. The table no longer has what would tell, so a fix must store something new. The third was [built later](latest-floor.md).

| Store | Why not |
|---|---|
| Hashes of the keys that have gone | Erasure stores no key, since most can be guessed from a hash |
| Each superseded offset, with the one that beat it | It grows with every event of a round-robin producer. If the superseded row is erased, the one before it comes back |
| The offsets of the current rows, as a floor for rebuilds | The best: it is bounded, and has no keys. But it cannot tell a successor that was erased, when the earlier row must come back, from one that expired. That needs another rule for erasure, and an object that outlasts a restore |
| Nothing, and show the table's last row at all times | It is what a consumer's replay gives, but deleted keys would come back unasked, and each expiry would be a rebuild |

Loads also fail during a rebuild. An order that said whether it has a tombstone would spare most of those that follow an erasure.

## Wrong guesses

- That a repair can write any file again soon after an erasure. The test first deleted them all, and the repair rightly reported those whose segments had been swept.
- That a plain repair succeeds after a restore from a file. It reports the held producers, as the manual says.
