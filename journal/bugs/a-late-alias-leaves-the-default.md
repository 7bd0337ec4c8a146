# An Avro alias that came a version after its rename never reached older rows

**Found by** independent testing of the clients.

**How it showed.** `fee` became `cost` with a default of 0, and the next version added the alias. The first version's rows kept 0, where Avro's readers give their fee.

**Cause.** A cell never changes, and the column counted as complete since it had one in every row.

**Fix.** A column cannot have a name if some version's rows have anything there but their own value of that field. That rule had been applied only to names that pass between fields. The name moves to a new column, as when a type changes.

**Cost.** One more column, and a backfill.

**Test.** `TestAnAliasThatComesAVersionLateTakesThePlaceOfTheDefault`.
