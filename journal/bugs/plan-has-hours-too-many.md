# With a plan from the catalog, Spark counted rows of the wrong hours

**How it showed.** With `scan-planning-mode` set to `server`, `count(*) WHERE _kafka_commit_time >= '2030-01-01'` gave 2 on a table of two rows from today.

**Cause.** A plan kept every file that it could not rule out, since engines apply the filter again. Spark does not if the filter selects whole partitions. And the planner understood neither Java's way of writing a time, nor `not`, nor `hours()`.

**Fix.** Each file is also judged by its hour, exactly for every such filter (`scanplan/hours.go`). The same query in Spark 4.1 then gave 0.

**Test.** `TestAPlanForWholeHoursHasExactlyTheirFiles`.

**Cost.** The filter is walked once more for each file of a plan. That was not timed.
