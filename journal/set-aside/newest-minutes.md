# Why scans of the newest minutes stay slow

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The aim** was at most twice the time of plain Parquet. **It is missed**, and nothing was changed.

DuckDB 1.5.5, in a new session each time, counted 574,325 driver positions by city. They were 145 s of events, in 30 folded files, on the `standard` store and a busy machine.

| | Threads | Requests for data | Seconds, in five runs |
|---|---|---|---|
| The same rows in one plain file | 8 | 4 | 0.35, 0.37, 0.38, 0.43, 1.44 |
| Tarn | 8 | 91 | 2.3, 2.4, 3.2, 4.1, 5.7 |
| | 16 | 90 | 1.6, 2.6, 3.4, 3.8, 4.7 |
| | 32 | 91 | 0.85, 0.93, 1.5, 2.4, 5.6 |
| | 64 | 90 | 2.0, 2.2, 3.6, 3.9, 6.4 |

A file costs three GETs, for its footer and two columns, as the plain one does. So the layout has nothing left to give.

**A wrong guess: that more threads would hide the files.** The store makes 2% of requests wait 0.4 to 5 s, and DuckDB never asks twice. Of 100 GETs, one is that slow in seven queries of eight.
Even the luckiest run took 2.2 times as long, since Iceberg's list and manifests are two more trips in a row.

| Option | Why not |
|---|---|
| Merge each half minute, and again when a file is full | Argued. Five minutes would still be 15 files, and every row would be written a third time: a quarter more [for compactors](compactor-cpu.md), which are what limits the peak |
| [Links](live-round-trips.md) to the brokers, which do ask twice, for all recent files | Argued. Analysts' bytes would then cross the producers' network |

A session that asks again reads only the new files, and `table.lag.ms` makes fewer. `tarn sql` asks twice, and reads 64 files at once.
