# An erasure missed keys that had a schema, or came from a saved list

**How it showed.** Independent testing as a new user, and from public reports, found it. With Avro keys, `tarn erase --key customer-17` gave a `hidden` receipt and exit 0, and left 10 of 10 events.
So did a list in UTF-16, with CR line ends, in quotes or with trailing spaces. `--whole-keys` missed the other versions of a key's schema, and took another person's event for having the empty key too.
A byte order mark became part of a password, and a script of SQL with CR line ends was one comment.

**Cause.** Keys were compared as bytes. Each command read files in its own way. A search that found nothing counted as a success.

**Fix.** `format/eventkey` gives a key's value, and `base/usertext` reads all such files. Whatever matches nothing is named by its place, is counted in the receipt, and fails the command.
[The decision](../erasure-is-exact.md) has what was not chosen.
A tester of the fix showed that it passed over a key with a renamed field, and took `Driver{17}` for `Customer{17}`. Both are now counted as unsure.

**Cost.** Orders, records and receipts have version 2. A scheduled job needs `--allow-unmatched`. Each step of a search reads the registry and the table's layout, and decodes keys that have a schema or are JSON.
Once, on four cores, 300,000 events took 0.12 s with plain keys, and 3.0 s with Connect's.

**Tests.** `TestEraseTakesKeysByTheirValuesAndFailsIfAnyMayBeLeft`, `TestAllEncodingsOfAKeyHaveOneValueAndNoOtherKeyHasIt` and `TestAFileIsReadAsAnyProgramSavesItAndNoLineIsTrimmed`.
