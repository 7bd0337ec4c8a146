# Routing by band, and choosing its sequencer

**Status:** replaced by [cells](cells.md).

## The problem

A segment makes one catalog entry for each band that it touches, and one GET for each reader of that band: two other zones and a compactor. Routing knew nothing of bands.
A new topic got a writer for every four lanes in each zone, so a cold fleet would have made twice the entries and GETs that it needs. And each band needs one sequencer for all zones.

## Lanes

The figures are from `route/bands_test.go`: the planner on 200 brokers in three zones, with 63 bands and 1.5M events/s. They count the entries when every writer of one zone flushes once, so 63 is the floor.

| Change | Without it | With it |
|---|---|---|
| A new topic's runs end at multiples of their length, which in three zones is a whole band. A small topic joins the writer of the lane before it, unless that would become the heaviest | 125 at a cold start, with runs of four | 68, on 174 writers |
| When lanes move anyway, a split band goes to one writer if both stay within 14% of the mean | 67 on 24 writers | 63 |

A hot band is still split, because balance comes first. Clients that name no zone still start on a writer for every four lanes: a whole band would be 24,000 events/s, which is nearly all that some writers have carried.
Planning in bands only was not built. A small cluster has one or two bands, and needs several writers for them.

## Sequencers

| Option | |
|---|---|
| Rank all brokers by a hash of the band | No state, but the sequencer is seldom a writer, so every band depends on one more broker. Not built |
| Store each band's sequencer in the plan | A dead one would need a rule of its own, beside the one for its lanes. Not built |
| **Store whose writer it is: a zone's, or the whole cluster's** | Chosen. It then follows the lanes at a death and a drain, and is spread as the writers are |

Only the brokers' reports tell whether clients name zones. So every band starts with the whole cluster's writer, and if that gets none of its events, the planner moves 8% of the bands at a time to a writer that does.
It does so only in calm, since such a sequencer costs no more than one round trip for one more zone. In the test no zone has over 40% of the bands, and no machine over five.
A broker that is on trial after being slow keeps its lanes, and sequences none of them.

**A wrong guess:** that a sequencer should also follow at every move. At the peak on separate machines lanes moved in 31 steps within four minutes, bands changed hands 3.3 times a second, and 14% of claims were late, against 1% at rest.
So the plan now keeps each band's sequencer while lanes move, unless a surge finds it full or with over eight bands. And a pool with over twice the writers that it needs is not packed anew until they are released. Neither was measured apart.

## Tried, and not taken: one writer on each machine at first

A machine's brokers share its cores and its link, so a cold cluster could start with 42 writers and not 174. [The patch](routing-by-band-one-writer-a-machine.patch) does that.
On [the fleet on one machine](fleet-on-one-machine.md), at 150,000 events/s, it first did no better: a p50 of 0.8 to 3.5 s in the first 16 s, against 1.1 to 1.9. The planner packed the topics anew from the third second on, and at each step 600 producers fetched their metadata.
With that packing switched off, the p50 was 0.7 to 1.1 s. That is one run each, on a shared machine. It was still late, and brokers whose limits are their own, as in containers, would meet a cold peak with a fourth of the writers.
