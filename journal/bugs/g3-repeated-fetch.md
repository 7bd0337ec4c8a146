# G3: one small Fetch exhausted a broker's memory

**How it showed.** A Fetch of 320 kB named one partition 20,000 times, and took the broker to 3,840 MiB of its 2,560.

**Cause.** Without a session, repeats were kept. Each collected batches up to its own limit, and the reply's applied only afterwards.

**Fix.** Repeats are dropped. Once a fetch has collected four times its reply, each further partition takes only one batch.

**Tests.** `TestPartitionThatAFetchNamesTwiceIsAnsweredOnce`, `TestAFetchCollectsLittleMoreThanItsReply`. **Cost.** One map for each Fetch without a session.
