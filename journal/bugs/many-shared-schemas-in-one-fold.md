# Rows stayed untyped if one fold named over 64 new shared schemas

**Found by** independent testing of the operator's tools.

**How it showed.** One batch named 70 schemas of `RecordNameStrategy`. Rows beyond the first 64 kept null columns and `unknown schema id`.

**Cause.** A survey remembers 64 schemas, and a fold grew its layout only once. The file then had the newest layout, so no backfill read it again.

**Fix.** A fold or a rewrite goes on growing for as long as each growth gives the table a schema. Ids that no schema has no longer count towards the 64.

**Cost.** The file is written once more for each 64 new schemas, once in a table's life. A layout's size bounds that.

**Not chosen.** A higher bound only moves the fault. Going on past 64 schemas that the table cannot use would let one producer have every fold written again for each 64 schemas of the registry.
That part is still open ([since fixed](../names-follow-the-decoder.md)).

**Tests.** `TestRowsAreTypedThoughOneFoldNamesManySharedSchemas` and `TestIDsOfNoSchemaDoNotCrowdOutASharedOne`. The script that showed it passes on a real cluster. The rewrite's loop has no test of its own.
