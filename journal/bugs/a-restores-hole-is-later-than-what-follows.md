# A restore's hole was later than the events after it, and `live` failed

**Who found it.** Independent testing of the operator's tools, twice in two.

**How it showed.** After a restore past a lost segment, `live` answered "corrupt data: lane 0 lacks an entry" until a compactor had folded the tail.

**Cause.** The hole got the time of the newest event of any table in its lane. Union reads sort entries by time, so it came after its successors.

**Fix.** A hole within a tail gets the time of the entry that follows it.

**Test.** `TestAHoleWithinATailIsNoLaterThanTheEventsAfterIt`.

**Cost.** None.
