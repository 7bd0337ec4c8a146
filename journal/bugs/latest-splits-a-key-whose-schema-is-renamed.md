# `latest` kept old and deleted rows after a key's schema was renamed or altered

**Found by** independent testing of the fix that [told the types of keys apart](a-new-key-schema-doubles-the-rows-of-latest.md), and with real Debezium.

**How it showed.** A key had two rows, and a deleted one stayed: after a new `title`, a renamed Avro record with an alias, another schema language, or an `ALTER` of the key's column.
After such an `ALTER` the key also moves to another partition, where an earlier change could be committed last and win.

**Cause.** Two keys were either the same or different. But the events often cannot tell: a new title looks like a second type, and a renamed column like another primary key.

**Fix.** One rule, in `eventkey`, with three outcomes.

| Outcome | When |
|---|---|
| The same | Equal values, members and classes of members, in types of one name or joined by aliases. The language, the schema's id and the width of integers do not count |
| Apart | Other values. Other names that a reader would refuse, or that Kafka Connect took from tables |
| Unknown | One type whose keys have other members or classes. Or a name that readers ignore differs: a title, or an Avro namespace |

The topic's key and its floor list each kind of key, with its last commit time. Loads fail while a current row is no later than an event of a kind that may hide it, and the error names both. Deleting those rows and producing them again ends that.
Plain JSON keys have kinds if their values are Debezium's.

Where one of Debezium's keys is in two partitions within five minutes, its events there are read again and ordered as truncations are. One that was committed after its successor is listed in the floor, and counts as never sent.

Every compacted topic now has a floor, since the layout does not show the schemas that only keys carry.

**Not chosen.** Taking all versions of a subject for one type, which loses the live rows of a topic with several tables. Failing only if two values resemble each other: a decimal's bytes resemble no integer, and a key that gains a member resembles many.
Ordering all events by their envelopes, at 25 µs each.

**Cost.** A topic fails that has several JSON titles with a common member in one subject, unless Connect wrote them. A topic that has ever had such kinds reads each new extract once more.
A captured topic of several partitions remembers tombstones for six minutes. Compaction of one partition waits for a clearance. Each refresh syncs the registry. `latest` is written once more after the upgrade.

**What independent testing of this fix found.** All are fixed, with cases in the same tests.

- Changes that kept a member's class or shared no member went unseen: a Protobuf symbol or `optional`, a unit of time in a JSON Schema, a decimal as a number, or a new name together with a new type.
- Keys that go by their bytes though they name a schema, as under `RecordNameStrategy`, had no kind. They have one now, so a second version of their type fails loads. It could be right, but a hash must not depend on a registry that may lag or forget.
- An overtaken event stayed away after its successor was erased. The floor now lists both.
- A tombstone whose delete had been compacted away had no place in the order. It now goes by its timestamp.
- After the upgrade, an overtaken row stayed, so a captured topic whose keys have moved is rebuilt. And two tables' Avro keys were in doubt for good, since their kinds were noted before the layout knew that Connect had named them.
- A plain JSON key with a nullable column failed loads for good, since a null member counted as a missing one. A plain kind now lists its columns among its traits, and two that differ only in which are null are apart.
  A further column still fails loads, now even if it is null, since the key's bytes have changed. A converter that begins to write a default in place of null goes unseen.
- Binary keys, such as a long and a time, failed loads for good if a few happened to fit two versions of another topic's values. A schema that only other topics' `-value` subjects have had now gives no kind.
  The topic's own still does, since a key's serializer that is set up as a value's registers there. Each change of the registry costs one more pass over its versions.

**Left.** [A change that is over five minutes late](../../docs/reference/known-issues/wrong-latest-takes-a-very-late-change-for-the-last.md) still wins. Its timestamp could say how far back to look, but a mirrored topic's are all old, and each batch would read the history. Stored tombstones would end it.
An overtaken event stays away if its successor is lost from the bucket. A key of exactly eight bytes that names a schema of another subject is taken for a long.
That [keeps deleted rows](../../docs/reference/known-issues/wrong-latest-misses-two-changes-of-keys.md), and so does naming a plain kind after the first table that has its members.

[Some loads fail needlessly](../../docs/reference/known-issues/stops-latest-doubts-keys-that-have-not-changed.md). Two versions in a record's own subject cannot be called apart even if they encode alike: their keys go by bytes that include the id, so a key sent under both would have two rows.
A JSON Schema's kind needs its declared members, which the layout does not store. Binary keys can still fit the topic's own values, or any subject that is not of values.

**Tests.** `latest/identity_test.go`, and `TestARebuildRevivesNoKeyOfOnePartitionThatAloneCarriesItsSchema`.
