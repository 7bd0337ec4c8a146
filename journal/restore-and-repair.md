# A restore is the newest image plus a repair

**Status:** partly. Advancing tables by the repair's code stands. Recent events now come from claims ([restore-from-claims](restore-from-claims.md)).

## The problem

A restore believed only images. Where table files reached further, it made a hole, and copied up to 1 GiB of their rows into a side topic without their offsets.
A topic or partition that was newer than the image was not brought back at all. Guesses decided whether its files were even kept.
A repair could put rows back at their offsets, but ran only afterwards, and then had to tell two histories apart by an object that could itself be lost.
Seven tests showed events that were intact in the bucket, and were given up or miscounted.

## Options

These were argued, and only the last was built.

| Option | Verdict |
|---|---|
| Turn the files' rows into segments and entries again | No. It copies everything while the cluster is down, and a day of entries is more than a lane takes |
| Leave holes, and let a repair fill them after the acceptance | No. A consumer would pass the hole before it is filled |
| Take the newest Iceberg metadata in the bucket | No. It may never have been committed, and its files may be gone too |
| Treat the index as lost from the image's end on, and fill it with the repair's own code | Chosen |

## The choice

`repair.Advancer` tiles each band with the files that are there, writes the gaps from other files and from segments, derives the layout, and rebuilds the Iceberg metadata.
Only footers are read, and a file that fits is named as it is. What nothing has becomes a hole. A topic or partition that only files tell of is made again in lanes of its own.
Of the sixteen ways to lay those against bands, the one that splits the fewest files is taken.

| Change | What it gains by itself |
|---|---|
| Advancing tables | Events that were folded after the image are at their offsets. Salvage from files and its 1 GiB are gone |
| Reviving topics and partitions | Their events are back, and a partition that is added again does not begin at zero |
| Always keeping files | No guess decides whether a repair will have them |
| Forks in the catalog, with each hole's range | A lost object costs a repair nothing, and a restore's holes are not counted as lost events |
| The earlier entries in one object | The kept segments can mend a file |
| An account that says only what happened | With a whole transcript it says that no acknowledged event is lost, and asks for nothing to be repeated |

## What it costs

- Files have no topic's name or settings, so a lost topic comes back as `tarn_recovered_<id>`, and keeps its events for ever. It has as many partitions as its files show.
- A topic that was created and deleted after the last image comes back so too. With only a file to restore from, so may one that was created and deleted in the last minute before it.
- The producers of an advanced lane are held, where they were forgotten before. Their batches are now back, so a retry would be stored twice.
- A file whose body is damaged is named all the same. Reading it fails until `tarn repair` has run.
- A gap is written in memory. That is small unless a lost topic of over 320 partitions had grown.
- Every restore keeps the old table files until their release.

## What a second look found

| Case | What happened | Now |
|---|---|---|
| A topic is made, filled and deleted within the horizon's 45 s, and the cluster goes quiet | After 30 s the backups were renewed, and no image had the topic. A restore with a whole transcript made it again, deleted events and all | With no sign of lost images, a topic whose files are all over five generations older than the image is presumed deleted. Its files are kept, and the account lists them |
| After the file that is restored from, a partition's later events have all expired | No file or segment told of them, so their offsets were given out again | Log start offsets that no root names count as given. They delete nothing, since they may never have been committed |

A second restore, before or after the first is accepted, and a file that straddles the backup's end lost nothing.

## Wrong guesses

- *Every file that continues a partition should be taken.* A compactor does not wait for the transcript, so the newest file may have events that were never acknowledged. Their producers
  send them again, and would find no trace of them. So a table is advanced only if stray blocks cannot explain its files, or if there is a sign that images are lost.
  One such sign is still a file that is 30 generations newer than the image.
- *New restores need no forks.* They do if the store hides files from a restore, and for an epoch that a later restore passes over. The copy in the bucket stays for that.
- *For an old restore without a fork, rule out every file from before the migration.* That also ruled out the table's own files, once its index and snapshot were both lost: the test lost sound partitions too.
  The migration now lists the files that no table names.
