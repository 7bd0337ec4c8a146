# Faults around a restore

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

Each was first reproduced in virtual time, by a test that fails without its fix.

## A table went back

A restore has tables as of the last image, and a reader had been shown a later commit. [The check from outside](../promise-check-on-claims.md) found it.

| Option (only the last was built) | Cost at 5,000 tables |
|---|---|
| A commit first stores its root in the bucket | A PUT for every commit, and a restore cannot tell which of two rivals was committed |
| The restore folds the tail again | The rows come back, but not the snapshot that a streaming reader holds |
| Serve the root as of the transcript's revision | No wait, but the catalog keeps only 10 s of history, and a load would not see a repair that has returned |
| **A load waits until the transcript has the root** | No request, since every node follows that already. A load within about 0.5 s of a commit waits out the rest, beside its own GET |

A store that takes no writes must not stop queries, so the wait ends once the transcript has stood still for 10 s. That is left as a known issue.

## A repair brought a deleted key back

A repair leaves out the rows for which some source has a later tombstone. The files that a restore keeps outlive those sources.
Refusing such files would turn rows that can be had into a loss. So no tombstone goes while any are kept. The cost is that tombstones pile up until `tarn restore --release-segments`.

## Producers waited 15 s for a dead compactor

Every cold start begins an era, and no claim is issued until an image of entries has it. That turn's patience was 15 s, doubled for each holder in a row that stored nothing. It is now 0.6 s while producers wait.
The first event after such a start took 15.1 to 15.4 s in 21 of 22 starts, and now takes under 3. Three dead holders in a row would explain the 90 s of seed 390, which did not fail in 100 runs of the old code. So would the next fault.

## A restore held producers for no reason

Seed 658 gave no acknowledgement for 90 s, about once in 700 runs. A cut's opener had been checkpointed, and no later claim proved it. So the restore adopted the claim that had been cut, at the checkpoint's own position, and found the producers' state behind the lane.
A claim whose position a checkpoint has passed without its offsets is now known to have been cut.

## A repair left a lost spill named

`TestNoDamageGivesAWrongAnswer` failed once on seed 6. The lanes of a band share one object for their spills, and the repair remembered one lane for each object.

## Two faults of the tests

- Seed 658's holes: the test looked for stranded claims above the lost catalog's horizon, and a restore knows only the image's, which is lower. It now uses that: 6 runs in 100 failed, and now none in 240.
  **A wrong guess** was that a late PUT hid the reason for the hole. The test was changed for that without proof, went on failing, and was changed back.
  Also tried: no hole for a stranded claim whose blocks are below the horizon. That gives up a margin of safety to save a few offsets, so it was dropped.
- Seed 629: a restore put a group at a log start, beyond an expired event that it had not read. The load now counts that as progress, if the broker gives that log start and retention allows it.

## Left as it is

A stall of an outside etcd still begins [an era](../eras.md). A connection that outlives the stall would show that etcd has not restarted, but not behind a gRPC proxy, and there a put-back would then lose events.
A damaged checkpoint key still keeps its band untrimmed, but `tarn repair` now puts it back from an image.
