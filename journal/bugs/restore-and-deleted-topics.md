# A restore revived one deleted topic, and freed another's files

**How it showed.** Independent testing of the operator's tools found both. A topic that was made and deleted after the given backup came back as `tarn_recovered_…`. And the account said that all table files were kept, but a deleted topic's went after the grace period.

**Cause.** Only images told of a deletion. And files were kept only where the restore doubted that their topic was deleted.

**Fix.** Before a deletion is confirmed, the node that records it leaves an empty mark among the table's files, which is kept or swept with them. A restore makes no topic with a mark, and keeps every topic's files, so a wrong mark could lose nothing.

**Not taken.** One list of deleted topics. Something would have had to tell when each id may leave it.

**Tests.** `TestATopicThatWasMadeAndDeletedAfterTheFileIsNotMadeAgain` and `TestADeletedTopicsFilesFromBeforeARestoreAreKeptUntilTheyAreReleased`.

**Cost.** Deleting a topic that has a table takes one PUT longer. After a restore its files stay until `--release-segments`.

**Limits.** The marks get a second, so that they never stop the transcript. A topic gets none if that runs out, or if its table has no root: before its first commit, or if the sweep drops that in the moment before the image. The account still says to delete a recovered topic that had been deleted.
