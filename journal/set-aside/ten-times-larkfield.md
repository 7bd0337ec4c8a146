# Ten times Larkfield

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The question.** What do 15M events/s need, on 200,000 partitions of 5,000 topics, from 50,000 producers, for 2,000 groups? That rate was never run. All the counts were, [on separate machines](tenfold-on-separate-machines.md), and missed the promised times.

## The workload

`tarn load --workload tenfold` had to settle what the target leaves open.

- Rates follow Zipf's law with an exponent of one, and partitions follow rates. So even the last topic is busy, which is the harder case for tables.
- A family of topics with four times the traffic has twice the producers. The first is then about a Larkfield in one topic. In proportion, it would have 5,500 producers on 21,500 partitions, and 120 million pairs to remember.
- Compacted topics are really compacted. The checker notes each gap, and at the end requires a later event of that key. Tombstones are left to the workload `compacted`.
- There is no replaying group. Three passes of groups read every event, and the end of the run reads partitions again.

## Two sizes

Six brokers in three zones, two compactors and three members, at a fiftieth of the events. Three runs of 24 s each, from a cold start, on 4 and on 18 virtual cores of a machine whose host took much of them.

| Medians | Scale 0.01 | Scale 0.1 | Times |
|---|---|---|---|
| Cores: brokers; compactors; catalog | 1.2; 0.28; 0.63 | 7.6; 1.8; 1.7 | 6.5; 6.6; 2.8 |
| PUTs; GETs; transactions a second | 94; 432; 103 | 528; 2,858; 384 | 5.6; 6.6; 3.7 |
| Largest broker; compactor; member, MiB | 243; 180; 293 | 1,423; 657; 572 | 5.9; 3.7; 2.0 |
| Send to consume, p99 of each run, ms | 1,077; 819; 921 | 4,303; 1,464; 1,225 | |
| Table lag at most, s | 8.2 | 10.3 | |

Nothing grew faster than the counts, but the fixed costs of the small run flatter that. **All three large runs and one small one missed the promised second.** No other promise was broken.
The large runs kept 14 to 16 of their 18 cores busy. Before [connections were made small](../many-clients.md), their largest broker had 1,706 to 1,860 MiB.

At a fiftieth of the rate nearly every request has one event, so an event costs brokers 250 µs, and not 20. The profile is flat: a fifth is system calls.

## One hot partition

`--scale 0.0002 --rate 175000 --hot-rate 168000 --producers 60` gives one partition about 50 MB/s, which four groups read. Nothing had to change.
Over 150 s the p99 was 328 ms and the lag 8.0 s, on 0.43 cores of a broker and 0.46 of a compactor. That ended before the first large merge was due.
Three runs of 24 s on the machine above had 1,018, 645 and 596 ms.

## Computed for 15M events/s

The unit costs are from 15 s of [the peak on separate machines](../peak-on-claims.md), and the prices are those of `bench/bill`. A month has 12 million GiB.

| | How | Result | A month |
|---|---|---|---|
| Brokers | 235 writers of 64,000 events/s, and 35 spares, with two cores each. At 20 µs an event they use 310 | 540 cores | $17,000 |
| Compactors | A core for 45,000 events/s. At 11 µs they use 170 | 330 cores | $11,000 |
| Catalog | Three of 16 cores | 48 cores | $1,500 |
| PUTs | Ten flushes a second with twins, and [1,000 for tables](unread-tables.md) | 5,700 a second | $74,000 |
| GETs | 3.9 for each segment by other zones, and one for each of its eight bands by compactors | 28,000 a second | $29,000 |
| Storage | Seven days, at a fifth of 330 B, as Larkfield's events shrink | 610 TB | $13,000 |
| Between zones | For each event: 11 B of offers, 17 B of entries, and 11 B of clients at another zone's broker | 0.6 GB/s | $28,000 |

That is $173,000, or **$0.0145 a GiB, against an aim of $0.007**. Five flushes a second without twins give $0.0095, and a longer tail.

## What would break next

The catalog's reads are too many already, at any rate. After them:

1. **The catalog's bytes.** An entry takes 6.4 B for each batch at the peak, and [about 8 with this many producers](upkeep-at-scale.md). That is 96 to 129 MB/s, and its budget is 10. Producers that put ten events in a batch would nearly fit. Otherwise fingerprints and timestamps must move from entries into blocks, which is not built.
2. **The transcript of entries**, which one node reads, and **the plan of routes**, which every broker is sent whole.
3. **Connections**, at low rates. Each producer of a wide topic connects to every writer of its zone that has a lane of it.
