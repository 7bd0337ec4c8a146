# Each compactor has adjacent bands, by a stored plan

**Status:** stands.

## The problem

At the peak on separate machines (`1a001b96`), 40 compactors read 3.3 times the log, folded 1.65M rows for 1.5M events, and dropped 9 of 64 proposals a second as stale.
[Rendezvous hashing](assigning-bands.md) scattered each compactor's bands, so each band took its own GET of every segment.

**The 3.3 was a wrong lead.** We took it for reads that could be saved. By the same run's counts it is the log 1.1 times, the folds read back (0.6), the merges' inputs (about 0.9) and the merges read back (0.75).
Adjacent bands save requests, and no bytes: with them compactors still read 1,044 MB/s. Only a merge that reads less, or a weaker guard, would change that.

**Rows were folded twice because bands moved in mid-round.** Each new weight and each verdict moved some. The old owner finished its round, and the new one began the same round at once.
The loser's file was stale, and so was a merge that both had made. Stale folds and merges shared one label, so we cannot say how the 9 divided. They now have two.

## Options

| Option | Why not, or what it gave |
|---|---|
| Cut the bands into equal runs, from the list of members alone | No writes, but each compactor that comes or goes shifts every cut. Argued |
| One round for all of a compactor's bands | Shares the catalog's reads too. But a round lasts as long as its slowest band, and batches are cut by time, so 16 bands would make 11 times the files. Argued |
| **A stored plan. Bands keep their own rounds, and neighbours begin together and join their GETs** | Chosen |

The plan is one key. Bands that it leaves without a working owner are dealt by a pure function, so a death needs no write, and a full catalog stops no takeover. The same function,
given no plan, makes the whole deal. A new deal is stored once it has been 1.45 times better for 2 s, or 1.15 times for 20 s. It can move half of the bands, which rendezvous hashing never did.

That is cheap because **a band changes hands between rounds.** Each compactor reports which bands it is folding, and the next owner waits for that to end, 3 s at most. A merge ends when its band has moved.
In `TestNoRowIsFoldedTwiceWhileBandsAreDealtAgain` a cluster grows from one compactor to six under load, and rows equal events exactly. Without the wait, 1.8% were folded twice and the table lagged by 10.25 s.

A GET waits 100 ms for its neighbours. That is the price in lag. With two bands each, 169 parts of segments took 328 GETs without it, and within 5% of 169 with it. A group has no more bands than the process has cores, and at least two.

## At the peak

One run on separate machines with the first version of this (`528a9f85`), against `1a001b96` on others. Writers had become cells in between, which also changes the number of segments.

| | Before | After |
|---|---|---|
| Rows folded for each event | 1.10 | 1.03 |
| Stale proposals | 14% | 1.7% |
| Compactors' GETs a second | about 2,300 (6,059 less the brokers' 3,710) | 2,230 |
| Compactors' cores | 20.7 | 20.1 |

What was left of the first two came from [needless takeovers](overdue-folds.md#what-the-peak-showed). Those also scattered the bands: a compactor that still had its two neighbours made 30 to 49 GETs a second, of which
about 30 are segments, and one with two bands apart up to 102. With 63 bands on 40 compactors, sharing can save at most two fifths of the segments' GETs.

**So this gains little CPU.** In that run's profiles, encoding folds is 60% of a compactor and merging 17%. A round's fixed work (reading entries, layouts, proposing) is 0.7%, and all reads of the catalog 0.6%.

## Reads of the catalog

They matter to the catalog, with thousands of tables. Counted in virtual time, with 6 compactors, 31 tables and a minute: of 4,340 reads, 899 were commits reading their table, for about 380 commits.
The poll saw a proposal that was being committed, and the table was read again for nothing. Now it is not, reads that come together share a request (`catalog.Share`), and a band without idle tables skips the look at its newest entry.
Together that leaves 3,353 reads, with those of tables by commits and rounds down from 1,103 to about 360. They were not measured one by one. With thirty tables a file still costs over four reads in all, so that known issue stays.

## Tests that changed

| Promise | Was | Is |
|---|---|---|
| Even loads, with the same bounds | `TestNoCompactorGetsMuchMoreThanItsShare` | `TestEachCompactorGetsAdjacentBandsAndNoMuchMoreThanItsShare`, up to 130 compactors |
| Few bands move when one leaves | `TestFewBandsMoveWhenACompactorLeaves` | `TestNoOtherBandMovesWhenACompactorLeaves`. A later deal may move many, which the test of rows above covers |
| A moved band's round ends, and no other begins | Two tests moved the band by adding a member | They store a plan |
