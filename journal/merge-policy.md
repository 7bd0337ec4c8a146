# What to merge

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
