# An Avro long that became a time was read in the wrong unit

**Found by** independent testing of the clients. After `long` became `timestamp-nanos`, older rows were read as microseconds. After a wrong unit was corrected, they stayed in the first.

**Cause.** A fill knew only the factors 1 and 1,000, and took its own from the column that had the name.

**Fix.** The factor is that of the first version with a time, and may divide. If another version has another unit, the plain longs keep their cells and get an error.
A column that an earlier release filled by a wrong factor gives its name to a new one, since cells never change.

**What failed.** The newest version's unit was taken at first, as Avro's readers do. Independent testing then moved from milliseconds to microseconds, and the oldest rows went from 2023 to 1970. A real change cannot be told from a correction.

**Cost.** A second unit has every file read once, and those rows kept whole, also where their cells are right.

**Test.** `TestALongThatBecomesATimeIsInItsFirstUnitOrHasAnError`.
