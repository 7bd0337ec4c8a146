# A lost index page failed replays for minutes, while a compactor had it cached

**Found by** independent testing of the operator's tools. A page was deleted and the brokers restarted. No consumer could replay the topic 90 s later, though a restarted compactor mended it in 25 s. It broke promise 9.

**Cause.** The compactor's audit read an index's head and starts past its cache, but left pages to scrubbing, which comes every half hour.

**Fix.** Each audit also reads the next four pages of its table, depth first, and starts again when it has seen them all.

**Rejected.** Reading every page each time would let one large table hold up all others' audits. Having brokers report damage would add a message that 200 of them send at once.

**Cost.** Up to four more GETs for a table, within the audits' old rate, so a round over many tables takes longer. A table with a thousand pages is still left mostly to scrubbing.

**Test.** `TestARunningCompactorRebuildsALostIndexPage`, in simulated time. It replaces the script that showed the bug, which passed on the fix.
