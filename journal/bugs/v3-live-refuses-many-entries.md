# V3, P8: `live` was refused after 100,000 entries, however few their bytes

**How it showed.** A topic of 8,000 partitions with a long `table.lag.ms` got "the tail is too large" for 2 MB of events, on a healthy cluster.
So did a wide topic within a minute of its compactors' stop.

**Cause.** A load held all of the tail's entries at once, so it had a bound on their number.

**Fix.** `2c366c1` had mended it: a load reads only the two ends of each lane's tail, and its parts read their entries a page at a time. The case passed when it was played there.
A tail whose list of folded files outgrows 2% of the broker's memory is still refused: see [the bounds](../../docs/use/tables.md).

**Test.** `TestTailOfManyEntriesIsNotRefused` loads a tail of 101,000 entries.

**Cost.** None is known.
