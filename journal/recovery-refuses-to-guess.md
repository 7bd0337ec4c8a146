# A move and a repair refuse what they cannot prove

**Status:** stands.

## The problem

Three tools went on where they lacked a proof, and each then needed a warning or a second mechanism.

| | It went on | And then |
|---|---|---|
| `tarn move` could not reach the original | With a warning, since the original may be gone | A restore from the original lost every event since the move |
| `tarn move` did not look for hole maps | The catalog does not name them | The copy's next repair had none |
| A repair had a compacted file's older rows, and no hole map | It searched the bucket for later tombstones | A key came back whenever its tombstone had been swept |

## The choices

**A move fails unless it has marked the original,** or `--old-bucket-gone` says that there is none. An unmarked original is, byte for byte, the bucket of a cluster that was never moved, so no restore can tell.
The failure comes between the move's two commits, when no node can start on either bucket. So the copy gets no event while the original could pass for it.
Trying the original first would spare that outage, but the mark must follow the first commit, so the failure would be needed all the same.
The cost: a store that has only changed its address needs the flag too, since a dead address looks the same whatever became of the bucket.

**A move lists each compacted table's hole maps.** `tarn check` was the other place for that. But scrubbing makes a lost map again by itself, so a check under load would raise false alarms.

**A repair takes no other object's rows for a run whose compacted holes no map places,** unless `--accept-revived-keys` is given. The search for tombstones is deleted.
It could only find a deletion, and never prove that there had been none. Where it did find them all, a repair used to mend the file by itself, and now asks.

A map whose file is sound is made again from that file. A restore from an old backup needs this: it names the file from before a compaction, and only the newer file's holes say that a key has gone.

## A wrong guess

That refusing was enough. With the maps deleted, `TestARestoreFromAnOldFileBringsNoDeletedKeyBack` has nothing to refuse, since the old file is whole and the backup names it.

## What is left

If a compacted file, its map and the index that named it are all lost, nothing says that there was a compaction. A restore from an older backup then has the older rows, and reports the later offsets as lost. This was argued, and not run.
