# Compactors scrub their own bands, in two passes that share one rate

**Status:** partly. The two passes stand. Most files are checked by their sums, and not rendered ([placed-sum](placed-sum.md)).

**Problem.** Damage to an object that nobody reads was found only if somebody ran `tarn check`. By then the inputs from which it could be made again were long swept.

- **Two passes.** At 4 MiB a second, ten compactors need 17 days for Larkfield's 61 TB (computed). A lost checkpoint or a deleted file cannot wait for that, and costs little to find.
  Taking turns by steps would give a 352 MiB file as much weight as a lane, so the pass that has read fewer bytes goes next.
- **The whole check, and not only the CRCs.** It is the one that `tarn check` and `tarn repair` use, so the three cannot disagree, and it covers Parquet's footer. On an idle cluster with Larkfield's files it took 0.14 of a
  core at the default rate (one profile of 15 s).
- **A file is read at full speed, and paid for afterwards.** Read at the rate, it would hold a merge's memory for a minute and a half.
- **A pass stops where the chain ended when it came to it.** A busy table gains files faster than they are read.
- **It mends nothing.** A repair drops snapshots and may pause a table, and damage has a cause that somebody should look for.
- **Iceberg metadata is left to the committers' audit.** Reading every snapshot of a busy table would take over a minute of the rate (computed), and the audit can also rebuild.

**A wrong guess.** An object that two tries in a row could not find was called lost. If the first was a bad read and the sweep came before the second, that was a false alarm.
Only answers that the store has repeated count now.
