# Q9: three ways in which Avro values landed in the wrong column

**How it showed.** A version that was rolled back before the first fold took `price`, and left the live one `price_int`. Union branches with one short name swapped columns
when one was added. `time-millis` to `time-micros` gave one column both units.

**Cause.** Deleted versions were bound first. A branch was matched by its short name and place, and a time only by its Iceberg type.

**Fix.** Live versions are bound first. A column's meaning (`shred/history.go`) has its unit and its branch's full name. Stored plans have neither, so when a new schema has one,
the earlier schemas are parsed again: that serves the first release's tables too. A branch that has no namesake may still change its namespace and keep its column.

**Tests.** `TestAVersionThatWasRolledBackTakesNoColumn` in `state/schema`, `TestAColumnKeepsItsMeaningAtEveryLevel` in `shred`.

**Cost.** Up to 4 MiB of earlier schemas, the newest first, are parsed once for such a new version. A column that only older ones describe is matched by name, as before. No format changed.
