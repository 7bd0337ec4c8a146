# The promises, checked from outside with transactions, `latest`, erasure and undeleting

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

[The outside check](promise-check-on-log-buckets.md) gained nine scenarios, and has 77. In its last run, **promises 20, 30, 41 and 43 broke**, in three scenarios. No acknowledged event was lost.

## What the new features promise

| Feature | Promise | How it was tried |
|---|---|---|
| Transactions, 139 to 141 | Events and offsets count whole or not at all, and outlive the catalog. No aborted or undecided event is shown. A fenced producer commits nothing | librdkafka commits, aborts, walks away or is fenced, over two topics and two bands, under random faults and three restores |
| Lag and resets, 142 and 143 | Lag is reported with no member. A reset moves all or nothing | Resets under random faults, and then a restore. Lag once |
| `latest`, 145 | It has each key's last row, and lacks nothing that `tables` had | Beside all transactions and erasures, on a plain and a compacted topic |
| Undeleting, 146 | The topic comes back whole | With transactions and an erasure under way: at once, after kills, and between two restores |
| Protection, 147 | No request makes an event go sooner | Eight kinds of request, under random faults and after a restore |
| Publishing, 148 | A published snapshot stays readable, and no role that can delete gets one | Not tried |
| Audit log, 149 | A change is logged before its answer | The broker is killed on answering, twelve times |
| Erasure, 151 and 152 | Nothing else goes. `hidden` reaches no reader, and `gone` is in no object | Old keys, busy keys and keys' last rows, under random faults and three restores. Eleven special cases, such as aborted, undecided, superseded and trimmed events |

After `gone`, every object is searched for the keys and their values, inside zstd frames too. The same search must find them before the erasure.
The new checks caught nine of nine doctored records, and the old ones 34 of 34.

## Every run

| Commit | Seed | Scenarios | Result |
|---|---|---|---|
| Before erasure | 9101 | Four of erasure | Stopped by hand, since the build lacked the command. No verdict |
| Drafts of `b3d43a9b` | 9101 | Those four, and transactions through restores | Held |
| A draft of `b3d43a9b` | 9101 | Erase, then undelete (twice) | **152 broke**, both times |
| Drafts of `b3d43a9b` | 9101 | Protection and resets | Not played to its end, since the client crashed. Held after the mend below |
| With `b3d43a9b` | 9101 | Transactions under faults, audit log | Held |
| `ec0781dc` | 9649 | All, 20 at a time on 32 cores | **20, 30, 41 and 43 broke.** 82 held, those of the new features among them. All 77 were played |

## The last run

None of it was played again, and it covers no later commit. That leaves out the change to how a deleted topic's files are sentenced.
The load average was about 60 while promise 21 was timed, which held with a p99 of 539 ms. It later reached 583.

**Promise 41, in `zones-put-back-paused`.** Two brokers showed a table with 693 rows, after loads of about 2 s, just as the catalog was stopped and put back by 0.3 s. After the restore, 43 loads showed 222 rows, until it was accepted and the tail was folded.
A known issue allows that while the store takes no writes. The store had no fault here, but the catalog was timing out under the load, and the restore was as of about 10 s before it stopped.
That fits `AwaitShowable`, which lets readers go on once the transcript has stood still for 10 s, whatever the reason.

**Promises 20 and 30, in `random-faults`.** A classic group had committed offset 1,822. In a rebalance just after a killed broker's return, a librdkafka member delivered offsets 0 and 1, and 0.3 s later went on from 1,822.
The group missed nothing. Since the member found its way back with no new assignment, a late answer to an earlier look-up of the log's start would fit. Its requests were not recorded, so the cause is not known.

**Promise 43, in `transactions-under-faults`.** One of five producers committed nothing in the 120 s after the faults. It fell silent in mid-transaction, as a broker was killed. Tarn aborted that transaction for its timeout, and the other four went on.
Each of its calls has a timeout, and it reported none, so it seems to have hung inside librdkafka. No stack was taken, so that is not proved.

Promise 22 and the many tables' restore, which the check before left open, held.

## Found on the way

**Promise 152, fixed.** A topic was deleted and its name made again. `tarn erase --wait` found nothing and said `hidden`, and `tarn topic undelete --replace` then brought the key back.
An erasure is now refused while a deleted topic of that name is kept. The scenario held in the last run, unchanged.

## Mends to the check

- **Many tables** asks again if creating one of its 516 idle topics times out. None did in the last run.
- **Resets** are read back with a raw OffsetFetch, since librdkafka's admin client died of an assertion of its own. The demands are the same.

## Not exercised

- Promises 144, 148 and 150, and all that [the check before](promise-check-on-log-buckets.md#not-exercised) left out.
- Transactions from any client but librdkafka, and requests that are held back until the next transaction.
- Erased bytes in the catalog or in log buckets, `--keep-snapshots`, and a repair after an erasure.
- Resetting a group that has members, lag as a metric, and the audit log of HTTP routes.
- The new features on a secured cluster, in any engine but DuckDB, or above about a hundred events a second.
