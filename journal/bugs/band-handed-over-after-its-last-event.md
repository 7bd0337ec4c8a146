# A band that was handed over just after its last event got no closing checkpoint

**Seen** once in `TestEveryPromiseHoldsWhileEventsExpireAndThenTheBucketIsNearlyEmpty`, whose brokers were short of CPU: 60 objects stayed under `checkpoints/`, where 22 are allowed, and 255 entries in the catalog.
That run did not list them. Of three starved copies, one kept 244 entries and two saved trailers. Its brokers had made five takeovers and four handovers, so one of the two bands had no sequencer. Nothing was lost.

**Cause.** A broker opens a band only when a writer joins it, and a writer joined only with offers to make. A sequencer already stays to tidy a band that has been idle for a second.
It does not within that second, nor when it stalls, drains or is left out, and an overload that ends with the load brings those together.

| Option | Verdict |
|---|---|
| Hand over only while an offer waits | That offer pays for it, and a broker that drains cannot wait |
| A flag in the redirect | Exact, but a change of the protocol between brokers |
| **A writer that has offered in the last 15 s follows a handover at once** | One rule for every reason. It costs an empty entry for a band that is not written again |

A band is still left untidy if all its writers stop first, or its sequencer dies. A model that read the fix found a third way: the join was made once, and not repeated if the successor deferred it, as it does while the catalog is slow.
Now it is repeated every two seconds, until a Welcome comes or the last offer is a minute old. That also covers offers which were still open at the handover, and then timed out.

**Tests:** `TestABandThatIsHandedOverJustAfterItsLastEventIsCheckpointed`, `TestABandIsCheckpointedThoughItsNextSequencerLacksTheCatalogAtTheHandover`. The fault test is unchanged.
