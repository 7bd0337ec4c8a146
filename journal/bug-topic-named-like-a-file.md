# `tarn sql` took the topic `"orders.json"` for a local file

**How it showed.** Found by an independent tester of the tables. `FROM "orders.json"` failed with "No files found", or gave the rows of a file of that name. And `CREATE TABLE x AS PIVOT orders …` said that `orders` does not exist.

**Cause.** A topic was loaded only once DuckDB had missed its name. DuckDB does not miss a name with a file's suffix, and it does not bind a pivot when it prepares a statement.

**Fix.** Each such name in double quotes is first looked up as a topic. The query of a `CREATE TABLE AS` is checked as a bare pivot is.

An independent tester of the columns then found three gaps. `live.csv`, for a topic named `csv`, was still a file, and is now looked up too. A pivot under `INSERT`, `COPY` or a quoted
table's name is now checked in the same way. And in a statement with both `"out.csv"` and `'out.csv'` the topic answered for both, since DuckDB does not tell the quotes apart. That is now an error, which says to write `'./out.csv'`.

**Still open.** Only the statement's own text is searched, so behind a view or a macro the name is still a file's. The listed name, `orders_json`, works there.

**Cost.** A local file that is named in double quotes costs a request to the catalog, and so needs the cluster to answer.

**Tests.** `TestATopicIsFoundThoughItIsNamedLikeAFileOrIsPivotedIntoATable`, in `test/sql`. `TestAViewFindsATopicThatIsNamedLikeAFile` shows what is open.

A third tester found that the topic still answered for the file in a pivot, in a statement whose plan cannot be read, and when the two differed in case. Those are now errors too.
Three rare forms of a stored pivot still fail, with an error: one with `RETURNING`, with `ON CONFLICT`, or into a table whose bare name is not ASCII.
At first that refused a pivot which merely had a quoted topic's name as a label, too. Now it does only if the name ends like a file's.
