# On a slow catalog, a sequencer without the catalog kept its bands

**Found by** independent testing of [the rule of progress](quiet-band-waits-for-a-broker-without-the-catalog.md). With the catalog at 0.3 s, a producer that paused between its tries wrote nothing until the cut ended.

**Cause.** Slow looks made the holder's notice 20 s, a batch times out after 8, and a second without an Insist was taken for the end of the wait.

**Fix.** An Insist says which wait it is of. The notice stands still between two tries, and starts again only for another wait. It is also at most sixteen times the slowest look: 5 s here.
Letting it run between tries would depose a holder that has recovered meanwhile.

**Cost.** A sequencer gets less time where the catalog takes 0.25 to 1.25 s. Two hundred overloaded brokers still take no band from each other.

**Test.** `TestASequencerWithoutTheCatalogIsReplacedThoughTheCatalogIsSlow`.
