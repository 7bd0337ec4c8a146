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

**Tests.** `TestNodeRefusesAnOlderCopyOfItsOwnDisk`.

## A copy that an earlier release wrote

**Found by** independent testing of the fix. Such a copy has no tallies, and passed.

**Cause.** A folder that was only rolled back to that release has none either, and must be served.

**Fix.** The empty file `objects/puts-counted` lies where earlier releases remove nothing. Once it is durable the outer file says so, and a folder that has neither it nor tallies is refused.

**Tests.** `TestNodeRefusesACopyOfItsDiskThatAnEarlierReleaseWrote` and `TestNodeServesItsOwnDiskAfterAnEarlierReleaseHasHadIt`.

**Cost.** One sync at each start.

## The whole volume is put back

The file then goes back with the folder. And a node that could not write the file only warned. That one now refuses to start, and fails a PUT that it cannot count.

| Who else remembers the count | Verdict |
|---|---|
| Peers, from the answers that they pass on | Free, but a PUT that is sent to its owner passes nobody |
| Every peer | A request to each for each PUT, and no node could start while any is down |
| The next node, and no PUT is confirmed without it | One node's outage would stop the writes of two |
| **The next node, before the PUT is confirmed, or as soon as it is back** | Chosen, and the only one built |

The count goes into the next node's own outer file, so deleting those files still accepts a store that was put back on purpose.

**Cost.** A round trip that concurrent PUTs share, which we have not measured. A next node that hangs costs 250 ms once. A node that starts while the next is down only reads existing objects.

**What remains.** A lone node reads just what it would have before the PUT, and that must start. The same holds for two neighbours that go back together, or if the next node was away from the PUT until the put-back. That last case is the price of the third row's verdict.

**Tests.** `TestNodeRefusesAnOlderCopyOfItsWholeVolume`, `TestNodeServesItsNewestVolumeOnceTheNextNodeIsBack` and `TestNodeRefusesToStartIfItCannotKeepCount`. `TestALoneNodeRefusesAnOlderCopyOfItsWholeVolume` is expected to fail.
