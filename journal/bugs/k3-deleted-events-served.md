# K3: a broker that was cut off served deleted events

**How it showed.** 30 s after DeleteRecords or DeleteTopics was confirmed, a broker without its catalog still gave a consumer the old event.

**Cause.** Starts were read again behind each fetch, and a failure left the old ones in use for ever. A broker that had been paused, or had just started, waited a second for them and then went on without.

**Fix.** Each table's starts carry the time at which they were last confirmed. Beyond ten seconds a fetch waits for new starts and topics, and otherwise
gets `NOT_LEADER_OR_FOLLOWER`. A topic that is known to be gone is refused too.

**Test.** `TestABrokerThatIsCutOffStopsServingWhatMayHaveBeenDeleted`.

**Cost.** When the catalog is away for over ten seconds, consumers that are behind no longer get the events that their broker has in memory.

**Damage.** At first a root or starts that were damaged counted as confirmed, so as not to stop the tail, and a broker that had never read them served deleted events.
Now a broker reads the starts' spare. Without that, or without the root, it serves none of the topic's events until the damage is mended, and logs why.
Starts that `0abc5be` wrote have no spare. `TestDamageToATableBringsNoDeletedEventBackToTheTail` shows it.
