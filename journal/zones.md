# Keeping clients in their zone

**Status:** partly. The zone in the client id stands. Zones no longer race for a lane: each has a seat in a cell ([cells](cells.md)), with one [sequencer](sequencer.md).

## The problem

Traffic between zones costs more than the store does. Kafka can keep a consumer in its zone, but a producer must reach the leader.
Tarn has none, so routing can name a broker in each zone for every lane. The price is that a lane then has a writer in each zone,
and their commits conflict.

## What it cost at first

`tarn load --scale 0.05 --duration 40s --no-schemas` (75,000 events/s, 1,000 partitions) on three brokers in three zones, three catalog
members and the `standard` store. One run each, on the same cluster, on 32 cores with a load average of about 90. Neither had a violation.

| Clients | Send to consume p50 ms | p99 ms | Catalog transactions/s | GETs/s | Broker cores | Conflicts on one broker |
|---|---|---|---|---|---|---|
| Without zones | 312 | 584 | 36 | 86 | 1.02 | 37 |
| In three zones | 414 | 748 | 71 | 187 | 1.55 | 9,076 |

Both kept the promise of one second. The extra GETs are inherent: a consumer's broker holds only its own zone's third of the tail.

At five times that, with typed tables and a replay: `bench/zones 0.25 60` at `c4e76cd`, on a quiet 32-core machine. That is 375,000 events/s
over 5,000 partitions, with two brokers in each zone. One run, in which every promise was kept.

| Send to consume p50 / p99 / p99.9, ms | Table lag | Catalog transactions/s | Keys/s | MB/s | Conflicts/s | GETs/s | Cores: brokers / catalog |
|---|---|---|---|---|---|---|---|
| 421 / 718 / 866 | 9.9 s | 310 of 3,000 | 5,389 of 25,000 | 1.72 of 10 | 5,725 | 2,030 | 7.8 / 2.8 |

Conflicts are not rare: there are as many as there are keys written. Keys follow lanes times zones, so scale 1 should write about 21,600 a
second, which is inside the budget with little room. That was not run.

## The choice

The zone goes in the client id, the one setting that every client sends with Metadata. `client.rack` reaches only Fetch, and does
nothing for producers. A group keeps one coordinator for all zones, since its members must meet somewhere.

## Making it cheaper

Users will run with zones, and that was the slowest mode. Few writers and twinned PUTs helped it as they helped the rest. What was left was peculiar to it:

| What we saw | Change |
|---|---|
| A consumer was woken by each entry and again by each load, and walked all its partitions every time | Another zone's segment is fetched, with a twin, as soon as its entries are seen. Consumers wake once, when it is there (`read/preload.go`) |
| With a watch for each lane, a segment's entries arrived too far apart to share a GET | One watch for each run of neighbouring lanes (`read/feed.go`) |
| Nearly every commit was lost once, to entries that the broker's watch had already brought | The writer applies those first |
| A segment took 1.8 transactions, because its lanes were not all sequenced within the committer's millisecond. Other zones made as many GETs | The committer waits for them, 5 ms at most. Now 1.2 |
| Reads and watches went to the catalog's leader, in whichever zone | They go to the member in the node's own zone while it is prompt (`--catalog-zones`) |

`bench/shape --zones --seconds 42`, alternately on a 32-core machine that ran nothing else. Its host held the cores back, by far the most in the first three rows. No run had a violation.

| Servers | p50 / p99 / p99.9, ms | Events a core-second | µs an event: broker / compactor / catalog | Conflicts/s | Bytes that cross a zone: of all / of Kafka's |
|---|---|---|---|---|---|
| `0abc5be` | 410 / 739 / 884 | 11,800 | 53.3 / 17.4 / 14.0 | 1,177 | 1.68% / 2.7% |
| `d838c92` | 311 / 492 / 681 | 16,570 | 25.6 / 20.9 / 13.8 | 543 | 0.82% / 1.5% |
| `0abc5be` | 385 / 670 / 790 | 13,750 | 43.6 / 15.0 / 14.1 | 1,187 | 1.72% / 2.8% |
| `d838c92` | 296 / 420 / 482 | 16,920 | 24.4 / 21.4 / 13.4 | 518 | 0.80% / 1.5% |
| `0abc5be` | 385 / 730 / 910 | 15,790 | 37.9 / 13.3 / 12.2 | 1,200 | 1.55% / 2.5% |
| `d838c92` | 299 / 428 / 517 | 16,460 | 24.6 / 22.6 / 13.6 | 578 | 0.81% / 1.5% |

"All" includes the bytes to and from the store, which is in no zone. Clients' own bytes are a hundredth of what crosses. The rest is the catalog: commits on their way to its leader, and from there to the other members.

The p99 of 450 ms was met in two runs of three. **The efficiency was missed: 1.2 times by the medians, and 1.04 in the calmest pair, against a target of 1.7.**
Brokers gained 1.8 times, but compactors cost half as much again as they did, and the catalog gained nothing.

## What is left

A lane gets an entry from each zone in each flush, and flushes are now twice as frequent. That is 2,560 keys a second in this shape, so about 31,000 at the peak, where the catalog's budget is 25,000. It was not run at that size.
`--min-flush-after 125ms` should bring it within the budget, for some 25 ms of p99. Wider lanes, or one entry for a run of lanes, would cut the catalog's CPU, its traffic between zones and the cost of small blocks together. Neither was built.
