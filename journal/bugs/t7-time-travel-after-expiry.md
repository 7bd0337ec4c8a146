# T7. Time travel gave the wrong rows once retention had run on a quiet topic

**How it showed.** At a time T a table held 100 rows. Half a minute later they had expired, and DuckDB's `AT (TIMESTAMP => T)` gave 0, with no error.

**Cause.** Every snapshot was dated at most 10 s after the table's newest event, as a guard against a compactor's fast clock. So the `delete` was dated before T.

**Fix.** Snapshots are dated by the agreed time, which one fast clock cannot move. The cap remains only while a node has no agreed time. Nothing expires then.

**Test.** `TestTimeTravelGivesRowsThatHaveExpiredSince`.

**Cost.** None. Snapshots that were written before keep their dates until their grace period ends.
