# What to merge

**Status:** stands.

## The problem

Every rewrite of a row costs CPU, a GET and a PUT, and keeps a second copy for two grace periods. Few rewrites want a long wait; queries
want few files. Figures are from the policy alone, run over three hours of files by the tests in `internal/table/merge/plan_test.go`.

## The choice

- **A busy band skips the tiers.** A full band of Larkfield fills a file in a few minutes, so its folded files wait for that and are
  rewritten once, at any grace period. The price is about a hundred small files in each such band at worst. Merging on the grace period
  first would rewrite every row twice whenever the grace period is short, as it is in every benchmark that has to fit a disk.
- **Other bands have tiers by rows, not by bytes.** A tiny file is mostly footer, so its size says little about what a merge gains. At
  the default grace period a small table's rows are rewritten at most twice, and it ends with one file an hour.
- **352 MiB of inputs**, not 256. A week of Larkfield is 61 TB when merged, which would be 227,000 files of 256 MiB; the aging benchmark
  gives 188,594. More would not fit: the store takes an object in one piece, so a merge holds its whole output, and two merges must fit
  so that one computes while the other uploads.
- **A file spans at most a quarter of the retention.** Otherwise a short retention would never expire anything, because old rows would
  keep being merged with new ones.

What one rewrite costs, and why it encodes rows again, is in [merging-table-files.md](merging-table-files.md).

## On real processes

    bench/run --brokers 4 --compactors 1 --grace 10s -- --rate 100000 --producers 40 --partitions 800 --duration 110s --untimed

gives `app_events` one band of 40,000 events a second. At d57f18f the run made merged files of 304 and 326 MiB, with no violation, and
`tarn check --depth names` found nothing. The compactor reached 2,457 MiB of its 2,816.

## Merging while behind

Merges first stood still for as long as any band was behind. A compactor that is short of cores is behind for good, so it never merged: on two cores with the race
detector, a test of expiry under load saw no merge in about half its runs. In virtual time, on a store so slow that every round is late, a table had 79 files after 135 s.

| Option | Result |
|---|---|
| Do not give way at all | Up to 64 chains would take cores from folding just when it needs them. Not built |
| Merge once a chain has very many files | Files still pile up first, and a small cluster may never get there. Not built |
| **Each merge gives way for 5 s in all, and then they go on one at a time** | Chosen. The same table has 24 to 28 files (five runs) |

What that one merge costs a backlog that is being folded was not measured.

## Files of 600 MiB

At the peak around the clock, 352 MiB left 366,323 files after a week, and the aim is 200,000. With [page groups](page-groups.md) an input lies by column, so a
merge needs all of its inputs at once, and its output overwrites them in one buffer.

| Option | Result |
|---|---|
| Stream the output, in a multipart upload | Argued. The inputs would still have to be held, or be fetched in thirty times the GETs |
| **736 MiB of inputs, one merge at a time, and two of 298 MiB when a band is behind** | 178,936 files; with the daily wave 100,388 |

    bench/run --brokers 2 --compactors 1 --grace 10s -- --workload json-only --rate 108000 --partitions 480 --producers 36 --duration 230s --untimed

made files of 626 and 643 MiB, 43 s apart, with no violation and a table lag of 8.7 s at most. The compactor reached 2,580 MiB of its 2,816. So one merge at a time
takes about 18 MB/s, which is the folded files of 125,000 events/s, or five bands at the peak. Merging two at a time was not measured.

The price is twice as many unmerged files in a busy band. A file of 221 MiB or more is left alone: at three quarters of the new target, an upgrade would have
merged every old file again. That run also needed a fix to the stand-in store, which had come to cut off any PUT of more than about 50 MB. No test had made one.
