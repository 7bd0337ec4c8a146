# T5: frequent DeleteRecords kept a table from committing

**How it showed.** Sixteen consumers each deleted from their partition as soon as they had dealt with an event. In 75 s two commits applied and 162 lost
their race, the table was 59 s behind, and 362 of the 1,038 calls failed.

**Cause.** DeleteRecords and a commit both upload and then swap the table's root. A commit uploads more, so it nearly always lost, and then started again from nothing.
The calls lost to each other in the same way, and gave up after eight tries.

**Fix.** A commit, or a rebuild of the metadata, that finds only the starts changed keeps its uploads, takes the higher start of each partition, and swaps again (`index.Reader.Rebase`).
A broker joins its calls for one topic into one swap (`expire.Queue`), and then leaves the root alone for twice as long as that took, or a second. Losing to another broker no longer counts among the eight tries,
and is followed by no growing backoff: with one, the test below once saw one of three brokers lose for eight seconds.

**Test.** `TestATopicThatIsUsedAsAQueueKeepsItsLag`, with one broker and three, with and without retention that raises starts too. It fails without either half of the fix.
On real processes the lag was then 5 s, no commit lost, and none of 2,341 calls failed. That topic had `table.retention.ms=-1`: otherwise deleted rows leave the table, and its count of rows does not tell its lag.
With the default settings, and the lag taken from each partition's highest offset in the table, it was 5.5 s; no commit lost, none of 1,267 calls failed, and no start went back.
`TestRebaseTakesTheHigherStartsAndUndoesNoCommit` covers a second compactor, whose commit a rebase must not undo.

**Cost.** A DeleteRecords that closely follows another for its topic waits for up to a second longer.
