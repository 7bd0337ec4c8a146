# An Avro default was null in the rows in which its record had no fields

**How it showed.** A nested record without fields gained `tip`, with a default. In older rows `x_struct.tip` was null, and in newer ones `x` was.

**Cause.** Iceberg has no empty struct, so the record is a boolean `x`, and with its first field it gains `x_struct`. No fill led from one to the other.

**Fix.** A fill may copy the instances of such a boolean to a struct, and back. The empty version then counts as one of the struct's, and gets its defaults. A true boolean and a union stay apart from both.

**Tests.** `TestADefaultIsInTheRowsInWhichItsRecordWasEmpty`, and `TestARecordIsInBothItsColumnsWhetherItHasFieldsOrNot` for lists, unions, defaults and Protobuf.

**Cost.** Such a change has the table rewritten. A record that becomes a union of several types no longer leaves a struct of nulls in the other version's column, but a null.
