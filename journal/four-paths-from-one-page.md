# Four paths from one page

**Status:** a record of a reading.

**The problem.** [The architecture](../docs/concepts/architecture.md) was rewritten to name the functions on each path. Its
writer cannot tell whether that is enough for a newcomer.

**The check.** A language model that knows Kafka and Iceberg made this reading, and no person has repeated it. It read only that page, and then
the code of a produce, a fetch, a restore and the swap of a slow seat. On the first three it read the functions that the page names and a few that they
call, and not the rest. For the swap it read most of `stream/route` and `state/vitals`. It ran no cluster.

| Path | What the steps are for | Could it be followed? |
|---|---|---|
| Produce | Admit and check; gather a segment; get offsets as a claim; store both in one PUT; commit in order; answer | Yes, in the page's order. `Writer.store` explains the design by itself |
| Fetch | Plan; take what memory has of the newest entries; for older offsets, plan from the index and render page groups | In outline. How a `walk` sets aside, paces and reads ahead was not understood |
| Restore | Refuse; end the epoch; fence the old writers; build in memory; wait for leases; install; accept | Yes, from `restore.Run`. The 30 steps of `build` were read only as names |
| Swap | Measure; report; judge; store a seating; make a new table; refuse a batch | **No.** The page named only `route.decide`, which neither finds a seat slow nor moves a client |

## What was mended

Only comments and pages changed.

| The stumble | Now |
|---|---|
| Nothing led from a report to a moved client. Seating, draft and table are three forms of one thing | Three steps on the page, and six in `route`'s package comment |
| "Any broker can serve any partition", but batches without idempotence go through one | The page links the exception |
| The page "replaced" a slow seat. In the code that is a *swap*, and *replace* is for a broker that has gone | The page says swap |
| Writer, serving lease and replay came unexplained. `walk.run` seemed to sleep | Defined or linked; corrected |
| Mate, member, avoided, backlog, look, peer, witness, sick | Each package lists its words |
| A cell's `Split` is also set by a swap. "A slow move" had nothing to do with slow seats | Corrected, also in the stored format's page |
| "Each rule changes nothing unless it returns a move", but some record what they measured | Corrected |
| In `judgeSeat` a comment stood above the wrong condition. `isWell` also means "not proven", and `usualPeak` is no maximum | Moved; said |
| Why `decide` stores no move while seats are absent, the order of its rules, the budget's arithmetic | Each has its reason |
| `walk.run`, `sendReady`, `committer.commit` and `build` had no comment | Each has one |

## What was left

- Some names have two meanings, and only a comment says so: a *stall* in `route` and in `vitals`, `Full` in a report and in its vitals, a restore's *claim*, and *unsequenced*, which is not about the sequencer.
- The page counts six steps in a restore, and the package four.
- The reasons for the thresholds in `vitals` and in `history.sample` were not checked, so they got no new comments.
- In a backlog `swapSlow` tries only the first sick seat. If that one has no better place to go, a sick seat of another zone waits too. That was read, and not tested.
