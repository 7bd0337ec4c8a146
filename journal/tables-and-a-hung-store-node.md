# A call that straggles is made again under another name

**Status:** stands.

## The problem

An object's name decides which node of the store holds it. If that node hangs, so do all hedges and retries, until the call's 30 s are over.
A commit writes four objects or more, so with one node of twenty hung about one commit in five stood still for that long. So did a fold for its file, and for any segment that the node had.

## The choice

A caller that could use another name marks its calls as `Impatient`. Such a call ends after 0.7 s, but only if it has taken twice as long as any recent call of its kind, and another was answered quickly meanwhile.
So a store that is slow for all, or a narrow link, ends none.

| What straggles | Then |
|---|---|
| A fold's file | Is also uploaded under a new name, and the first that is done counts |
| A segment | Is read from its twin, by the hedge that consumers use (`copies.ReadAny`) |
| Anything in a commit | The commit begins again, and for 10 s is *lean*: only new events, with no expiry, merges or merging of manifests, which read old objects |

## Options, and what failed

`TestAHungStoreNodeMakesNoTableLate` hangs one node for a minute, in virtual time, under three compactors and four tables. Names are random, so runs differ. The figures are each run's worst lag, which is about 6.5 s with no fault.

| | One node of 20: median, worst | One of 8: median, worst | Runs of each |
|---|---|---|---|
| No call ends early | 65 s in the one run that we read, since its hung calls never time out | | |
| Begin the whole commit again | 7.25, 9.25 s | 10, **18.5 s** | 75 |
| **Rename `metadata.json` by itself, and write the snapshot again without the index** | 7.25, 10 | 8.75, 12.25 | 120 |

The first passed its test once, and we landed it. But all of a commit's objects must miss the bad node together, and a run of bad luck has no end. Only a list and its manifests have names that depend on each other.

It still has none: a later run with one node of 20 lagged by 10.75 s, over the test's 10. So the aim can be missed with a hung node, though the promise of 15 s held in all 240 runs. The test now deals names to the nodes in turn,
which hangs the same share of them and takes no luck. The figures above are by hash.

**Ending a file's upload** was wrong as well. One that was only slow began again five times, and `TestALargeTableHoldsUpNoOther` failed. A commit still ends its calls, since its objects name each other, but grows more patient.

**Ending a segment's GET, and then asking for all eight copies,** threw away a read that was only slow: `TestStarvedCompactorFinishesTheOldestFilesFirst` failed. Racing the copies beside it worked (branch `folds-racing-twins`),
but cost seven GETs, and the hedge at the twin's name had been built meanwhile. That path is tested in `objstore` and `copies`, and not yet through a compactor on a real store.

## What is left

A table stands still if its compactor changes while its newest metadata is on the hung node, or if it needs a segment there that has no twin, as with `--thrifty`. Both need a second copy.
`TestNewEventsReachATableWhoseOldManifestsHang` was expected to fail, and now passes. Its store is now wrapped as a compactor's is.
