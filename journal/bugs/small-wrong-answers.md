# Nine small answers were not Kafka's

**How it showed.** Apache Kafka's own tests, run against Tarn. **Cause.** Each was a case that no comparison had covered.

| Request | Now |
|---|---|
| OffsetCommit below version 9 by a KIP-848 member | `UNSUPPORTED_VERSION` |
| OffsetCommit version 9, with a generation, to an unknown group | `GROUP_ID_NOT_FOUND` |
| OffsetDelete or ConsumerGroupDescribe with an empty group id | `INVALID_GROUP_ID` |
| A member's host | `/127.0.0.1` |
| DescribeConfigs for an illegal topic name | `INVALID_TOPIC_EXCEPTION` |
| A setting that is altered twice in one request, or without a value | `INVALID_REQUEST` |
| ListOffsets for the largest timestamp, below version 7 | `UNSUPPORTED_VERSION` |
| Create `__cluster_metadata` | `INVALID_REQUEST` |

**The cluster's id** was 16 hex digits. An id of 22 letters was tried, and clusters did not start: the bucket's marks hold 16. A cluster that is founded at format level 3 now stores 16 letters
that begin with `K`, and shows clients a UUID that is derived from them (`TestClusterIDIsAUUIDAsKafkasIs`). Older clusters keep what they have shown, since clients compare it, across a rolling upgrade too
(`TestTheIDThatClientsSeeOutlastsAnUpgradeAndARestore`). For those it stays a known bug: `TestTheIDOfAClusterThatWasFoundedAtLevelTwoIsAUUID`.
No answer serves both: a UUID takes 22 letters, so it cannot equal the 16 that clients have seen, and a request does not say whether its sender will compare the id or parse it.
To parse it fails with an error, while a new id would silently make the cluster another one to whatever has stored the old.

**Tests.** `TestAnswersAreKafkas` and `TestGroupAnswersAreKafkas` ask each of Kafka 4.4.0 and of Tarn. **Cost.** None.
