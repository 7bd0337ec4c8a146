# The report of a failed run lacked the failure's own words

**Found by** an independent review of why CI had refused two submissions.

**How it showed.** A reader who got only an excerpt from the first `--- FAIL`, or the last 2,000 characters, could not tell which warning had failed a test.

**The cause.** Go prints a test's messages before its verdict, and nine nodes' logs stood between them. The summary had no bound, and kept only the last message of each line of source, which is often a consequence.

**The fix.** A failed job's verdicts and messages come first, and its log after them. The summary keeps each line's first message too, and the last five failures share 1,800 bytes. Any others stand whole before those.

The same review found that a test got twice its *mean* CPU though its load comes in bursts, and that nothing could repeat tests without passing them. The suite now measures each job's busiest five seconds, and has `-survey`.

**The cost.** A scan of `/proc` for each running job, every five seconds. Peaks are recorded for the tests of `ops`, `upkeep`, `promises` and `upgrade`. The healthy cluster's test had filled 7.6 of its 8 CPUs, and now gets 10.

**Shown by** `TestEachFailuresCauseFollowsItsVerdictAndIsAtTheEnd` and `TestASurveyCountsEveryFailureAndPassesNothing`.
