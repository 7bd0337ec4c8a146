# A backfill picked one of two readings of a value without an id

**Found by** `TestNamesKeepTheirValuesThroughEventfulHistories`, in one of its first 500 histories (seed 78).

**How it showed.** Two Avro versions read a value differently, so its row had an error. After further versions, a backfill gave it 6.2e-62 where the string `s93` was sent, and no error.

**Cause.** Only a subject's last four versions are tried. The writer's had left those, so its rival seemed to be the only reader.

**Fix.** The row's error names both versions. A backfill tries them too, if they are older than all four. One that is missing otherwise has been deleted, which settles the row as before.

**Cost.** If a version is deleted after it has left the four, its disputed rows keep their error. Age is told by ids, so a schema that another subject had first can hide it.

**Test.** `TestAValueWithTwoReadingsKeepsItsErrorUntilOneVersionIsDeleted`.

## The random histories

They now have plain JSON, values without an id, deleted versions, `table.columns=none` for a while, and a record that enters and leaves a union. They read the files by the names that engines get, and run no engine.
For more of them: `go test ./internal/format/tablefile -run 'EventfulHistories|EntersAndLeaves' -histories 500 -first-history 1000`.

At first they also took the index off Protobuf values whose file has several messages of its own, which the manual rules out. Most got an error, as promised.
One was read as another message, which an earlier version had first. That is a stray value that fits ([since fixed](../names-follow-the-decoder.md)).

After the fixes, the union's histories held on seeds 1000 to 1499. Of the others, three of 500 fail, and are still open ([since fixed](../names-follow-the-decoder.md)).
In 1298 and 1322 the writer's own version is deleted, which is what tells a table that its rival wrote the value. In 1038 two versions have the same fields.
Each time the bytes and the registry are those of a history in which the reading is right, so no rule gets both. Keeping every dispute for good would stop the first two, and leave no way to settle one.
