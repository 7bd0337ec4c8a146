# `tarn limits free-schemas` removed a schema that only another topic's keys named

**Found by** independent testing of the operator's tools. Events were copied unchanged to a second topic, and the first topic's subjects were freed. The copies' keys then gave 404. It broke promises 32 and 106.

**Cause.** A fold noted the other topics' schemas that values name, and never looked at keys unless their own topic had a key schema.

**Fix.** A fold's survey sights keys too, and the layout keeps those that the registry knows in `foreign_keys`. They have a list of their own, since a key that is a big-endian number looks like a frame, and would crowd out the values' schemas.

**Rejected.** Having the command read all events would also cover files that an earlier release folded, and tables with `table.columns=none`. At the main job's rate that is 10^12 keys a week, for a command that is needed when the catalog is full.

**Cost.** A fold goes through each event's headers once more. A table's first sight of such a schema writes one file twice. As for values, a table lists at most 64, and a number that happens to name a schema keeps it.

**Tests.** `TestATableNotesTheSchemasThatOnlyItsKeysName`, `TestKeysThatAreNumbersDoNotCrowdOutAValuesSchema` and `TestNoSchemaIsFreedThatATablesEventsName`. The script that showed it passes.
