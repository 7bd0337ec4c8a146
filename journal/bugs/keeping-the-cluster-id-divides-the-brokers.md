# Keeping the cluster's id divided the brokers

**Found by** a review of the code, and then shown on real processes.

**How it showed.** `tarn upgrade --keep-cluster-id` was run on a cluster that had been upgraded already. A broker that restarted afterwards and the others refused each other's links.

**The cause.** A link greets with the id that clients are shown, as it was when the broker started.

**The fix.** A broker accepts both forms of its cluster's id. To greet with the stored id instead would have divided this release from the last during every upgrade.
Each broker still shows clients the id that it started with, until it restarts.

**Test.** `TestABrokerThatKnowsTheClusterByItsOtherIDIsServed`.
