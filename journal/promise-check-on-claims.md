# The promises, checked from outside on the write path with claims

**Status:** a record of runs.

The write path was replaced, so [the promises](../docs/reference/promises.md) were checked again by a program that shares no code with Tarn, and is not in this repository.
It records what librdkafka, DuckDB and raw clients send and get while real processes fail, and then holds the record against each promise.
It has 53 scenarios. Ten are new, and have three zones. The load is some hundreds of events a second, on 32 cores that other tests shared.

## Every run

| Commit | Seed | Scenarios | Result |
|---|---|---|---|
| `ce309798` | 6311 | Eight old ones, catalog loss first | Six held. The disk filled and tore the records of both with random faults, which are void. In one a group stopped reading, probably since its clients could not record |
| `ce309798` | 6311 | Four new ones | Stopped by hand, to free the disk |
| `ce309798` | 6311 | Nine new ones | 3, 6, 20, 34 and 36 failed, since the check knew no holes. Judged again once it did, all held |
| `ce309798` | 6311 | The tenth, twice | The first as in the row above. It never rolled forward, so the second copied the disks faster. That held |
| `ca0d4b46` | 6311 | The other old ones, and the two void ones | Held. Self-test 34 of 34 |
| `ce309798` | 6311 | Three experiments | Isolated the stall below |
| `f793fb42` | 7423 | All | **35, 41, 44 and 47 broke.** 67 held, with all 1,439,783 acknowledged events that promise 1 covers. The machine was starved from its third minute |

## What broke

None of these is fixed, and no scenario of the last run was played again.

**Promise 47.** In `overload`, a broker with `--memory-mib 1024` reached 1,098 MiB. With seed 6311 it had reached 805. The cause is not known, and lack of processors is no excuse for it.

**Promise 41.** After a restore, a table went back from 40,335 rows to 38,951, for at least 36 s. The lost snapshot was first seen 1.1 s before the old catalog's last acknowledgement.
Promise 83 lets a restore lose a table's last second, but 41 makes no such exception.

**Promise 35,** in six scenarios. All were within one minute, at a load average of about 600, so lack of processors is the likely cause. In one the compactors had also just returned after five minutes.

**Promise 44, once, in the last run.** A sequencer was paused, and one band took no write in the 45 s until it woke. The others took few. Brokers that tried to take over timed out on reads of the catalog.
A whole test suite had just begun beside it, the load average rose to 620, and another cluster's median acknowledgement went from 0.4 to 7.8 s. So lack of processors is the likely cause, but that is not shown. It was not run again.

**A stall within the check's limit.** If the compactors are killed just after a cluster starts, no produce is acknowledged for 14 s, three times of three. If they are killed 15 s later, there is no stall.
Brokers wait "for a new era to begin, and for the transcript to have it". The likely cause is `entriesPatience`, which is 15 s. Promise 44 says that producers go on with no compactor.

## How long a failed sequencer's bands waited

The longest gap between acknowledgements, of any band through any other broker. With no fault it was 0.6 s in the first run.

| The sequencer is | Seed 6311 | Seed 7423 |
|---|---|---|
| Killed | 1.3 and 2.1 s | 0.7 and 6.9 s |
| Paused | 0.7 and 2.0 s | 3.5 and **at least 45 s** |
| Cut off from everything | 0.7 and 0.7 s | 0.8 and 5.9 s |
| Cut off from brokers | 5.5 s | 5.6 s |
| Cut off from the catalog | 1.2 s | 1.9 s |
| Cut off from the store | 1.5 s | 4.6 s |

## Losing the catalog under load

All its disks were destroyed, or put back by 0.1 to 15 s, beside living, killed or (if put back) paused nodes. With a restore, writes stopped for 48 to 56 s with seed 6311.
Restores skip some offsets that nobody was told of: 142 in 15 restores of the nine scenarios with that seed, and 1,131 in the 17 with seed 7423.
Most copies were refused, even at 0.1 s old. Those that were rolled forward took writes after 8 s, after about 21 s with no compactor, and once after 55 s on the starved machine.

## Mends to the check

- **A success without an offset** counts only if the event was read back, and its order is now checked.
- **Holes**, mended after the check had failed, and reviewed separately. An offset may be missing, or hold a commit marker, only if a restore's account names it. None of those may have been acknowledged or read. Four doctored records fail. A needless hole would pass.
- New checks: nothing is acknowledged or answered on a refused catalog, and nothing is acknowledged before a restore is accepted.

## Not exercised

- Promises 49, 51, 52 and 60, and those from 68 on but for 84, 85, 87, 92 to 95, 115, 121 and 122. So no compacted topic.
- Groups across a restore, a restore beside a living old catalog, an external etcd, and delay between zones.
- A roll forward under living or paused nodes, which always refused the copy.
