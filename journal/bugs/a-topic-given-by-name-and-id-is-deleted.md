# DeleteTopics deleted a topic that it was given twice, by name and by id

**Who found it.** Independent testing of the admin requests, as a lead. Kafka's source and its tests show that it answers once, with `INVALID_REQUEST`, and keeps the topic.

**How it showed.** Tarn deleted the topic, and called it unknown in the second answer.

**Cause.** Repeats were counted before ids were looked up.

**Fix.** In a request with both names and ids, an id is first replaced by its topic's name, if the request has that too and the caller may delete it.

**Cost.** One more read of the catalog, for such requests alone.

**Test.** `TestTopicGivenByNameAndByIDIsNotDeleted`.
