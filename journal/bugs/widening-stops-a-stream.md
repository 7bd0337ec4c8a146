# Open: a running streaming read fails when a column widens

**How it shows.** A field goes from int to long, or from float to double. A running stream of Spark or Flink that selects it fails with a `ClassCastException`, and gives no wrong row.
One that does not select it goes on. Started again from their checkpoints, Spark's streams gave each remaining row once, with its exact value. A new Flink job read all rows rightly; a restart from a savepoint was not tried.

**Cause.** The stream keeps the schema with which it began, and Iceberg's Java reader casts a newer file's values to that. Spark fails in the same way on a table of its own, without Tarn, after `ALTER COLUMN n TYPE bigint`.

**What was tried.** A table that never widens, and gives the long a second column. Both engines' streams then went on, but with null for 2⁴⁰ + 7 and for the double 0.1, and so did every new query of `n`. That trades an error for a wrong answer, and was not kept.
No fix is possible: a stream whose column is an int has no right value to give for such a row. Writing narrow files while the values fit would only put the failure off, from the change of schema to some later event.

**Test.** `TestARunningStreamCanReadAColumnThatHasBeenWidened`, expected to fail.
