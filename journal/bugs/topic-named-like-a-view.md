# A topic that is named like one of DuckDB's views gave that view's rows

**How it showed.** An independent tester of the tables found that the topic `pg_settings` had 167 rows in `tarn sql`, for three events.

**Cause.** A name was looked up as a topic only if DuckDB missed it, as with [one that is named like a file](topic-named-like-a-file.md). DuckDB does not miss the names of its own views.

**Fix.** The name of such a view is now first looked up as a topic, unless it has a schema or is called as a function.

**Cost.** A query of such a view needs the cluster to answer, unless it gives the schema.

**Test.** `TestATopicHidesABuiltInViewOfItsName`.

## What a tester of the fix found

`query_table('pg_type')` still read the view, and `query('FROM v')` a file behind `v`. The strings of those two functions are now searched too; both tests have the cases, and failed without that.
A later tester found that the view also won if its name was the statement's last word and the statement used a macro, whose body begins with a parenthesis. The texts are now kept apart.

After `USE tables` the view won again, and so did the file for `"orders.json"`: the stand-in was made only in `live`. While `tables` is in the search path, it is now made in both, at the cost of one more load of the table.
`TestATopicHidesABuiltInViewOfItsName` and `TestATopicIsFoundThoughItIsNamedLikeAFileOrIsPivotedIntoATable` failed without that.

**Still open.** Dollar quotes, escaped and nested strings, and lists are not searched. A name that is computed is in no text, and DuckDB asks nobody before it takes its own view or a file. The same goes for `"orders.json"` as a macro's argument, which DuckDB hands on as a string.
In one statement, a topic `sqlite_master` also answers for DuckDB's `sqlite_schema`, which is a view of that name.
`TestAComputedNameFindsATopicThatIsNamedLikeABuiltInView` is expected to fail.
