# Names that fit S3's key ranges

**Status:** replaced by [key-ranges](../key-ranges.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

S3 allows a key range 3,500 writes and 5,500 reads a second. It splits a busy range by leading characters, which users report to take 30 to 60 minutes.
Segments were named `log/g<second>…`, so every request went to the moving end of one range, where no split helps.
The peak makes 1,400 to 2,900 PUTs a second, as many deletions, and 7,100 GETs. No run showed this, since the stand-in store had no such limit. **Nothing here has run on Amazon.**

## The stand-in's budget

A range is a folder. That is a bucket which S3 has had time to split; **a new bucket, which is one range, is not modelled.**
The nodes do not talk about it: each takes a request of its own for one on every node. One hot key would then get a node's share only, so beyond 16 a second its requests count once.
A listing takes 10 µs for each key that was deleted in its way within the hour. That is a guess from one report, of two minutes in a bucket with versioning.

## The names

| Option | Refused, of 2,900 PUTs, 2,900 deletions and 8,700 GETs a second | |
|---|---|---|
| One folder | 32% | |
| A folder for each writer, by its hash | Not built | Two dozen writers fall unevenly on any number of folders |
| A hash before `log/` | Not built | Bucket policies and log buckets go by that prefix |
| **One of 64 folders, by the name's hash** | None, and none of ten times as many | Ten times the peak uses a quarter of each range |

Checkpoints stay in one folder: ten times the peak makes under 100 PUTs a second there. Each table has folders of its own already.

**The cost** is in listings. Sixty-five every 15 s would be $56 a month for the smallest cluster. So one listing is tried first, and is enough up to 4,000 segments.
A busy sweep begins each listing where the last pass had to keep something, and lists from the start only every ten minutes.
That one, and a restore, still walk past all deletions, so versioning remains a bad idea.

One test took the first listed segment for the oldest, and began to fail a third of its runs.

## SlowDown

Twenty simulated nodes wanted 800 PUTs a second, with twins, of a range that allows 300. Three runs each:

| | Sent a second | Stored | Calls that took over 3 s, of 17,000 |
|---|---|---|---|
| Only the budgets for retries and hedges | 504, 505, 508 | 291, 284, 285 | 234, 242, 234 |
| **Paced at 1.15 times what was accepted, without twins** | 389, 389, 390 | 294, 294, 295 | 0 |

Pacing begins when a tenth of the answers are SlowDown, so the few that S3 sends at any rate change nothing. Halving the rate at each refusal was not built:
a store that refuses a fixed share would drive it to nothing.

## Deletions

A bulk delete counts each key as a write, and S3 can refuse single keys inside a 200. The whole batch was then sent again, eight at a time.
Against a mock with that budget, a pass sent 310,000 keys, deleted under 7,000, and failed. It got 8% of the other writes refused.

Now only refused keys are sent again, and a node has one pace. It rises by a tenth in each second of deleting, falls half as fast in between, and halves at a refusal.
So it settles at three times the need, with no setting. In simulated time 60,000 deletions took 61,800 keys, and got one of 27,700 other writes refused.

**A wrong guess:** that a reply which confirms some names and leaves others out could be believed for those. A test with such a reply lost a deletion. It must account for every name.
