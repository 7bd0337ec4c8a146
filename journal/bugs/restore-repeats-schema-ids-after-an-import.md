# After an import, a restore from a file gave schema ids out twice

**Who found it.** Independent testing of the operator's tools, twice in two.

**How it showed.** A backup file was taken before `tarn schema import`. After a restore from it, id 1000002 went to another schema, and `cents=42` was read as `dollars=42`.

**Cause.** A restore skips a million ids. An import jumps as far, or any distance.

**Fix.** Whenever the ids have passed a multiple of 500,000, the transcript stores an empty mark under `restores/` before it confirms the change. A restore skips to a million beyond the highest.
The ids in table files would miss those that only a segment or a producer holds.

**Test.** `TestARestoreFromBeforeAnImportSkipsItsSchemaIDs`.

**Cost.** After an import or a restore, one PUT for each process that records a change of schemas. Nothing deletes those marks.
An import by an earlier release is marked only with the next change, which comes before any later id is confirmed.
