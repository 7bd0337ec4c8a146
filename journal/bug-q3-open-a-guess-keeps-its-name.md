# Open: a Protobuf message that is never produced can keep a column's name

**How it shows.** A file has `Batch { string id; repeated Order orders }`, and only `Order`s are produced. A later version gives `Order` an `int64 id`. Its values are in `id_long`,
and `id` is null, with no error. The same happens if both fields were there from the start, and the table got the schema at format level 1. No value is lost or hidden.

**Cause.** `Batch` got its columns at once, when no other message wanted the name, or when a value could not yet add a plan. A layout only grows.

**What was tried.** From level 2, messages that clash within one version all wait for a value ([Q3](bug-q3-protobuf-messages.md)). That cannot foresee a later version.

**Why the rest stays.** Only giving no message of such a file any columns before its first value would prevent it. Then a query that names a field of a rare event type would fail until one came,
in every topic with several types, and that works today. Taking the name back would change a column's type under running queries, and needs proof that no file has a value in it.

**Test.** `TestAMessageThatIsNeverProducedTakesNoColumn` in `internal/state/schema`, expected to fail.
