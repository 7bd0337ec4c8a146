# A plan from the catalog gave today's files to a client with yesterday's names

**Found by** independent testing of the tables.

**How it showed.** PyIceberg with `scan-planning-mode=server` held a table while `price` went from integer to number. It then summed 200 rows to 500, not 1050.

**Cause.** Its plans name neither a snapshot nor a schema, and the new files have nothing in the old column.

**Fix.** A load leaves a cookie with the ids of the columns that have a field's name, and a hash of those names. A plan without a snapshot is refused once any of them differs. New columns do not count.

**Not chosen.** Letting each load replace the cookie would make `refresh()` enough. But all tables of one catalog share their cookies, and nothing else in a plan comes from the load. A table that was loaded earlier would be wrong again.

**Cost.** After a name has moved, such a client must open its catalog anew, as [after a topic is made again](plan-of-a-topic-made-again.md). A broker decodes the metadata for each load by a client other than DuckDB and Java's library.

**Tests.** `TestAClientGetsNoPlanOnceAColumnThatItHoldsHasLostItsName`, `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`.
