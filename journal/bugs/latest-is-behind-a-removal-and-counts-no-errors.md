# `latest` was behind a removal, counted no errors, and could not follow an erasure when large

**Found by** independent testing of the tables, and of the limits.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After DeleteRecords, `tables` had no rows and a later load of `latest` had all | A load compared only new events and erasures | The root has the sequence number of the last snapshot that lost rows, however it did. A load waits for that, and the committer nudges the keeper | `TestNoLoadHasRowsThatHaveLeftTheTable` |
| A sum left out `"12,50"` with no warning | Extracts have no statistics, so none of their errors was counted | Each extract has its count | `TestLatestCountsItsRowsWithErrors` |
| `PIVOT` and `EXECUTE` lost that warning in any namespace | They read every column, and reading `_kafka_error` silenced it | The statement must name that column | `TestSQLSaysHowManyRowsHaveAStrayValue` |
| With 2 GB of rows, loads failed for good after an erasure and a restart | The erasures were read at the table's revision after all extracts, when the catalog had dropped it | They are read with the table | `TestAnErasureIsFollowedThoughReadingTheExtractsOutlastsTheCatalogsHistory` |

**Not chosen.** Comparing the number of commits, which would make loads wait after each merge.

**Cost.** A load that comes just after an expiry or a compaction waits for one refresh, and each of those costs one more write of the topic's key.
