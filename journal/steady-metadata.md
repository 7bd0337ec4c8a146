# After a stall of the catalog, Metadata keeps the brokers from before it

**Status:** stands.

**The bug that led to it.** A stall of the catalog sent clients to and fro, and reordered those without idempotence.

**Found by** independent testing of the core. [The first fix](bugs/disagreeing-brokers-reorder-a-producer.md) refused the overtaken batches, and had to spare clients in zones.

**Cause.** A stall ends all leases. Brokers list themselves again one by one, and each showed clients every table on the way. The first broker back was named for all lanes of all zones.

| Option | Verdict |
|---|---|
| Refuse in zones too | Tried before: default Sarama producers failed about 1,000 events at each pause |
| Offers name their clients' zone, so that only that zone's writes contest | Not built. It changes the links between brokers, a new sequencer would not know, and clients would still be moved and refused for nothing |
| Keep absent brokers in the routing itself | Not built. One that is late would believe that it still has its lanes, and guard none |
| **Only Metadata keeps them** (`route/steady.go`) | Chosen |

**Fix.** If no announcement outlasts a run of departures, Metadata names the brokers from before it until all are back, or for 3 s. Just after any departure it waits 150 ms, to see whether the others follow.

**Cost.** That wait, also after a kill. A broker that dies during a stall is named for 3 s more.

**Still open.** A broker that starts during the stall knows no earlier table. And if some lease survives, the others' returns are still shown one by one. Both are from reading.

**Tests.** `TestAStallOfTheCatalogSendsNoClientElsewhere`, and three beside it. The script that found it, given four brokers in two zones, saw five reorderings by the fourth pause before the fix, and none in sixteen pauses and 42,431 events after.
In two of those pauses, on crowded cores, leaders still changed for a moment.
