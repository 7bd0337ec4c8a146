# W5: idle producers that returned together were refused for ever

**How it showed.** 3,000 producers came back in one flush. All were refused at each try, and so was their lane's other topic.

**Cause.** An entry repeats each one's state. It outgrew a transaction, and nothing changed between tries.

**Fix.** `2c366c1` had it: `Sequence` takes 256 KiB of returning states in one commit, and tells the rest to try again. Played again, all got in, and the other topic lost nothing.

**Test.** `TestACrowdOfIdleProducersReturnsInSeveralCommits`. **Cost.** A crowd needs a few retries.
