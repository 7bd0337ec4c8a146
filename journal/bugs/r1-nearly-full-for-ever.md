# R1. A catalog that was nearly full could stay so for ever

**How it showed.** `TestDeletingGoesOnInAFullCatalog` failed once: "the broker takes 28389376 bytes to be in use". Behind it were one fault of the test and two of Tarn.

**The test.** That figure is just *below* 85% of the quota, and the test was waiting for it to be above. It had stopped filling at the first refusal. But the bytes
in use include pages that are about to be free, so they had passed the line and fallen back. The test now writes junk that is over 85% by itself. Its quota, its waits and what it asserts are unchanged.

**The figure did not fall.** etcd counts the pages that a compaction frees only some commits later. Nodes that held back their writes because of the figure made
no such commit, so a quiet cluster went on refusing with everything deleted. The same held for the refusals at 60%.
Now a node that sees over half the quota in use, and no new revision since its last look, asks for a lease of two seconds (`router.promptRecount`). That is two commits,
it changes no key and no revision, and it works on any etcd. Test: `TestANearlyFullCatalogTakesWritesAgainThoughNobodyWrites`, which never ends without the lease.

**Folding was refused too.** A catalog that is full of lanes' entries and spills is freed by folding them, and a fold begins with a proposal, which deletes nothing.
Compactors now write on to 88% (`EtcdConfig.Upkeep`). It was 90% at first, but a client stops only once it is past its line, and past 90% a member at its quota no longer makes room by itself. Test: `TestUpkeepGoesOnAfterOtherWritesHaveStopped`. This was found by reading; no catalog was filled with entries to show it.

**Cost.** In a cluster that is both quiet and over half full, each node makes a lease every few seconds.
