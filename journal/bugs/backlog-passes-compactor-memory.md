# A backlog of large events took a compactor past its memory

**How it showed.** Events of 100 kB were offered at 60 MB a second while the store hung for 15 s. Catching up, a compactor with `--memory-mib 1024` held 1,083 MiB, once, on a busy machine.

**Cause.** A batch reserved 24 MiB for its page group. A heap profile showed about 45 for long texts, which are also there as pages, compressed, and again as they are read back.
So too many batches ran at once, and left the collector little room.

**Fix.** A batch reserves 48 MiB for that. With twenty threads on four cores, the most that outlived a collection fell from about 760 MiB to 649, in one run.

**Test.** `TestABatchOfLongTextsReservesWhatItsBuffersTake`.

**Cost.** Fewer batches run at once when memory is what bounds them. What that does to catching up was not measured.
At first that broke `TestALargeTableHoldsUpNoOther` in every run: a large table's batches kept the memory through slow uploads, and others lagged by 15.75 s.
So the page group's part is now given back once the files are encoded, and they lag by under 12 s again.

**Not shown.** The peak itself did not pass the bound again, even without the fix: 957 to 1,009 MiB in five runs, and 956 with it. The collector's limit is soft, so a starved one can still overshoot. It has since got [more slack](t8-millions-of-headers.md#too-little-slack).

**A bug of that second fix.** It took a file to be no larger than its stored blocks. But text that is repeated in several fields compresses in a block, and not across columns: 2 MiB became a file of 16.
With stalled uploads, a contrived round held 1,431 MiB where 614 were allowed. Twice the files' size now stays reserved, and it holds 345. `TestFilesThatWaitForTheStoreStayWithinMemory` shows it.
A reservation never grows, so files can still be a little larger than it. With whole batches of one random text in 26 fields, 510 MiB of files waited, and the heap held 649 of the 691 that work and idle buffers may have.
`TestFailedUploadsOfBatchesBeyondTheMemoryGiveItAllBack` holds that no reservation waits for ever or is lost.
