# After 4 s a load of `live` begins beside the last

**Status:** stands.

**The bug that led to it.** A load of `live` spent its time waiting for another's.

**Found by** CI, once: on moto, `TestLiveShowsEveryAcknowledgedEventWithOrWithoutCompactors` got 503, "the tail is not folded yet", while compactors caught up.

**How it showed.** On cores so busy that the test took twice as long as in CI, two runs of five failed. The test's twelve readers saturate moto, so a request takes 1 to 6 s, and a load is four or five in a row.
In the traced failure no load was near 25 s. The caller came just after one had begun, waited 15.4 s for it, and was cut off 9.6 s into its own.

**The causes.**

1. A caller cannot share a load that began before it came, and one table's loads ran one at a time. So a load had to take under half of the 25 s that are promised.
2. A part went to a second broker after a fixed second. On a slow store that is nearly every part, so `live` more than doubled its folds just when the store had no room.

**The fix.** After 4 s the next load begins beside the last. It takes over the finished pieces, waits for the parts that are running, and folds only the rest. If the earlier load is given up, it folds those parts itself.
Each load has its own list of pieces, and checks it against its own moment as before. And a part is overdue only at twice what the last few took, up to 8 s.

Six clusters at once on four busy cores, two for each row. A run took 226 to 314 s, where CI takes 128. The parts are those that the brokers had counted at the end.

| | Longest answer | 90% within | Parts handed out |
|---|---|---|---|
| Before | 22.0 s; 503 | 11.7 s; 12.0 s | 430; 236 until it failed |
| Loads overlap | 20.2 s; 24.8 s | 10.4 s; 11.7 s | 481; 463 |
| And patience follows the store | 19.3 s; 24.4 s | 10.2 s; 9.9 s | 202; 190 |

**A third cause.** Three more runs shared those cores with two other suites, and all failed. Every request took 4 to 9 s, and in one run the test's own reader timed out.
One load had spent 11 s on the spill in which its tail begins, which each load read again before it could do anything. A broker now remembers the last 32 of those reads, in at most 8 MiB.
That was not measured by itself. With all three fixes, three runs at CI's pace (122 to 136 s) passed, and their longest answers took 8.8 to 9.8 s.

**What is left.** A load still makes three requests in a row at the least. A store that takes 8 s for each gives a 503, as promised, and the test then fails.

**A wrong guess.** That compactors overtook the load again and again. The traced load made one attempt.

**The cost.** While loads take over 4 s, a broker has up to seven of one table at once, each with its three small uploads. They share their pieces.
Just after a slow spell, a paused helper holds up a part for as long as 8 s, where it was one.

**Shown by** `TestACallerDoesNotSpendItsTimeOnAnothersLoad` and `TestPartsAreNotFoldedTwiceWhileEveryBrokerIsSlow`, and by `TestTheSpillInWhichATailBeginsIsReadAgainOnlyIfItWasDamaged`. `TestLoadsThatOverlapAreExactWhileTheTableOvertakesThem` checks the answers. The test that failed is unchanged.
