# DeleteRecords emptied a topic that is only compacted

**Who found it.** An independent review of the code, and separately a tester who ran the same requests against Apache Kafka 4.4.

**How it showed.** A topic with `cleanup.policy=compact` had five keys. DeleteRecords up to offset 3 succeeded, and three keys were gone for good. Kafka answers `POLICY_VIOLATION`.
Consoles send that request from a "clear messages" button, and the refusal is what spares Connect's offsets or a Streams changelog. It broke promises 26 and 136.

**Cause.** Nothing on the request's way looked at the policy.

**Fix.** `expire.Queue` refuses a topic that has `compact` without `delete`. An empty policy allows the deletion, as on Kafka 4.4.
The check is a condition of the commit, the same one by which retention notices changed settings. A check in the handler would have missed a policy that changes while the new starts are uploaded.

**The same mistake elsewhere.** We compared each request that destroys something with the refusals in Kafka's source.

| Request | Kafka refuses | Tarn before | Now |
|---|---|---|---|
| DeleteTopics | An entry with both a name and an id | Deleted by name, **even if the id was another topic's** | Refused |
| DeleteTopics | An entry with neither; a repeated name or id | "Unknown id"; deleted, and then "unknown" | Refused |
| DeleteGroups, OffsetDelete, CreatePartitions | A group with members; a subscribed topic; a repeat, or fewer partitions | The same | |

Two differences stay, in which Tarn does exactly what each entry asks, and Kafka refuses. A topic that is named once by name and once by id is deleted. Settings of a topic that is named twice are changed in order.

**Cost.** One more comparison in the commit. A change of the topic's settings during the upload makes it start again.

**Tests.** `TestDeleteRecordsSparesATopicThatIsOnlyCompacted`, `TestDeleteRecordsSparesATopicThatBecomesCompactedMeanwhile` and `TestDeleteTopicsRefusesWhatIsAmbiguous`.
