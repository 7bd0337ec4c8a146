# Debezium's `Time` and `MicroTime` shared a column under JSON Schema

**Found by** independent testing.

**How it showed.** After a source column gained precision, one `long` had milliseconds and microseconds, with no error.

**Cause.** Only Avro's times of day had a unit. JSON Schema's were plain integers.

**Fix.** Each unit has its column, and a member does not echo into another unit's. No column has the name, as for Avro's `time-millis` and `time-micros`.

**Not chosen.** Text, as under Avro, would hold both. But it would retype every such column at its next version.

**Cost.** Queries of that name fail after such a change.

**Test.** `TestTwoUnitsOfATimeOfDayInJSONShareNoColumn`.
