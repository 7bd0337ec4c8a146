# Open: a version that a table never meets takes a field's column

**How it shows.** Found by an independent tester of the tables. To turn `order_id` from int to string, a topic is deleted, a second version is registered, and the topic is made again. In the new table `order_id` is an int, and null in every row.
The values are in `order_id_string`. If the subject is deleted too, the column is a string.

**Cause.** All versions of a subject get their columns before any event comes, and the oldest chooses first.

**What is left to try.** Nothing has been built. Letting the newest choose first would only move the fault, to a topic that is filled with its old events. A version that wants another's name for an unrelated type
could wait until an event names it, as a Protobuf message does. That changes how every new table is laid out, and needs its own tests of defaults, renames and backfill.

**Test.** `TestAVersionThatANewTableNeverMeetsTakesNoColumn`, expected to fail.
