# `tarn sql` took the topic `"orders.json"` for a local file

**How it showed.** Found by an independent tester of the tables. `FROM "orders.json"` failed with "No files found", or gave the rows of a file of that name. And `CREATE TABLE x AS PIVOT orders …` said that `orders` does not exist.

**Cause.** A topic was loaded only once DuckDB had missed its name. DuckDB does not miss a name with a file's suffix, and it does not bind a pivot when it prepares a statement.

**Fix.** Each such name in double quotes is first looked up as a topic. The query of a `CREATE TABLE AS` is checked as a bare pivot is.

An independent tester of the columns then found three gaps. `live.csv`, for a topic named `csv`, was still a file, and is now looked up too. A pivot under `INSERT`, `COPY` or a quoted
table's name is now checked in the same way. And in a statement with both `"out.csv"` and `'out.csv'` the topic answered for both, since DuckDB does not tell the quotes apart. That is now an error, which says to write `'./out.csv'`.

**Cost.** A local file that is named in double quotes costs a request to the catalog, and so needs the cluster to answer.

**Tests.** `TestATopicIsFoundThoughItIsNamedLikeAFileOrIsPivotedIntoATable`, in `test/sql`.

A third tester found that the topic still answered for the file in a pivot, in a statement whose plan cannot be read, and when the two differed in case. Those are now errors too.
At first that refused a pivot which merely had a quoted topic's name as a label, too. Now it does only if the name ends like a file's.

## Mended later

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Behind a view, a macro or a prepared statement, `"orders.json"` was still a file, and gave that file's rows if there was one | Only the statement's own text was searched. DuckDB's copy of a definition does not tell the quotes apart | `tarn sql` keeps each definition as it was written (`definitions.go`), and searches those that a statement names, directly or through others | `TestAViewFindsATopicThatIsNamedLikeAFile` |
| A stored pivot missed its topic with `RETURNING`, with `ON CONFLICT`, or if its table's bare name was not ASCII | Patterns found the query inside the statement, and knew only some forms | If DuckDB misses a table when it runs a pivot, the statement is rolled back and begun again with that table | `TestAPivotFindsItsTopicsInAnyStatement` |

**Cost.** Such a pivot is begun once more for each of its topics. In a definition, the string `'orders.json'` counts as the file even if it is only a label, so a statement that also has the topic is refused.
A view that an earlier run of `tarn sql` left in an attached database has only DuckDB's copy, which says a file.
