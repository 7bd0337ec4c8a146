# Three kinds of request allocated before they claimed

**Who found it.** Independent testing of the guards. Each broke promise 47.

| How it showed | Cause | Fix |
|---|---|---|
| 1,900 clients asked for all of 7,000 topics: 1.2 GiB of 1 | Each built its own list of the topics, and in a secured cluster noted a right for each. Then it waited for its reply's memory | It shares the registry's list, and keeps a bit for each topic. Rights are noted as the reply is encoded |
| 3,600 searches by time on a slow store: 2.7 GiB of 2.5 | A goroutine for each partition, bounded only within its request, and charged 256 bytes | The broker has one pool of searchers, sized by its memory. A request works by itself too, so none waits for another's. Earliest offsets take one search for a topic |
| 24 scan plans with `in` lists of 4 MiB: over 5 GB | A filter was decoded to fifty times its size before its plan had a slot | It stays text until then. Its objects and values are counted, and a large one waits for that much of a sixteenth of the broker's memory |

**Not chosen.** Claiming for Metadata before the topics are read would hold the budget through each wait for the catalog, so a stall would make the crowd take turns at timing out.
Planning a huge filter as "true" would be wrong where it names the commit time, which engines do not apply again.

**Cost.** A filter that can never fit is refused with 400: from about 250,000 literals in objects at the default, or a fifth of that at 512 MiB. A search that finds the pool empty goes through its partitions one by one, until searchers are free.

**Tests.** `TestACrowdThatAsksForAllTopicsKeepsABrokerWithinItsMemory`, `TestACrowdOfSearchesByTimeKeepsABrokerWithinItsMemory`, `TestLargePlanFiltersKeepABrokerWithinItsMemory` and `TestAFilterTakesNoMoreMemoryThanItClaims`.
