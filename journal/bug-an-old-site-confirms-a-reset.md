# An old site confirmed a reset, and told of old offsets (narrowed)

**Who found it.** Independent testing of [the earlier fix](bug-an-old-site-answers-after-a-restore.md), twice in two.

**How it showed.** 45 s after a restore elsewhere, a broker without the store confirmed a reset to offset 2, while the cluster kept 9. It also gave the group's old offset, the old log start, and old topics and schemas.

**Cause.** Only ends and uploads needed the lease, and a commit that changes nothing uploads nothing.

**Fix.** A commit from outside a group, OffsetFetch and the log start need the lease too.

**Test.** `TestAnOldSiteConfirmsNoResetAndTellsNoOffset`.

**Cost.** After 5 s without the store these are errors that clients retry, so no consumer starts. librdkafka, kafka-python and KafkaJS, started in an outage of a minute, all read on after it; KafkaJS restarted its consumer by itself. On a broker that writes nothing, one such answer in 5 s takes a GET longer.

**What remains.** Metadata and the registry: `TestAnOldSiteCallsNoTopicUnknown`. They could be put under the lease as well. That was not built: every outage of the store would then take all clients' routes and schemas.
