# Numbered stamps: which images get one, how long they stay, and what they replace

**Status:** stands.

## The problem

[Numbered stamps](chains.md) let a node ask by name whether its catalog has had a future. We hoped that they would replace the marks, their six copies, the stamps and their confirmations.
Going through each of those showed two ways in which a stale listing could still lose data, and that none of them can go.

## An image that has no number

Images of entries had none, since a roll-forward finds their claims in the segments. But the hidden image stays in the bucket, with a revision above those of the history that follows.
A restore takes the anchor with the highest revision. In a test it followed the claims of era 7, while the cluster had been acknowledging in era 43. It also took an opener that the new history never had.
That needs no third accident: once the listing shows the image, the next check may refuse the catalog for it, and ask for that very restore.

| Option | Result |
|---|---|
| Number every image | One rule, and the sweep needs no number of its own. A cluster with a trickle of events made 1.69 dear requests a second, where a test allows 1.5 |
| Pay for that with fewer marks, fewer copies, or rarer images | Each weakens a promise. Deleting old marks in batches saves under half of it, by arithmetic. Not built |
| The era in an image's name, so that a listing can leave it out | A new name for every reader. Not built |
| **Number each image that has more than claims. A restore passes over an anchor whose era had ended by its revision** | Within the 1.5 |

The restore has the era from the keys, whose images all have numbers. An image that it does not pass over has only claims, which the roll-forward has committed at the same positions.

A backup that `tarn backup` stores has a mark and no number, because a tool's bucket may be a copy, and a number there would leave a gap in the real one. Its anchor is passed over in the same way.

## A number that has been deleted

Only the last 512 stayed, which is three minutes of a busy cluster. A catalog from before that found no next number, and passed if the listings were as old.

| Option | Why not |
|---|---|
| Refuse a catalog whose own number is gone | One lost object would stop a cluster |
| Keep all | 250,000 a day in a listing that is made every 10 s |
| A tombstone for each 512 | A new kind of object, and 160,000 a year |
| Keep the binary prefixes of the highest | About 200 GETs for each check |
| **Keep multiples of 256 for 65,536 numbers, and multiples of 32,768 for the epoch. A check also asks for the next but one of each** | |

A check makes 24 GETs at once, where it made 8. Under 800 numbers are kept, and a busy cluster adds seven a day. Only the last was built. A test tries each edge, but the model has no sweep of numbers.

## What they replace

A roll-forward listed the notes three times in a row, for fear of a short listing, and so did a restore. The roll-forward now lists them once and asks for the rest by name. The restore lists them twice, since notes of level 5 have no chain.

| Stays | Why |
|---|---|
| Stamps and confirmations | A number's content is a stamp. The count in the catalog cannot stand in: it is written after the PUT, may fail, and may land late in a catalog that was put back |
| Named marks, every 10 s | They tell of a *bucket* that is behind. Without them a bucket that lacked half a minute passed. A missing number cannot say that, since it looks like one lost object. That is what the six copies are for |
| The first mark of a cluster, an epoch or a level | It says whose the bucket is. A restore has no catalog, so it cannot guess a name. Earlier releases read it too |
| The sweep's light marks | A restore that was given the wrong, empty catalog sees by them that an idle cluster is alive. A number in their place would be the same one PUT, and two more commits |
| Listing the images at a check | A number is stored once. Without the listing, a catalog passed whose next number was lost. A catalog that has yet to be upgraded has no numbers |

We took out the marks of every 10 s, and then the listing of images, and ran the short tests of `recovery/backup`. Both times all passed. Each now has a test there that fails without it.
