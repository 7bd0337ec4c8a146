# A paused restore replaced an accepted one, and lost its tail

Suspected by a developer who read the code, and confirmed by a test.

**How it showed.** A restore waited, and was done again with `--from` or `--upgrade`. The second was paused just before it marked the bucket, and the first was accepted meanwhile.
When the second went on, it stopped the cluster and overwrote its catalog. Events that no image had, as at format level 1, were then only in the salvage topic.

**Cause.** A catalog that waits has nothing to add, so the second restore had taken no backup of it. It did not look again.

**Fix.** It examines such a catalog again once the nodes have stopped, and backs it up if it was accepted. A restore that is killed there and run again always did that.

**Test.** `TestARestoreThatIsPausedWhileTheOneBeforeIsAcceptedLosesNothing` fails without it.

**Cost.** One more reading of the images when a waiting restore is done again. The cluster is still stopped until the second restore is accepted: a write to the bucket cannot be made to depend on the catalog.
`TestARestoreThatIsPausedWhileTheOneBeforeIsAcceptedStopsNoCluster` shows that, and is expected to fail.
The second restore could withdraw the first one's token in the catalog before it marks the bucket. But the cluster would then be read-only from that moment until the same acceptance, which is longer.
