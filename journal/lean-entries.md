# Lean entries

**Status:** stands.

## The problem

An entry had about six bytes for each batch, and nearly every batch of `larkfield` has one event. So the catalog was written at 12 MB/s at the peak and 33 at three times that.
The transcript then stored each entry twice more. A real etcd failed at ten times the peak.
Those bytes say which producer sent which offsets. Readers and folds never look at them, and the claim in the segment's trailer has them too.

## The choice

A claim with 512 such bytes or more is committed *lean*: without them, and with a pointer to its trailer and the claim's checksum.
The order of claim, PUT, commit and answer has not changed, nor has the claim. So rolling forward reads what it did, and commits whole entries.

One invariant carries the rest: **the claim of every lean entry after its lanes' checkpoints is in the bucket.** Others stay for the grace period, an hour at most, as trails do. All who need one call `lane.Log.ReadClaims`.

| Who | Does |
|---|---|
| The sequencer | Keeps its own claims in memory until they are trimmed, so it reads none at rest. A takeover reads those since the checkpoint, beside that. A cell's bands share each read |
| A checkpoint | Puts whole claims into the trail, so old retries are traced as before. It fails rather than carry a lane's entry without its claim, up to 8,192 entries |
| The sweep | Leaves a needed trailer in its segment for two minutes beyond the horizon, and then stores it by itself |
| A restore | Reads the claims since each lane's checkpoint. Failing that it searches the trails, and failing that it holds the lane's producers |
| A repair | Asks the sequencer for a checkpoint, and otherwise holds the producers |

## Sizes

Six brokers in three zones, 640 partitions, 48,000 events/s from 180 producers. That is `larkfield`'s 75 events a second for each partition, and gave 30.6 entries a second for each band, of 660 to 750 events.
Three times the peak has 188 such bands, so 5,750 entries a second. Keys add 32 bytes each. "After a day" multiplies the measured offsets by 3,500, and is computed.

| Form | Bytes an entry | MB/s at three times the peak, computed | After a day |
|---|---|---|---|
| Whole | 5,380 | 31.1 | 33.9 |
| Lean, by itself | 1,440 | 8.5 | 11.3 |
| Lean and packed, computed from the same entries | 1,170 | 6.9 | 9.8 |
| Lean and packed, measured in a second run, where whole ones had 5,490 | 1,210 | 7.1 | 10.0 |

These are entries alone. Proposals and tables' roots wrote 55 and 91 KB/s more in the two runs, for 54 tables. They grow with tables and folds, and were not measured at three times the peak.
At the peak on separate machines, the whole catalog was written at 2.9 MB/s, against 12 before. Three times that is 8.7.
So by computation the aim of 10 MB/s holds for a new cluster, and **is missed after about a day**, when first offsets have grown.

In the second run the sequencer of all bands was killed. The worst p99 of any two seconds around that was 890 ms, against about 400. That is one run, on four busy cores, with no run of whole entries beside it.

## Followers are not fed

The plan was for the sequencer to tell its mates of each commit, in place of their watches. Profiles of the catalog at the peak, on separate machines and with whole entries, say that it is not needed yet.
On the busiest member the watches' send loop took 0.09 of a core, and all of gRPC's writing 0.16. Three times that is under one core, and none of it is in the loop that applies commits, which took 0.13.
Ten times the peak would need 2.5 cores for them. So it is not built, and a follower still serves only what the catalog has shown it.

## The races, and their tests

| Race | Test | Planted bug |
|---|---|---|
| The sweep takes a claim that no checkpoint covers | `TestTheSweepKeepsTheClaimsOfLeanEntries` | `sweep-deletes-a-needed-trailer`, `sweep-deletes-a-saved-trailer` |
| A trailer is damaged, and a takeover follows | `TestProducersAreRefusedWhileAClaimIsLostAndGoOnOnceItIsBack`, `TestARepairHoldsTheProducersOfALostClaim` | `checkpoint-gives-up-a-claim` |
| A late claim is in another object | `TestALeanEntryPointsAtItsLateClaim` | `lean-entry-ignores-its-late-claim` |
| Trails and restores need whole claims | `TestAnOldRetryIsTracedThroughLeanEntriesAndTheirTrail`, `TestARestoreDoesNotGuessTheProducersOfALostClaim` | `trail-is-lean`, `restore-guesses-without-a-claim` |
| Swaps race with a split | `TestASplitThatLandsLateUndoesNoSwaps` | `cells-without-a-compare` |
| A restore misses a key range | `TestARestoreFindsTheSegmentsOfEveryKeyRange` | |

`test/model/lean.go` has two entries, two sweepers, checkpoints, a lane that loads and one lost trailer. Each of its nine rules is shown to be needed.
It is a model of its own, and is not joined with that of terms and eras.

Only lean entries' claims have one function. Rolling forward, restore and repair still gather the entries themselves in their own ways, as before.

## Options that lost

All of these were argued, and only the codes were measured.

| Option | Why not |
|---|---|
| The sweep keeps segments until a checkpoint covers them, and quiet bands checkpoint soon. This was the plan | A sequencer that dies leaves a quiet band's segments for 25 hours, with other bands' deleted events in them. And the newest entry is never trimmed, so old retries could not be traced past it |
| The sweep writes such an entry whole again | Entries never change. The transcript would miss it, and so would a restore |
| A compactor checkpoints the band | It has the same trouble with the newest entry, and makes a second kind of checkpointer |
| Trails are lean too | It would save the last copy, 31 MB/s in about 20 PUTs a second. But an old retry would be traced for a minute and not an hour, or else every trailer would have to be saved |
| Backups fetch whole claims | 6,000 GETs for each. The sweep keeps what the newest image needs, and trails have the rest |
| Read the trailer from the object's end | Every layer of the store's client would need such ranges. The writer knows the range, and its report now says it |
| Rice or Exp-Golomb codes | 834 and 853 bytes for the three lists, against 886 for plain widths and 1,158 for varints. Not worth a slower reader |
| First offsets only in every 32nd entry | They are half of a lean entry, and two thirds after a day. But the newest entry would no longer tell where partitions end, on which about ten files rely. Ten times the peak needs this |

## What is worse

- **A claim has one copy fewer.** If every copy of a segment's trailer is lost before its checkpoint, and the sequencer too, the producers of all its lanes are held. Before, the catalog had them. So a lean entry is followed by a checkpoint within a minute, or 15 s if the band goes quiet, unless its table is far behind.
- **A takeover depends on hundreds of objects, and not on one.** If a part of the store hangs at that moment and segments have no twins, the lanes are refused until it answers. That is a known issue.
- A segment may stay two minutes longer. One whose needed trailer is damaged stays until a checkpoint or a repair has passed its entry.
- The sweep reads all entries in each pass, and stops at any that is damaged. It used to read only those that a table lacked.
- Spans and skips still grow with transactions and duplicates, since readers need them.

## Wrong guesses

- That a repair of a lost claim was as quick as that of a checkpoint. Asking every copy several times took 14 s in the simulation, so the horizon passed the repair's generation and each commit failed: seed 28 with damage, in 11 runs of 16. It now learns the generation after its look.
- That the sweep could keep the claim of every entry in the catalog. The newest is never trimmed, so each quiet band kept saved trailers for a day, and `tarn check` called them unnamed. The test of an empty bucket after faults found it.
- That packing would not be needed. Lean entries were sized in a cluster that was seconds old, when a first offset takes two bytes.
- That a segment's first claim is in it. The first of each takeover is late, which a test of the sweep found out.
- The first reader asked for the saved trailer once, before the other copies. The sweep can save it and delete those in between, so it is now asked for last as well. The model has that rule.
