# An Avro long that became a time was read in the wrong unit

**Found by** independent testing of the clients. After `long` became `timestamp-nanos`, older rows were read as microseconds. After a wrong unit was corrected, they stayed in the first.

**Cause.** A fill knew only the factors 1 and 1,000, and took its own from the column that had the name.

**Fix.** The factor is that of the newest version with a time, and may divide. A column that was filled by another factor cannot keep the name, since cells never change. A new one takes it after a backfill.

**Cost.** Each such correction adds a column, and the name is away meanwhile.

**Test.** `TestALongThatBecomesATimeIsInTheLatestUnit`.
