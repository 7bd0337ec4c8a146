# One recovery root for all tables, read back from the catalog

**Status:** partly. A restored cluster is still read-only until it is accepted. The catalog log ([transcript](transcript.md)) replaced the recovery root, and no offset is given out again.

From format level 2 [the transcript](transcript.md) takes the root's place, and lost offsets are skipped.

## The problem

A backup of the catalog names index pages, table files and segments. Every commit replaces a table's head page, and merges replace its files, so
after one grace period the sweep has deleted part of what any backup names. `TestAtLevelOneABackupFromBeforeAMergeAndASweepIsRolledForward` waits for just that.
A restore must therefore find each table's newest commit in the bucket, and must not mistake an upload that lost its compare-and-swap for one.

## Options

Only the last was built. The others were ruled out by counting and reasoning, not by measuring.

1. **Each commit uploads its root before the swap.** That proves nothing, since the swap may fail. The next root can vouch for its parent, but then an
   idle table's last commit is never proven.
2. **Each commit uploads its root after the swap.** That is proof. But 2,000 tables that commit every 3 s make up to 670 more PUTs a second, a compactor that dies in
   between leaves a commit with no root, and each root must carry its topic, its layout and its schemas, which may be newer than the backup.
3. **One node reads what has changed from the catalog each second, and stores it as one object.** What was read is committed. Topics, schemas and layouts come along, all of one revision.
   The commit path does not change. The sweep calls the same code before it acts, so the newest root never names anything that is gone, however far behind the recording is.

The cost of the third is a PUT for the root and a LIST, a PUT and a DELETE for its mark, each second, and a LIST and a DELETE now and then to prune, whatever the number of tables. With 2,000 tables of one partition and two files each
(`TestTwoThousandTablesCostOneObjectAndAreRestored`), a root has 248 KB with all values and 56 KB when one table has changed. Older tables have larger roots, which we have not measured.

Those 56 KB are the names of all keys. Listing only deletions would be smaller, but is right only on top of the very image that the writer had in mind, and another
compactor may have pruned that. With all names, any older images will do.

## Offsets are given out again

Skipping the lost offsets would be kinder to consumers. But nothing says how many there were, and dense offsets are promised and checked everywhere. So the cluster stays
read-only until an operator has seen the ends. Schema ids have no such promise, so a million are skipped. Producer ids contain the epoch.

Refusing all producers of the old epoch would rule out a repeated batch. But stock clients answer `UNKNOWN_PRODUCER_ID` by keeping their id and starting again at sequence 0, so they would
be refused for ever.

Replaying the segments that no root covers would bring most lost events back, along with refused and repeated ones, in an order that nobody was told. We keep the segments, and do not replay them.

## A catalog that goes back under running nodes

An earlier copy has the same identity, so it passed every condition, and a broker would have acknowledged events into it until the sweep's next pass. etcd cannot compare its own
revision in a transaction. So writes compare the generation, which keeps them out of any copy more than a second old, and nodes check the revision of each answer, which withholds the acknowledgement in the rest.

The override of member recovery has the same effect, and may leave no node that remembers more. Writing a seal through etcd once there is a leader would race with the brokers, so the
member appends it to its own log before etcd starts.

## What we got wrong

- At first two restores that drew the same epoch stopped each other. Then one that stalled before its mark could, on waking, stop a cluster that had long been accepted. A rival now counts
  only while a catalog is sealed (`TestARestoreThatStallsCannotHarmOneThatOvertookIt`).
- Roots were kept back to the third backup. An idle cluster of 55 empty tables, swept every few seconds, then held 1.7 MB, more than half of it roots. Now a root with all
  values takes the place of a chain that has grown heavy, and the same cluster has 0.3 MB under `backups/`, most of it in its three backups.
- We expected a read-only cluster to leave the bucket untouched, and the first test said so. But a union read uploads its answer even when there is no tail. Those files are allowed.
