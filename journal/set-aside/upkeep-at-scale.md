# The jobs that concern a whole cluster

**Status:** [set aside](../work-set-aside.md). Its sweep of tables came back in [resting-tables](../resting-tables.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

With 6,000 lanes every sweep and backup failed with "revision compacted", so nothing was deleted. The target is 200,000 partitions and 15M events a second.

`bench/upkeep` builds that in memory: 625 bands with 30 entries a second each, 5,000 tables that lag by 10 s, 50,000 producers and 2,000 groups.
Waits are simulated: the store takes 100 ms and 10 ms a MiB, and the catalog gives one job 100 MiB a second and keeps a revision for 10 s.
CPU times are from one run each on a busy machine. **Nothing writes while a job runs, each table has three files, and no real etcd was asked.**

| Job | Size | Waits, s | CPU, s | Read from the catalog, MB | Largest read, MB | Heap, MB |
|---|---|---|---|---|---|---|
| Sweep of the log | 0.1 | 2.0 → 0.8 | 0.6 → 0.1 | 130 → 2 | 8 → 1 | 8 → 0 |
| | 1 | **failed** → 2.6 | → 1.3 | over 1,030 → 21 | 10 | → 7 |
| Sweep of all tables, on one node | 0.1 | 26 | 0.7 | 1 | 1 | 6 |
| | 1 | 256 | 5.0 | 10 | 9 | 59 |
| Transcript of 15 s of entries | 0.1 | 3.7 | 1.5 | 186 | 7 | 15 |
| | 1 | **44** | 14 | 2,490 | 12 | 47 |
| Transcript of one changed key | 0.1; 1 | 0.1 | 0.00; 0.02 | 0.1; 0.6 | The same | 0 |
| Backup | 0.1 | 1.7 | 0.6 | 132 | 7 | 71 |
| | 1 | **failed** → 44 | → 6.6 | → 1,370 | 17 | → 683 |
| Quick scrub of one band | Either | 691 → 47 | 0.4 → 0.1 | 68 → 4 | 2 | 0 |
| `tarn check --depth names` | 0.1 | 46 → 28 | 6.5 → 3.5 | 2,200 → 262 | 2 | 559 → 103 |
| | 1 | 473 → 257 | 86 → 40 | 23,500 → 2,720 | 2 | 524 → 133 |
| Restore | 0.1 | 40 → 31 | 5.8 → 8.1 | | | 618 → 927 |
| | 1 | 373 → 148 | 105 → 83 | | | 5,900 → 4,600 |

A cell with one figure is from the new code, whose work there is the same. Each row's gain is from the change below that concerns it.

## The sweep of the log

A segment's name passes only from an entry to a spill of the same band. So after the horizon, each band may be read at a revision of its own. That ends the failures, but each pass would still read 1.2 GB.

| Option | Why not |
|---|---|
| Each band's compactor publishes the oldest generation that it needs | One stuck table would keep every segment of the cluster |
| Each publishes the names | A segment holds several bands, so one node must still join 190,000 names, and wait for the slowest |
| Remember the entries that have been read | Each is still read once: 120 MB a second |
| **Go by an earlier horizon** | |

Only the last was built. A pass notes the horizon and every band's head at one revision. No later entry can name a segment below that horizon, and by the next pass the earlier ones are in tables.
So it reads next to none. A pass takes the newest such *cutoff* that costs at most 4,096 entries more than the oldest, so a small cluster deletes as soon as before.
**A busy one keeps its segments 15 to 45 s longer,** and a restore has that many more to hold, which is its higher heap at a tenth.

Spills are read once while their tables stand still, with one request for neighbours. The topics and the tables' roots, 10 MB, are still read whole in each pass.

## The sweep of tables

Tables are divided by the first digits of their ids into 1, 16 or 256 shares, which compactors take by the usual hash. A share is one range of the catalog and one prefix of the bucket.
Giving each table to its committer was the other way. That takes a listing for each table however small, and nobody would look into the folders of deleted ones.

## The transcript

One node copies entries for about 2.6 times the peak. An anchor needed it to catch up, and the sweep needs anchors, so beyond that rate nothing would be deleted.
Now a round of images ends once each band is where it was when the round began. Bands trim their entries every 13 to 26 s, and the transcript could already pass those.

**So beyond 2.6 times the peak the transcript has gaps.** An entry is then in the catalog and its segment's trailer, and once trimmed in the checkpoint's objects, but may be in no image.
Sharing the copying by band would close them. It was not built: a restore goes on from one anchor, and would need one for each share.
A third of what a full image reads is thrown away and read again. An image of keys still lists all of them.

## Backups

A backup that would read over 128 MiB of entries takes its keys, waits 30 s, and then reads those entries that are still there. The others are in tables or spills,
so it is stored only after a newer image of the keys. The table has the worst case, in which none is trimmed meanwhile.
`tarn backup` cannot do so, since its file must stand alone. It still fails at this size.

Thousands of tables that are committed once a minute would have some 50,000 spills, each copied by two requests. Of more than 1,024, a backup now copies only those that outlast the one before.

A cluster that fell quiet waited 30 s before the backups that let its transcript go. After a starved compactor's backlog, that made the bucket shrink later than a test allows.
They now begin after 7.5 s, but on average once in five minutes, or a cluster with an event every 20 s would take 540 an hour. That costs up to 36 more backups an hour.
In one run each, the transcript went about 20 s after the last table file, where that had been 42.

## Reading a band once

Scrubbing and `tarn check` read a band once for each lane. They now try all lanes together, and go lane by lane only if something is wrong.
Consumers that catch up share a band's page. Sharing only pages that begin at the same position was tried first: sixteen lanes still read 2,250 keys for 500 entries,
since a reader began a new page after every 64.

A restore and the check list large folders in parts. A restore still holds every object's name, and every block of the segments that exist. The bench has 30 s of those, and a real cluster 75 to 100.

## Checking the rare paths

No small cluster takes them. So the simulation ran 100 seeds with the thresholds of cutoffs, shares, images and backups at or near zero, and found no violation.

## Thinner entries: not done

Bytes for each event, in an entry of 784 events with one to a batch:

| Producers in a lane | Fingerprints | Progress | Ends | Timestamps | Counts | The rest | All | With zstd |
|---|---|---|---|---|---|---|---|---|
| 30 | 4.0 | 1.6 | 1.0 | 0.4 | 0.4 | 0.4 | 7.8 | 7.7 |
| 240 | 4.0 | 2.0 | 1.0 | 0.5 | 0.4 | 0.4 | 8.2 | 8.1 |
| 2,400 | 4.0 | 2.3 | 1.0 | 0.5 | 0.4 | 0.4 | 8.6 | 8.5 |

The steps below are computed, for 240 producers. A model of the catalog has carried 46 MB a second.

| Step | Leaves | At 15M events/s | Costs |
|---|---|---|---|
| A producer is an index into its lane's list | 7.2 | 108 MB/s | An entry means nothing without that list |
| Ends only in every 32nd entry | 6.3 | 94 | The newest entry no longer tells where partitions end, which readers, folds, repairs and restores rely on |
| Fingerprints only in the segment | 2.3 | 34 | A new sequencer reads hundreds of trailers before it can judge a retry, and the sweep must keep segments until a checkpoint |
| Timestamps too | 1.8 | 27 | A search by time reads blocks |

So only moving the fingerprints would be enough, and that changes takeovers, checkpoints and the sweep's rule. They cannot be worked out again from the events, since they also say who wrote a batch.
Fingerprints and progress are paid for each batch, so producers that send ten events to a batch already cost under 3 B.
