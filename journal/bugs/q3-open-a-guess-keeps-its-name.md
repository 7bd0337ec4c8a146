# A Protobuf message that is never produced could keep a column's name

**How it showed.** A file has `Batch { string id; repeated Order orders }`, and only `Order`s are produced. A later version gives `Order` an `int64 id`. Its values were in `id_long`,
and `id` was null, with no error.

**Cause.** `Batch` got its columns at once, as a guess, when no other message wanted the name. A layout only grows. Messages that clash within one version
already waited for a value ([Q3](q3-protobuf-messages.md)), but that cannot foresee a later version.

**Fix.** From format level 2 a table makes no guesses: in a file with several messages, each gets its columns with its first value. Nothing new is stored.

**Test.** `TestAMessageThatIsNeverProducedTakesNoColumn` in `internal/state/schema`.

**Cost.** A query of such a message's fields is an error until its first event, as for plain JSON. That goes for an empty topic, and for a rare type of event.
The console shows those first events undecoded until they are folded, or read in `live`.

## Still open

A message that has got its columns keeps them: at level 1, where no value can add a plan and an `Order` of `Item`s looks just like a `Batch` of `Order`s; from `ea5e78b`; or while it was alone in its file.
No fix keeps the other promises. `id` is a string by then, and cannot hold the later message's longs. To take the name back is to change a column's name or type, against promise 90,
even with proof that no file has a value under it; and the first message may still be produced at any time. Refusing the later schema breaks promise 93. A stock engine finds every value, in `id_long`.
`TestAMessageThatIsNeverProducedTakesNoColumnAtLevelOne` is expected to fail.

**Checked a second time: the argument holds.** The column is in the table's schema as a string before anything tells that its message will never come, and nothing ever can tell that.
