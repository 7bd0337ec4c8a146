# How often to fold, and when to commit

**Status:** partly. The rounds stand. [early-commits](early-commits.md) and [resting-tables](resting-tables.md) changed when some tables are folded and committed.

## The problem

A table may commit once in 3 s, and should lag by less than 10 s. Lag is the wait for a round, the round, the wait for a commit, and the
commit. All figures are from `tarn load` on the `standard` store, on a machine that was busy with other work (load 30 to 110 on 32 cores).

## A round every 3 s

This was the first design, and the obvious one. But from one commit to the next takes 3 s plus the commit, about 3.35 s, so files
arrived slightly faster than commits. The wait for the commit grew each round until two files shared one. For small tables, which
should have lagged by 4 s, 82% of commits had a lag between 4 and 7 s and 10% between 7 and 8 s (740 commits, scale 0.05).

## The choice: 2.5 s or 5 s

A table in one band is folded every 5 s, or every 7.5 s if there are over 512 topics. Five seconds is longer than a commit's cycle, so its file never waits, and it makes 40% fewer files and
commits. A table in several bands always has a file waiting, whatever the period, so it gets the shorter one. With 20,000 partitions at
scale 0.05, 66% of 574 commits then had a lag between 5 and 6 s, three were over 7 s, and the worst that a client saw was 7.2 s.

## Two things that took the commit's turn

- **Merges.** With a grace period of 10 s, 257 of 709 commits had no new events in them. Each made the next file wait, and small tables
  went to 8–10 s. A merge or an expiry now waits for the next append, unless there has been none for 10 s.
- **The first batch of a round.** A round that made several files told the committer after each, so the first went alone and the rest
  waited 3 s. A test in virtual time showed it at the end of an hour. The committer is now told when the round is over.

## Cutting a large round

Rounds are cut by time, not by lane. Cutting by lane would need a GET for each piece of each segment, would leave one hot lane on one
core, and would give files of changing shape. After a 30 s pause at 150,000 typed events a second, one compactor folded 430,000 to
750,000 a second on about five cores. It was held there by its memory for folding, then 22% of the whole, so folding may now use
merging's share while no merge does.

We did not build a folder that fetches blocks as they are committed. At scale 0.05 a round takes half a second of the lag, and the bands' rounds
are staggered, which evens out memory and requests as well.

## Forty compactors

With 8 brokers, 40 compactors and 20,000 partitions at scale 0.05, all on the one busy machine, compactors had one to three bands each
and together made 37 files and 680 GETs a second. Every commit's lag was under 10 s, and the worst that a client saw was 10.4 s.

## Two thousand tables

In virtual time, with every request to the store taking 50 to 200 ms, the worst lag of 2,000 tables was 8 s, sampled once a second. On
real processes we did not meet the 15 s at first: two runs of `many-tables` gave 25 s and 38 s, on a machine so overloaded (load 70 to 400)
that the stream missed its own promise as well. Each fold of a table then cost four PUTs and roughly 10 to 20 ms of CPU there, of which the
largest parts were the S3 client and encoding the manifest. [small-tables.md](small-tables.md) goes on from there.

With 32 cores of their own, 2,000 tables at scale 0.25 kept every promise for 85 s (2950f91, one run): the lag stayed near 9.4 s, and rose
to 13.6 s as the replay began and to 13.1 s once more. Compactors took 6.0 cores. Six cores are too few for so many tables at any rate: at scale 0.02 the lag was
9 s until they were full, and then 30 s.

## When the cores are full

At scale 0.6 on 32 cores (2950f91) the lag was 6 to 8 s, and in each of three runs jumped to between 10.0 and 11.1 s just after the replay
began. We filled six cores to time the parts of a round: a batch that needs a quarter of a second of CPU took up to 4 s, while its GETs
took under 0.9 s. So the lag's peaks are waits for a core. Two changes followed:

- **Merges take turns** (54e1d4e). Every chain used to start at the same tick, and they gave way only once a round was already late.
- **A commit uploads before its three seconds are up** (ba1849f), and waits only to swap. From one commit to the next was 3 s plus the
  commit, which is 0.25 s when all is well and up to 2 s on full cores.

We have not measured either by itself, nor the two at scale 0.6. A shorter period would take half a second off, but by our count it would bring
new files to the limit of 60 a second.

## Thrifty

`tarn compactor --thrifty` adds one period to each interval: 5 s for a wide table, and 7.5 s for one in a single band. At the peak that should take the folds' files from 34 a second to 19, and
the small tables' commits from 10 to 7. That is computed; only the counts in virtual time are tested.

Two further steps were argued and left. Committing wide tables every 6 s saves about 4 PUTs a second, since there are four such tables, and would bring their lag to 14.5 s. Folding small tables
every 10 s saves about 7, and a takeover would then pass the promised 15 s.
