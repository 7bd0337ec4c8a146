# The promises, checked from outside with log buckets, many tables and split lanes

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

[The outside check](../promise-check-on-claims.md) gained 15 scenarios, and has 68. The load is still some hundreds of events a second.

| New scenarios | What happens |
|---|---|
| Log buckets (6) | One hangs, fails or is emptied: alone, after another, among random faults, with the catalog destroyed or put back, and with the last copy in a slow bucket |
| Store | One node of six hangs |
| Hot lane | It is split, and its brokers are killed, paused and cut off |
| Partition | Four brokers fall into two camps for 25 s, in four ways |
| Many tables (2) | Some of over 512 are loaded for the first time |
| Tails | Who may follow a link on a secured cluster |
| Sweep | Segments of `ed0a052` and over 3,000 in all, beside stalled writers |
| Memory | Events of 800 kB, replays and union reads at 1,024 MiB, with a hung store |
| Compacted topic | Two restores, with tombstones that last 20 s |

## Every run

The runs with seed 8101 shared three cores, at a load average of up to 430.

| Commit | Seed | Scenarios | Result |
|---|---|---|---|
| `433f8e5e` | 8101 | Four of log buckets, store | **35 broke** once |
| `433f8e5e` | 8101 | Sweep, compacted, hot lane, many tables | Stopped by hand after 90 s, to free the cores. No verdict |
| `433f8e5e` | 8101 | Tails | **58 broke** |
| `433f8e5e` | 8101 | Hot lane, partition | The hot lane's own demand for three writers failed. The rest held |
| `2b9b022d` | 8101 | Tails, after the fix | Held |
| `2b9b022d` | 8101 | Two of log buckets, sweep, compacted, hot lane, many tables, memory | **35 broke** with many tables. **Two events were stored twice** |
| `2b9b022d` | 8101 | Many tables, with no fault | **35 broke**, for 11 of 14 |
| `50fddd2b` | 8101 | Three old ones: upgrade, overload, catalog loss | Held |
| `8bf6b798` | 8101 | Many tables, with no fault, after the fix | Held |
| `2a996fdc` | 8539 | All, 24 at a time on 32 cores | **21 and 22 broke.** 74 held, with all 1,888,089 acknowledgements that promise 1 covers. One scenario could not be played |

## The last run

None of it was played again, and it covers no later commit. The load average was 77 before it began, and about 350 during it.

**Promise 22.** A broker of `ed0a052` was paused through an upgrade. On waking it gave 1,275 as the end of a partition that had reached 1,771.

**Promise 21.** With no fault, the p99 from send to consume was 1,778 ms over 3,000 events. Median acknowledgements wandered between 0.3 and 0.6 s. Lack of processors is the likely cause, but that is not shown.
The self-test passed 33 of 34, since it cannot break 21 in a record that already does.

**Two brokers against two.** In one split of four, one camp could write nothing to a band for the whole 25 s, and nothing to the other band for 15 s. In another, one broker waited 22 s.
With seed 8101 no wait had passed 4.1 s. Nothing was lost, and promise 44 covers only one broker that is cut off. The cause is not known.

**Not played:** many tables through faults and a restore. Eight of its 516 requests to create a topic timed out. So the fix below has been checked only with no fault.

A failed log bucket cost writes at most 1.7 s, and a hung store node 0.7 s. Promises 35, 41, 44 and 47, which broke in the check before, held.

Afterwards `test/promises` ran once at `dfdcdff9`, beside a whole test suite. `TestChangesOfRightsHoldUnderFaults` failed: its witness never had a change of rights to judge, and `live` loads were retried 145 times.
Only the end of its output was kept, so the cause is not known, nor whether another test failed.

## Found on the way

**Promise 58, fixed.** A revoked or denied user's link to a tail worked again once the topic was deleted. Rights go by a topic's name, which the link lacked.

**Promise 35, fixed.** Above 512 topics, DuckDB's first query of a table that nobody had loaded was stale, and its second right. Plain loads were fresh, which is all that the tests looked at.
DuckDB reads as of the start of its transaction, and so passed over the commit that its own load had asked for. That commit is now dated by when it was due.

**Promise 35, not explained.** Compactors that returned after 260 s took 39 s to fold 35,000 small events, with one log bucket emptied. Reads of the catalog took up to 3.7 s then. It did not recur with seed 8539.

**Two copies.** librdkafka without idempotence, and with `retries=0`, stored two events twice as its broker was cut off and paused. That fits a listed fault of the client's.
The broker's answers were not recorded, so it is not proved. The check still reports such copies.

## Mends to the check

- **The hot lane** was split over two writers where the scenario demanded three. Its events were smaller than the 600 bytes that `--writer-events` counts. They were padded after that failure, the demand stayed, and the change was reviewed separately.
- **Tails** follows the links' new form, and tries one more forgery.

## Not exercised

- Promises 49, 51, 52 and 60, and those from 68 on but for 84, 85, 87, 92 to 95, 108, 114, 115, 121, 122 and 136 to 138.
- Two lost log buckets, `tarn move` between log buckets, and a split lane that is joined again.
- A sweep of over 4,000 segments, which lists folder by folder. The most was 3,584.
