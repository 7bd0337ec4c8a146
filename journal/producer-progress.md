# Where producers' progress is kept

**Status:** partly. A large entry now leaves this in its claim ([lean-entries](lean-entries.md)).

## The problem

To deduplicate, a broker must know who sent every batch that a lane has accepted, whichever broker wrote it. At one record
a batch that is one item for each event. It can go into the entry, where it loads the catalog, or into the segment, where it
is almost free to write and slow to read.

## Both, on real processes

In the entry, an item is the difference from the last producer id and nothing else, since an accepted batch can only have
its producer's next sequence number. In af3109e the list follows each block in the segment instead, and a broker that needs
another's entry fetches it. That commit was removed in 7f84176.

Two brokers, 75,000 events/s from 120 producers over 1,000 partitions for 50 s, the `standard` store. One broker is killed
after about 40 s, and restarted. Three runs each, alternately, on six cores of a busy machine.

| | In the entry | In the segment |
|---|---|---|
| Catalog bytes written for each event | 2.35 | **0.75** |
| Segment bytes for each event | 201 | 206 |
| Catalog, cores | 0.61, 0.56, 0.66 | 0.66, 0.58, 0.63 |
| GETs a second, over the run | **79, 90, 90** | 305, 297, 306 |
| Longest wait for an acknowledgement after the kill, s | **1.5, 1.5, 1.4** | 3.4, 3.2, 3.4 |
| Send to consume over the run, p99 ms | **626, 615, 707** | 1,588, 1,542, 1,815 |

## The choice

The entry. The segment saves two thirds of the catalog's bytes and none of its CPU, which goes by transactions and keys. At
Larkfield's peak the catalog was written at 5.6 MB/s of the 10 that it is allowed, so that saving buys nothing. It is paid
for when it hurts most: a broker that takes over a lane needs a GET for each of up to 256 entries, and every lost race
needs one too. The sweep would also have to keep segments until their lane's next checkpoint, which the experiment left out.

We would look again if the catalog ran out of bytes before keys, at about three times the events for each lane.

## What the state costs

A producer takes 81 bytes of heap for each partition, map and all, when it writes to all twenty partitions of a lane
(`TestAProducerCostsUnder100BytesInEachPartition`). One that writes to a single partition of a lane has nobody to share
its entry in the map with, and by the structures' sizes takes about twice that.
