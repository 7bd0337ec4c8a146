# Avro rows missed later renames and defaults when their version had no place in the topic's subject

**Found by** independent testing of clients and engines. Both cases left nulls with no error, and broke promises 93 and 123.

| Case | Cause | Fix |
|---|---|---|
| A record moved to another namespace, its first version was deleted, and a third renamed a field | Only live versions were known to be one record across namespaces | So is any that the subject has had |
| Under `<topic>-<record>`, the second version had the lower id, since another subject had it first | Schemas from other subjects were ordered by id | They exchange their places to follow their subject's order |

**Cost.** One more pass over the subjects when a table gains a schema.

**Tests.** `TestADeletedVersionInAnotherNamespaceFollowsALaterRename` and `TestVersionsOfARecordsSubjectKeepTheirOrderWhateverTheirIDs`.
