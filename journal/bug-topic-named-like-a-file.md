# `tarn sql` took the topic `"orders.json"` for a local file

**How it showed.** Found by an independent tester of the tables. `FROM "orders.json"` failed with "No files found", or gave the rows of a file of that name. And `CREATE TABLE x AS PIVOT orders …` said that `orders` does not exist.

**Cause.** A topic was loaded only once DuckDB had missed its name. DuckDB does not miss a name with a file's suffix, and it does not bind a pivot when it prepares a statement.

**Fix.** Each such name in double quotes is first looked up as a topic. The query of a `CREATE TABLE AS` is checked as a bare pivot is.

**Still open.** Only the statement's own text is searched, so behind a view or a macro the name is still a file's. The listed name, `orders_json`, works there.

**Cost.** A local file that is named in double quotes costs a request to the catalog, and so needs the cluster to answer.

**Tests.** `TestATopicIsFoundThoughItIsNamedLikeAFileOrIsPivotedIntoATable`, in `test/sql`. `TestAViewFindsATopicThatIsNamedLikeAFile` shows what is open.
