# A topic that is named like one of DuckDB's views gave that view's rows

**How it showed.** An independent tester of the tables found that the topic `pg_settings` had 167 rows in `tarn sql`, for three events.

**Cause.** A name was looked up as a topic only if DuckDB missed it, as with [one that is named like a file](bug-topic-named-like-a-file.md). DuckDB does not miss the names of its own views.

**Fix.** The name of such a view is now first looked up as a topic, unless it has a schema or is called as a function.

**Cost.** A query of such a view needs the cluster to answer, unless it gives the schema.

**Test.** `TestATopicHidesABuiltInViewOfItsName`.
