# Getting a turn in a band that never stands still

**Status:** stands.

**The problem.** With brokers cut two against two, and all still reaching the catalog and the store, one pair wrote nothing to a band. A check of the promises found it, on work that was later set aside.

**The cause.** An opener is made from the band's newest entry, and must take the next position. A sequencer that commits more often than another broker can read and answer wins every race.

**The fix** is [that work's](set-aside/knocking.md), which has the other options: the loser announces a key, and the sequencer leaves a gap of up to a second.
Here it has no clock of its own. A broker knocks only for [a writer that insists](bugs/quiet-band-waits-for-a-broker-without-the-catalog.md), after three lost races, and once in 3 s.

**What it costs.** One more watch for each broker, and a read of an empty range every 5 s. The holder's writers wait out the gap.

**Test.** `TestBrokersThatAreCutTwoAgainstTwoAllGetOn`. The longest wait, in simulated time, is 2.3 to 3.2 s in 60 runs. With the rule of progress and no knock it was 14 to 17 s in three.
