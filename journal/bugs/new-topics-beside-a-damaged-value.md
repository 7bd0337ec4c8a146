# Topics and schemas that were created beside a damaged value were lost with the catalog

**How it showed.** In the simulation: a subject's value was damaged before any image had it, and a topic was created and confirmed. A restore lacked that topic.

**Cause.** For want of one value, a restore took all topics, schemas and users from before it. Other changes are not confirmed in that state, but new topics and schemas are,
since one value must not stop every producer that starts. That held even if the damaged value was the new topic's or schema's own.

**Fix.** The restore still goes back, and then carries over what the newest image has besides (`recovery/backup/carry.go`):

- Each topic, with its table and layout, and the lanes' checkpoints. If a topic's newest value is lost too, an earlier one serves, without the newest table. The events of a new topic that has none are salvaged, as before.
- The whole registry, if none of its values is lacking. Otherwise each schema whose references are there, and each subject without the versions whose schemas are lost.
- The groups, whose offset commits went back as far.

And a creation is answered with a timeout if a damaged value is its own: the topic's, the subject's, or that of a schema which the subject needs.

Taking every key from the newest image that has it would be simpler. But a key whose name is damaged looks like a deletion, and a table may have partitions that an older value of its topic lacks. Adding loses nothing that was kept before.

**Tests.** These fail without it: `TestATopicThatIsCreatedBesideADamagedValueIsInTheBucket`, `TestTopicsThatAreCreatedBesideADamagedValueComeBackWithTheirEvents`, `TestANewTopicComesBackAsItWasBeforeItsValueWasDamaged`,
`TestTheEventsOfANewTopicThatIsLostAreSalvagedThoughALaterOneComesBack`, `TestSchemasThatAreRegisteredBesideADamagedValueComeBackUnlessTheyNeedIt`, and `TestANewTopicIsConfirmedBesideAnyDamagedValueButItsOwn`.

Going back also made a hole of entries that had been trimmed while the transcript stood still, since only the newest tables and checkpoints tell of those: `TestEntriesThatWereTrimmedBeforeAnyImageHadThemOutliveADamagedValue`.
For a table that cannot be carried over, see [its own page](a-table-that-goes-back-loses-trimmed-entries.md).

**Cost.** No format changes. Registering under a subject that needs a damaged value now fails even at a broker that has read the value whole. The `tarn restore` of an earlier release carries nothing over,
so below level 3 [producers of the new topics still wait](p70-new-topic-beside-a-damaged-value.md) until the value is mended.
