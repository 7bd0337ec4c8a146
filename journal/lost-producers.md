# A lane that has lost its producers' state refuses them, and takes new ones

**Status:** stands.

**Problem.** A lane whose checkpoint object is lost takes no writes. The object has only sequence numbers, and entries do not repeat those, so it can seldom be derived.
The likeliest time to notice is after a broker's crash, which is just when producers hold batches that were stored but not acknowledged.

All were argued. Only the last was built.

| Option | Against it |
|---|---|
| Forget the producers, as Kafka does | Clients answer `UNKNOWN_PRODUCER_ID` by sending the batch again in a new epoch. It is stored twice, and the application is not told |
| Take a forgotten producer's next batch on trust | The same, and a gap in its sequence goes unnoticed too |
| Fail its batch for good, and let a new epoch in | The first batch of an epoch may be a retry as well. Telling them apart means writing state at each refusal |
| Keep the lane shut until the loss is accepted | It stops new producers, for whom nothing is in doubt |
| Write each checkpoint twice | A PUT more for ever, and a wrong lifecycle rule takes both |
| **Hold the ids that had been handed out** | Those producers wait for a restart, an operator or 25 hours |

Before it holds anybody, a repair replays the entries that are still in the catalog. A producer that is new or has returned has its whole state in one. Those are a subset of what was
stored, so if they encode to the lost object's length they are all of it. Failing that it asks the brokers, since one that is writing the lane never read the object.

**A stale state is worse than none.** It takes a retry for the next batch. So runs of idle producers that are older than the lost object go with it.
`TestLostProducersAreDerivedOrHeldAndNeverMisjudged` holds every answer against a model of Kafka, and fails if they stay.

A broker that remembers the old state must not write on from it, or nobody else could apply its entries. The repair appends an entry without progress, which makes any broker, of any release, load the lane again.
