# A restore from a file made a hole for each refused event, and salvaged it

**Found by** an independent check of clients' records against the promises.

**How it showed.** Twenty events were acknowledged and twenty refused. After a restore from a file the partition ended at 40, and the refused ones could be read from the salvage topic.

**Cause.** An entry names a block only if it gives it an offset. So a block of nothing but refusals or retries passed for a stray one, though its claim was read and taken.

**Fix.** A claim that the restore takes settles all blocks of its band in its segment, since at most one claim for those is committed (`noteBarren`). A stranded claim that gives the block offsets still has it salvaged.

**Not chosen.** Noting refusals in the trailer is a new format for what the claim already says.

**Cost.** One more item in the restore's memory for each claim. A block that was refused without any claim, or whose claim the restore cannot take, is still in doubt, and is salvaged.

**Test.** `TestARestoreFromAFileNeitherSkipsNorSalvagesRefusedEvents`.
