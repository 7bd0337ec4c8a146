# An incremental read has nulls where a backfill has put values

This is [still open](../docs/reference/known-issues/wrong-incremental-read-of-rows-from-before-a-backfill.md). The options were argued, and none was built.

**Cause.** Such a read takes the files that each append added. A backfill replaces files, and readers skip those snapshots.

| Option | Why it is no small, safe fix |
|---|---|
| Commit a backfill as an overwrite | Every running stream then fails or skips it, and one that ends before it still gets nulls |
| Expire the snapshots from before a backfill | A stream that is a little behind loses its place, and time travel ends, at each change of schema |
| Point old snapshots at the new files | A merged file has the rows of many appends, so readers would get them repeatedly |
| Withhold the name while such a snapshot is kept | Ordinary queries, which are right, would fail for that long |
