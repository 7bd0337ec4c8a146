# Getting a turn in a band that never stands still

**Status:** replaced by [knocking](../knocking.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** With brokers cut two against two, and all still reaching the catalog and the store, one pair wrote nothing to a band for 25 s. Its batches were "not written", so no sequencer had ever welcomed it.

**The cause.** An opener is made from the band's newest entry, and must take the next position. That takes three calls to the catalog. A sequencer that is alive, and commits more often than that, wins every race.
Our tests had one producer on each broker and a catalog 3 ms away, so there was always a gap.

`TestBrokersThatAreCutTwoAgainstTwoAllGetOn` has flushes 20 ms apart, and gives one pair about 70 ms for each call. These are the longest waits for an acknowledgement, in simulated time, with a cut of 24 s.

| Option | |
|---|---|
| As it was | The whole cut in nine runs of ten, and 14 s in the other |
| Try again from the failed commit's reply | Only argued. One call in place of three still loses to a band with an entry every few milliseconds |
| One more condition in each commit, which a rival can break | Only argued. Every healthy cluster would pay for it |
| **After 2 s of lost races the broker announces a key, and the sequencer leaves a gap of up to 1 s** | 5 s at the median of 300 runs, and 11 s at worst. With a cut of 39 s, 15 s at worst in 200 |

Whoever has knocked may be slow, so its term is safe for 2 s or until its first claim is committed. That was not measured by itself.

**What it costs.** One idle watch for each broker. During such a partition the other side waits for the gap and for one turn, every three seconds or so.

**Why some waits are still long.** A turn ends at its first commit, so the taker's partner can miss it. Whole turns would mend that, but one cut-off broker would then stop all the others for half of the time.

**A wrong guess:** that slowness alone would show it. With a slow store, a slow catalog or both for all four brokers, no wait passed 5.3 s, since a slow sequencer leaves gaps.
