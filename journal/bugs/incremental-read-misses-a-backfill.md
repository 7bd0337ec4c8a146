# An incremental read had nulls where a backfill had put values

**Cause.** Such a read takes the files that each append added. A backfill replaces files, and readers skip those snapshots.

| Option | Verdict |
|---|---|
| Commit a backfill as an overwrite | Every running stream then fails or skips it, and one that ends before it still gets nulls |
| Drop the snapshots from before a backfill | Every stream's checkpoint is on one of them. [When only the incomplete appends were dropped](../whole-history.md), a stream that began at a time skipped 200 rows of 300 in silence |
| Point old snapshots at the new files | A merged file has the rows of many appends, so readers would get them repeatedly |
| Backfill the appended files of the last grace period too | The only right answer. Not built: it is a second kind of rewrite, of files that only old snapshots name, and the sweep would have to learn of them |
| Withhold the name from Java's library while such a snapshot is kept | Fails only the reads that select the column, but also all ordinary queries of it, for an hour by default |
| **Keep the incomplete appends in the history, with a manifest list that does not exist** | Chosen |

**Fix.** A commit notes the first append whose files have the current names' values (`AppendsFrom`). A read that reaches an earlier one fails, and the missing file's name gives the time to start from.

- A running stream has the old names, under which those files are right. Its refreshes carry a cookie with the mark as of its last load, and it goes on.
- A backfill begins with an empty append, so that an idle stream's checkpoint is past the mark, and can be restarted.
- **Wrong guess:** that an object's name would show in the error. Java's library says only "404", so the name is a local path.

**Cost.** For one grace period after a backfill, a new stream needs `stream-from-timestamp`, even if it selects no such column: no request tells which it does.
A session that loads the table anew moves its cookie, so a stream of that session which is still behind the mark fails too.

**Tests.** `TestEnginesFindAFieldsNameOnlyOnAColumnWithAllItsValues` and `TestEnginesGetNamesAndFilesOfOneMomentOrAnError`, with Spark. Flink's streams were not run across a backfill.
