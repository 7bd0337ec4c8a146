# The stand-in store accepted an older copy of its own disk (narrowed)

**Found by** the independent check of the promises.

**How it showed.** A node was started on an earlier copy of its folder, and answered 404 for objects that it had confirmed.

**Cause.** All that it knew of its past was in that folder.

**Fix.** A file beside the folder has the number of the newest confirmed PUT, and a folder with a lower one is refused. The folder's own number must be durable first, or a power cut would get a sound disk refused.

| The folder's number is | Verdict |
|---|---|
| In a file | A third sync for each PUT |
| Implied by the newest object, which the outer file names | That object may be deleted, or be an overwrite |
| **The name of an empty file in the PUT's shard** | That folder is synced anyway |

Only the last was built.

**Cost.** A rename and an unsynced write for each PUT, which we have not measured. Whoever puts back catalog and store together must delete that file, or put it back too.

**Still open** if the file goes back with the folder. A lone node then reads just what it would have before the PUT, and that must start. Several nodes could witness for each other, at a round trip for each PUT; that was not built.

**Tests.** `TestNodeRefusesAnOlderCopyOfItsOwnDisk`, and `TestNodeRefusesAnOlderCopyOfItsWholeVolume`, which is expected to fail.

## A copy that an earlier release wrote

**Found by** independent testing of the fix. Such a copy has no tallies, and passed.

**Cause.** A folder that was only rolled back to that release has none either, and must be served.

**Fix.** The empty file `objects/puts-counted` lies where earlier releases remove nothing. Once it is durable the outer file says so, and a folder that has neither it nor tallies is refused.

**Tests.** `TestNodeRefusesACopyOfItsDiskThatAnEarlierReleaseWrote` and `TestNodeServesItsOwnDiskAfterAnEarlierReleaseHasHadIt`.

**Cost.** One sync at each start.
