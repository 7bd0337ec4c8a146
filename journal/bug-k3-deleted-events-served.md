# K3: a broker that was cut off served deleted events

**How it showed.** 30 s after DeleteRecords or DeleteTopics was confirmed, a broker without its catalog still gave a consumer the old event.

**Cause.** Starts were read again behind each fetch, and a failure left the old ones in use for ever. A broker that had been paused, or had just started, waited a second for them and then went on without.

**Fix.** Each table's starts carry the time at which they were last confirmed. Beyond ten seconds a fetch waits for new starts and topics, and otherwise
gets `NOT_LEADER_OR_FOLLOWER`. A topic that is known to be gone is refused too.

**Test.** `TestABrokerThatIsCutOffStopsServingWhatMayHaveBeenDeleted`.

**Cost.** When the catalog is away for over ten seconds, consumers that are behind no longer get the events that their broker has in memory.
If a table's root or starts are damaged, reads of its files fail loudly, but consumers of the tail go on by the last starts that were known.
