# W7: valid batches swelled eightfold outside the memory budget

**How it showed.** 300 connections each sent 1 MB of empty records, every other without a timestamp. The broker reached 5,960 MiB of its 2,560.

**Cause.** Records whose timestamps are far apart cannot share a batch, so each gets a header of 61 bytes. Budgets and segments counted the bytes that were sent.

**Fix.** `record.Parse` works out the most that a batch can swell. That counts like decompressing: it is claimed before the batch is submitted, and against the request's 32 MiB. Segments are cut by it too.

**Test.** `TestBatchesAreChargedWhatTheySwellTo`.

**Cost.** One batch of over half a million such records is `MESSAGE_TOO_LARGE`.
