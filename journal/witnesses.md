# A restore closes a gap on the word of a living broker

**Status:** stands.

## The problem

A restore finds a band's claim, and not the one before it. Either that segment never arrived, and nobody has seen the offsets. Or both were acknowledged, and the first was lost. [The bucket is the same](bugs/what-no-restore-can-see.md), so the restore left a hole.
We had put that down to brokers that die with the catalog. But the outside check got holes of 6 and 7 offsets in two scenarios with every broker alive: a broker that finds its catalog replaced exits, and drops the uploads that are under way.

The same blindness has another side. If the very newest segment is lost, nothing says that it existed, and its offsets are given out again.

## Options

| Option | Dense offsets | No reuse | |
|---|---|---|---|
| Skip a fixed range in every partition, always | Never after a restore | Always | Breaks a promise in every restore, for a second fault in a few. Kept as `--skip-offsets` |
| An exiting broker finishes its uploads | Unless an upload fails | No | Argued. A failed upload is cut by an opener, which a lost catalog never commits |
| The writer says that its PUT failed | | No | No proof: the PUT may have landed, and been committed by a later claim |
| The restore asks the brokers | While they run | While they run | They exit long before an operator comes, and the restore does not know their addresses |
| An object between commit and acknowledgement | Always | Always | One more round trip for every event, which [broke the promised second](bugs/what-no-restore-can-see.md) |
| **A broker leaves a statement in the bucket as it exits** | If the band's sequencer lives | If anybody who saw the commit lives | One PUT for each broker, and nothing before |

## The choice

A broker notes, for each band, the newest claim that it saw committed, as sequencer, writer or reader. As a sequencer it also notes how far it has sent its newest term to the catalog.
It stores that once its sequencer has stopped, if the catalog is lost or does not answer. A stop beside a working catalog stores nothing.

- **A claim that its sequencer never sent was never committed,** so it leaves no hole, and is not salvaged. Its producer was told of a timeout at most.
- **That holds only within an era,** since rolling forward commits claims in their sequencers' place. Any sign of a later era, in an image, a claim or another statement, voids the proof.
- **A claim that was seen committed bounds the hole,** whatever the bucket has lost.
- **A broker that knew of a newer image than the bucket shows** makes the account say that confirmed changes may be undone. It cannot bring them back.

A broker whose catalog is merely down learns of the restore from its end marks, up to about 12 s later. So the restore looks for new statements after its waits, and builds again if there are any.

Statements lie under `checkpoints/`. A folder of their own would cost every sweep a listing, and every bucket policy a line.

The outside check's two scenarios were played again with the same seed, once each, and no restore left a hole. That seed does not fix the timing, so the tests in simulated time are the better evidence.

## Wrong guesses

That every disproved claim can be dropped. If the missing claim was sent and the stored one behind it was not, the stored one is all that bounds the offsets which may have been seen.
Claims are dropped only if the bucket has all that was sent: `TestAGapWithoutProofStaysAHole`.

That a witnessed claim need only bound the hole. If the lost segment held a late claim, the restore adopted the claims which that had cut, and put another event at an acknowledged offset, with no hole at all.
A witnessed claim is now followed like a stored one: `TestAWitnessReplacesALostLateClaim`. A statement has only each band's newest, so the loss of all of an earlier term's late claims can still hide a cut. That was argued, and not run.

## Earlier restores count too

Two sightings of restores from files had causes that tests now show. That they were the causes of what was seen is not shown.

- A partition ended short after many restores. A restore from an older file forgot the holes of those in between, unless an event followed them. It now goes on from the furthest end that any of them recorded, accepted or not, since even a read-only cluster tells its ends.
- Sound segments were salvaged. The first claim after an earlier restore's hole seemed to follow a gap.

## The sweep keeps each term's first segment

A term's last claims have no later claim of their own term to say that they were committed. The next term's first claim proves it, but was swept as soon as its own events were folded.
With two segments under way together, a restore from an old file then salvaged both. The sweep now keeps that segment while its band has earlier unfolded events.
It finds them by reading the trailers of what it would delete, and only while some table lags behind the horizon: one small GET for each segment, which was not measured under load.
The catalog cannot say instead, since trimmed entries have no term. A copy stored by the sequencer would cost a PUT for every term, in every cluster.

This also ends the doubt that a very short grace period could hide a cut: the late claims and the first segment that prove one are kept whatever the grace period. That is only argued: no scene was found that shows the fault without the change.

Claims from before level 5 say nothing of earlier commits, and that release swept its late claims. Folding them all during the upgrade would close that, but for a level 4 bucket that is restored directly. It was not built.

## Topics that only files tell of

A topic that was deleted under level 4 has no mark of that, and came back from an older file. To leave all such topics out would by default drop the acknowledged events of those that were not deleted.
So the restore fails, names them, and asks for `--unknown-topics`.

## What no restore can do

Each of these has two histories that give the same answer to every request that Tarn can make, and in which the promises demand different results. No process that knew the difference is left.

| Known issue | One history | The other | Why no rule serves both |
|---|---|---|---|
| A hole though nothing was lost | The sequencer is killed with the catalog. Segment 1 is on its way, and 2 is stored | Both are stored, committed and acknowledged before any later claim. The sequencer is killed with the catalog, and 1 is lost | Dense offsets demand going on at 1's first offset, and no reuse forbids that |
| The newest segment is lost | Every broker that saw it is killed with the catalog, and the segment is lost or hidden | All die a moment before its PUT | The same. `--skip-offsets` lets the operator, who may know, choose |
| Images are lost or hidden | A change is confirmed, and every copy of it is lost or hidden with the catalog | The catalog is lost just before the change | The change is in no byte that can be read. A living broker tells that there was one, and a damaged copy does too |
| A put-back loses a last segment | Two segments are committed, all nodes stop, the catalog is put back to before them, and the first is lost | All nodes are killed while the first is on its way | The second is an ordinary crash, which must need no operator and leave no hole |

In the first row the second claim would prove the first one's commit if it had been made after it. So only claims that were under way together are in doubt.
In the last row a damaged segment, unlike a missing one, could be made a reason to refuse the catalog. That would stop a sound cluster for damage to an object that nothing names, so the rule for both stays.
The proof of that row holds only where all nodes stopped. A broker that lives through the put-back knows better, and could hold its notes against the catalog before it sequences again. That was not built, and another broker could still be first.

Apache Kafka was not run for any of these. [An independent check](limits-that-no-server-can-fix.md) made limits of the first three rows.

## Only argued

A sequencer that was cut off while another node rolled forward gives a proof that is out of date. It misleads only if a segment of that roll-forward is lost with the catalog, before any image or claim of the new era, and every broker that knew of the new era dies too.
