# A restore from an old file gave schema ids out twice

**Found by** independent testing of the operator's tools, three times in three.

**How it showed.** After one restore a schema got id 1000001. The catalog and `backups/` were then lost, and a file from before the first restore was used. The next schema got 1000001 too, so a stored price was read as a weight.

**Cause.** Each restore skipped a million ids from its image's last, and both had the same image.

**Fix.** It skips a million for each epoch since the image's. The bucket's marks tell that number. Reading the ids in stored events would miss those that only a producer holds.

**Cost.** A restore that is run again skips more. Ids have 31 bits, which is room for 2,000 epochs.

**Test.** `TestARestoreFromBeforeAnotherSkipsThatOnesSchemaIDs`.
