# When to hedge a request to the object store

**Status:** partly. The policy stands. Hedges of a segment take other names ([copies-of-a-segment](copies-of-a-segment.md)), and have a budget ([bounded-health-checks](bounded-health-checks.md)).

## The problem

A broker commits segments in order, so a slow PUT delays every segment behind it. On the `standard` store 2% of requests
take 0.4 to 5 s. With retries alone, the p99 wait for "this PUT and all before it" is 3.9 s, against a promise of 1 s from
send to consume.

## Options

The real hedging code ran in virtual time against the stand-in's own draws: 100,000 segments of 1 MiB, one every 100 ms, with
every policy meeting the same fates. Times are until the segment and all earlier ones are stored, in ms.

    go test ./internal/storage/objstore -run DefaultPolicy -v -compare-policies

| Hedge after | Hedges | `standard` p99 | p99.9 | PUTs a segment | `storm` p99 | p99.9 | PUTs a segment |
|---|---|---|---|---|---|---|---|
| never | 0 | 3,883 | 4,701 | 1.010 | 4,528 | 4,936 | 1.052 |
| p92, or 1.8 medians | 1 | 301 | 996 | 1.090 | 1,468 | 3,311 | 1.166 |
| p92, or 1.8 medians | 2 | 292 | 387 | 1.092 | 550 | 1,122 | 1.178 |
| **p92, or 1.8 medians** | **3** | **292** | **384** | **1.092** | **527** | **728** | **1.179** |
| p92 alone | 3 | 292 | 384 | 1.092 | 1,003 | 1,421 | 1.157 |
| p80, or 1.8 medians | 3 | 266 | 352 | 1.212 | 430 | 597 | 1.281 |
| p95, or 1.8 medians | 3 | 308 | 406 | 1.061 | 527 | 728 | 1.179 |
| p97, or 2.5 medians | 3 | 348 | 459 | 1.043 | 676 | 939 | 1.165 |

## The choice

- **Three hedges.** The first fixes the p99 and the second the p99.9. The third does the same in a storm, for 0.001 PUTs a segment.
- **A quantile, bounded by the median.** In a storm a tenth of all requests are slow, so the p92 lies among them. The bound halves
  the storm's p99 and changes nothing on `standard`.
- **p92.** Going to p80 buys 26 ms for 11% more PUTs. Going to p97 saves 4.5% of them and costs 56 ms, which gathering,
  committing and fetching need if the whole path is to stay under half a second.

Against a real store process (`BenchmarkStore` in `test/`; 2,000 PUTs of 2 MiB, 64 at once, on a busy machine) single calls had
a p50 of 132 ms, a p99 of 339 ms and a p99.9 of 459 ms, at 1.096 requests a call. One PUT of 512 MiB took 5.3 s and was not hedged.

## Wrong guesses

- We first allowed two hedges, and expected a third to be waste. The storm's p99.9 says otherwise.
- The threshold was first exactly the quantile. Against a store that always takes the same time, every request then tied with its
  own threshold, was hedged, and used up the budget, so the one request that did hang waited 8 s. It now has a millisecond of slack.

## Large calls pay in bytes

Hedges were bounded by their number, so a broker's many small calls paid for hedging its few large ones. On a narrow link those are slow because of their size, and each got three hedges: 63% of all bytes in the fleet, and 152% in `TestHedgesAddFewBytesOnANarrowLink`.
A background call of 256 KiB or more, and three times the node's mean, now also needs bytes, of which a success earns a tenth. The test gives 10%. Earning 15%, as for requests, gave just over the 15% that is allowed.
At first the size alone decided. That took in nearly all of a compactor's reads, and at the peak compactors refused 141 hedges a second; we did not measure how many for this reason.
On 100 brokers with narrow links, background bytes were 10.9% by the size alone, and 17.1% with the mean, on a far busier machine. That is over the limit again, and one run each.
Segments and the tail's GETs are left out, since events wait for them.
