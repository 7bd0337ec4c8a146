# A restore from a file forgot that an earlier restore had moved a partition

**Who found it.** Independent testing of the operator's tools.

**How it showed.** Partitions were added between two backup files. The cluster was restored from the older file, and later from the newer, both times without `backups/`.

- A partition that the first restore had made again gave the offsets of its unfolded events out twice.
- With an ordinary restore in between, a topic served the unfolded events of another, which had taken its former slots.

**Cause.** The newer file has the partition in a slot that it lost in the first restore. Offsets were counted in that slot. And only the last restore before a claim was asked whether it lacked the partition.

**Fix.** One rule, `lostSlot`, over all the restores that are passed over. No later claim in such a slot is taken. The partition goes on from the furthest end that those restores or its files show, plus the most unfolded records that any slot has.

**Test.** `TestARestoreFromANewerFileKnowsThatAPartitionHasMoved`.

**Cost.** Such a partition's hole may be longer than needed, even if it had no events. Its unfolded events are not put back in place.
