# The shape of the file index

**Status:** stands.

## The problem

After seven days of Larkfield's traffic, `app_events` has some 70,000 files, and the index needs an offset range for each of their 320
partitions: 22 million ranges. A commit changes it every three seconds, merging replaces stretches near its end, expiry cuts its front,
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

[docs/compactor.md](runs-other.md#after-seven-days-simulated) has the figures. A cold seek reads 2.8 times the index that it does
after an hour, since there is a second level and its pages are full. We left that: at 10 ms a MiB it is 2 ms of 838, and the whole seek
takes 1.57 times as long. A smaller fanout would save bytes and add a request, which costs fifty times as much.

What the benchmark got wrong on the way:

- **It assumed 55 bytes an event** and the peak all day, and gave 128,634 files; the table above is from then. Files really take 135.
- **It lost files silently.** With real sizes it gave 189,017 files, but they came to 58.4 TB where the traffic makes 60.9. It proposes many
  files of a band at once, which are taken in the order of their names, and a name's counter is not padded. So now and then a band's files
  were dropped as stale, and all its later ones. It now fails unless all that it proposed is committed. The true count would have left
  almost no room, so merged files went from 340 to 352 MiB.
- **It charged a broker's start for the benchmark's own heap.** The CPU ratio was 1.54 and 2.18 in two runs, with the same requests and
  bytes. With the collector off it was 1.71 and 0.95, so it is still mostly noise.

## Small tables

With 2,000 topics the store took 1,249 PUTs a second, five for each fold of a table. One of the five was a head of a few kilobytes, so
a head of up to 8 KiB is now in the root.
