# A table says how many of its rows have errors

**Status:** stands.

**The problem.** A stray JSON value is null in its column, and an error of its row. Taking the name away instead would leave a real topic with no names, but a sum that is short in silence is no better.

| Option | Verdict |
|---|---|
| Count by column | Argued. A row's error names only its first misfit, and a count for each column would be a new statistic in every file |
| Have `tarn sql` read `_kafka_error` in each query | Argued. It is exact for the rows in question, but costs each query a column, and helps no other engine |
| **Add up the null counts that manifests have already** | Chosen. Each commit keeps the total, and `live` adds its tail's |

Tombstones have an error too, and are left out: they are the rows with neither a value nor a shape. A table from an earlier release, or a rebuilt one, reads its manifests once, at its next commit.

**Cost.** The count is the table's, so `tarn sql` also warns a query whose own rows and columns are whole.

**Tests.** `TestATableSaysHowManyOfItsRowsHaveErrors`, `TestSQLSaysHowManyRowsHaveAStrayValue`.
