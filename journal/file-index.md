# The shape of the file index

## The problem

After seven days of Larkfield's peak, `app_events` has some 55,000 files, and the index needs an offset range for each of their 320
partitions: 17 million ranges. A commit changes it every three seconds, merging replaces stretches near its end, expiry cuts its front,
and a broker wants one partition of it. None of these may cost more than twice what it does after an hour.

## Bands

If a file could hold any lanes, a merge would have to find a place for its output that keeps every partition's files in order, and there
may be none: a file that lies between two inputs can follow the first in one lane and precede the second in another. Expiry has the same
trouble. So a file holds one fixed band of 16 lanes. Each band is then one list, all three edits are one splice, and a broker reads only
its partition's band. Sixteen is arithmetic, not measured: 1,000 lanes make 63 bands, enough for 40 compactors, and with the 50 small
topics 35 files a second. The price is that one band cannot be shared between machines.

## Options for a band's list

`bench/aging`, simulated; the largest table; one run each, on a busy machine, so CPU is rough and counts are exact. The options differ
only in `maxHeadFiles`, the number of files that stay in the object which every commit rewrites.

| In the head | KiB written a commit, 1 h | 7 h | Requests a commit, 7 h | CPU ms a commit, 1 h | 7 h | GETs a seek, 1 h | 7 h |
|---|---|---|---|---|---|---|---|
| All files, no tree | 4,174 | 7,996 | 4.2 | 38 | 55 | 3.0 | 3.0 |
| 96, the rest in a tree | 2,943 | 3,060 | 5.4 | 33 | 33 | 4.0 | 4.9 |
| **24, the rest in a tree** | **1,727** | **1,752** | 7.8 | 27 | 26 | 4.0 | 5.0 |

The flat list is the simplest and has the quickest seek, but has doubled by the seventh hour. A larger head lets most merges finish
without touching the tree, which saves two requests a commit and costs 1.3 MiB. We took the smaller head: the requests go out side by
side, and the bytes are also decoded by every broker that reads a recent file.

## Seven days

    go test ./bench/aging -v -timeout 30m -args -days 7 -dump FOLDER

Simulated: the real commit, merge policy and expiry in virtual time, with no events, at an assumed 55 stored bytes an event. The run was
made before small heads moved into the root, which does not affect the largest table.

| | After 1 h | After 169 h | Ratio |
|---|---|---|---|
| A commit: CPU ms, with proposing | 31.6 | 34.0 | 1.07 |
| A commit: requests | 6.7 | 8.4 | 1.26 |
| A commit: KiB written | 1,727 | 1,981 | 1.15 |
| A cold seek: GETs in a row | 4.0 | 5.0 | 1.25 |
| A cold seek: KiB of index read | 101 | 247 | 2.46 |
| All tables' keys in the catalog, KiB | 92 | 99 | 1.07 |
| Table files | 1,786 | 128,634 | |
| Index and Iceberg metadata, MiB | 197 | 1,162 | |

A seek reads two and a half times the bytes, but at 100 ms a request and 10 ms a MiB it is the requests that count. A broker's start
reads no index, only roots. With that metadata in the `standard` store, PyIceberg planned one-hour queries in 0.9 to 1.2 s, and the
newest hour, with its 1,879 files, in 2.3 s (`bench/aging/plan.py`).

**The assumption is too kind.** `tarn load`'s events have so far taken 140 bytes each in folded files. At that size there would be
about 2.5 times as many files, which is over our aim of 200,000 even if all had 512 MiB.

## Small tables

With 2,000 topics the store took 1,249 PUTs a second, five for each fold of a table. One of the five was a head of a few kilobytes, so
a head of up to 8 KiB is now in the root.
