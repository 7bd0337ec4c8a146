# `tarn compare` says when a move from Kafka is complete

**Status:** stands.

**The bug that led to it.** The guide to moving said to switch while events were missing.

**Who found it.** Independent testing of clients and connectors, by following the guide from a real Kafka.

**How it showed.** One event of 2 MB, which its producer had compressed to fit Kafka's limit, ended MirrorMaker's only task. So did the names `order-events` and `order_events`. Every topic stopped, and the guide's test passed:
Kafka had 401 events, and Tarn 200. [New topics](bugs/migration-guide-misses-new-topics.md) and [empty partitions](bugs/migration-guide-lets-a-group-skip.md) got past it too.

**Cause.** The test was that Tarn's topics had stopped growing, and no group lagged there. It never looked at Kafka, and from Tarn a dead mirror looks just like a finished one. The guide also sent events uncompressed.

**Fix.** `tarn compare` starts from what the old cluster has. A partition is done if Kafka has no committed event after MirrorMaker's stored offset, and both sides end with the same event.
A group is done if it has an offset on Tarn wherever it has one on Kafka, and no more left to read. No topic may keep less on Tarn than on Kafka. The guide now compresses.

**What the comparison found on its first run.** The test's Kafka keeps events for ever by a setting of the broker. MirrorMaker does not copy that, so the topics had seven days on Tarn, and no test had noticed.
Copying all defaults failed: Kafka 4.4 has a setting that Tarn does not know, so MirrorMaker could create no topic, and each was made on first use, with seven days again. The guide now names the settings to copy.
Even so, MirrorMaker did not copy the one from the broker's file. So the comparison stops the switch until the reader has set it.

**What the first comparison got wrong.** Independent testing of the fix made it say "complete" in three ways.

- A group was rewound on Kafka during the copy. MirrorMaker never lowers an offset, so it would have skipped 130 events. Where a group has fewer offsets left on Tarn, its events on Kafka are now counted.
- Tarn's copy had expired, or was deleted and made again, and only the end was compared. Now Tarn must reach back as far as Kafka's oldest unexpired event.
- The login had no right on groups, and Kafka listed none, with no error. The comparison now asks for Describe on the cluster.

**Options that were only argued.**

| Option | Why not |
|---|---|
| Compare counts from `kafka-get-offsets.sh` | Compaction, transactions and expiry make them differ when all is well, and repeats after an interruption can make up for a loss |
| Compare only the last events | MirrorMaker sends on after an event that was refused, until it notices |
| Read both clusters whole | It takes as long as the copy, with the producers stopped |
| Accept both names | One of them would mean the other topic's table in SQL |

**Cost.** One more command, with five small fetches for each partition, and a count of its events where offsets and timestamps cannot tell. It cannot log in to the old cluster with Kerberos, OAuth or a client certificate. It cannot know of topics that its login may not see.

**Test.** `TestTheGuideSaysToSwitchOnlyOnceEverythingIsOnTarn`, in `test/estate`, takes its settings and its command from the guide.
