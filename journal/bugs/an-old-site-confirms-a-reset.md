# An old site confirmed a reset, and told of old offsets (narrowed)

**Who found it.** Independent testing of [the earlier fix](an-old-site-answers-after-a-restore.md), twice in two.

**How it showed.** 45 s after a restore elsewhere, a broker without the store confirmed a reset to offset 2, while the cluster kept 9. It also gave the group's old offset, the old log start, and old topics and schemas.

**Cause.** Only ends and uploads needed the lease, and a commit that changes nothing uploads nothing.

**Fix.** A commit from outside a group, OffsetFetch and the log start need the lease too.

**Test.** `TestAnOldSiteConfirmsNoResetAndTellsNoOffset`.

**Cost.** After 5 s without the store these are errors that clients retry, so no consumer starts. librdkafka, kafka-python and KafkaJS, started in an outage of a minute, all read on after it; KafkaJS restarted its consumer by itself. On a broker that writes nothing, one such answer in 5 s takes a GET longer.

## Topics that it called unknown

**Fix.** Metadata needs the lease before it calls a topic unknown, and says `LEADER_NOT_AVAILABLE` without it, as it does without the catalog. Known topics are described as before.
`TestAnOldSiteCallsNoTopicUnknown` fails without that.

**Cost.** On a broker that writes nothing, one such answer in 5 s takes a GET longer. While the store is away, a request that names an unknown topic waits up to 5 s.

**What remains.** The list of all topics (`TestAnOldSiteGivesNoListOfAllTopics`), other requests that name a topic, the high watermark of a fetch, and the registry.
They could be put under the lease as well. That was not built: an old site sees just what any broker sees in an outage of the store, so every outage would take all clients' routes and schemas.
