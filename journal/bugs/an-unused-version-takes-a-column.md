# Open: a version that a table never meets takes a field's column

**How it shows.** Found by an independent tester of the tables. To turn `order_id` from int to string, a topic is deleted, a second version is registered, and the topic is made again. In the new table `order_id` is an int, and null in every row.
The values are in `order_id_string`. If the subject is deleted too, the column is a string.

**Cause.** All versions of a subject get their columns before any event comes, and the oldest chooses first. Letting the newest choose would only move the fault, to a topic that is filled with its old events.

**What was tried.** An empty table in which a field would get two such columns stored no columns until its first events came. Their version's column then took the name (`d9b3350`, `fb7b1bd`, `6cbdac1`).
That mended the case above, and two independent testers of the fix found two new wrong answers:

- Plain JSON that followed the older version lost its column. That could be mended, by looking at the values.
- A Spark stream that began on the waiting table kept its schema, and so delivered rows without any of their fields, with no error. Changes that the registry accepts by default made a table wait, such as `long` to `timestamp-millis`.

The second is worse than the bug, which leaves every value in some column, so the fix was undone. A table that is shown to an engine before its first event must have chosen by then.
Waiting only until an engine looks was not built: the names of the columns would then depend on whether one had.

**Test.** `TestAVersionThatANewTableNeverMeetsTakesNoColumn`, expected to fail.
