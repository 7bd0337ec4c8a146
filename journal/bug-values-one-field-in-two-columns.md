# Open: a field that was retyped or renamed is in two columns

**How it shows.** After a compatible change from integer to number, `sum(price)` leaves out the values that are in `price_double`. An Avro field that is renamed with an alias
is two columns, and a new field is null in older rows, whatever its default. No value is lost or hidden, and `docs/schemas.md` says so, but a query that does not use `coalesce` is short.

**What was done.** For JSON, a value now goes into each of its member's columns that can hold it, so `price` lacks only the fractions, and a string that became JSON text lacks nothing.

**Why the rest stays.**

- *Retyped.* Iceberg v2 cannot turn a long column into a double, and a long cannot hold 5.5. Giving the name to the new column instead would empty `price` in all older rows until
  every file is rewritten, and change its type under running queries. That breaks the rule that a value which SQL has shown stays.
- *Renamed.* One column under the old name would be complete, but the field would have no column of its name, which is promised. Two complete columns need a rewrite of every old file, where
  backfill reads only those with leftovers. That is possible, and was not built.
- *Default.* Iceberg v2 has no default for old files, so this needs the same rewrite.

**Test.** `TestOneColumnHasAFieldThatWasRetypedRenamedOrGivenADefault` in `internal/format/tablefile`, expected to fail.
