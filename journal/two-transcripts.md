# Keys and entries have a transcript each

**Status:** partly. The two halves stand. Offset commits no longer depend on them ([offset-records](offset-records.md)).

## The problem

One node copied all entries and all other keys into one image, up to ten times a second, and listed the bucket after each. At 200 brokers it managed about one a second.
Events no longer wait for it, but new topics, schemas, users and groups' first commits do. And a cluster with ten events a second paid for ten twinned PUTs and ten listings.

## Options

| Option | A waiter at the peak | Ten events a second | Why not |
|---|---|---|---|
| One image, twice a second | Behind two images of 12 MB, and longer on a starved node | Two PUTs a second | A slow step makes the next one larger |
| Copy only the entries whose segments are about to be swept | Nothing | Next to nothing | Cheapest, since a busy band has trimmed those by then. But for 45 s a trailer is an entry's only record, and one lost segment strands all after it |
| **Images of keys, and images of entries** | One small PUT | 0.4 PUTs a second | |

Only the last was built. The others' figures are worked out from 1,900 entries and 12 MB a second.

## What each part gains

- **Asking.** The holder looks for changed keys every 400 ms. A node that waits writes a hint, and the holder makes no pause. So a wait is the image under way and one more, and an idle holder is no longer replaced after 500 ms to get a cursor moved.
- **The lease in place of a listing** takes one request of two off that wait, and images go on while listings hang. Backups and marks still list, and wait.
- **Eight names for an image,** so that a hedge goes to another part of the store. Twins are gone: no acknowledgement waits.
- **Entries are copied as they are,** checked but not encoded again. A second of the peak takes 62 ms of one core, with the catalog and the store in memory (`BenchmarkASecondOfThePeaksEntries`).
  An image ends at 16 MiB, so a backlog keeps all its producers, where it used to lose those beyond 32 MiB.
- **An image of entries is stored twice** and no longer repeated in the next. The upload is the same, 24 MB a second at the peak, but it is compressed once, and a restore reads half as much.
- **Marks every 10 s,** not 2. A mark is nine requests, so that was $58 a month and is $12. Running nodes notice a bucket that was put back that much later.
- **A large catalog's transcript begins with a backup in parts,** and not with one image of all values.

## Measured

`tarn up` with three brokers, one compactor and one topic, by the store's own counters. One run each.

| | Requests a second | |
|---|---|---|
| Ten events a second, no consumer | 9.3 PUTs, 0.9 LISTs, 7.8 GETs | $140 a month in all. A group that commits without pause would add 2.5 PUTs, or $32 |
| Idle, from 120 s on | 0.4 PUTs, 0.45 LISTs, 0.2 others | No image. The PUTs are the sweep's marks |

In another idle minute, while the nodes were starved of CPU, there were 3.4 PUTs a second. We did not find out which.

## What stayed

We expected to delete the quick replacing of a holder. But a group's progress is promised to be in the bucket within a second, also when the holder dies, and that takes a patience of 600 ms.
It now applies only to keys, and no longer to checkpoints. Entries and backups have a turn of their own with 15 s of patience, so a hasty takeover moves no heavy work onto a broker.
