# A column with a made-up name did not wait for older rows

**Found by** independent testing of [the rule for names](../names-and-leftovers.md).

**How it showed.** A row had `"zip_string":[]`, and `zip` drifted to a column `zip_string`. When the real field got a column, it had its name at once, and that row was null until the backfill.

**The cause.** Leftovers are noted by their members' names, and were looked up by the columns' names in the files.

**The fix.** They are looked up by the inferred fields' names, at every depth. That costs nothing.

**Shown by** `TestAMemberWhoseColumnHasAMadeUpNameWaitsForItsOlderRows`.
