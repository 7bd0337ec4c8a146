# When the store is slow, the queue stays in the node

**Status:** stands.

## The problem

[overloaded-store](overloaded-store.md) stopped retries from feeding a long queue, but nothing limited first attempts. Once the store's queue is
longer than a caller will wait, it works only on requests that have been given up. A single slow endpoint, for its part, kept its turn unless it failed outright.

The stand-in can now serve a fixed number of requests a second, in order, or delay those that come to one node.

## The design

Each node has two windows, like TCP's, with delay for the signal: one for segments and one for background calls. A window shrinks only when *all* calls
are slow, by Little's law to what would halve the wait, and triples in each round trip once they are quick. The background's shrinks first, so tables give way to the stream.

Requests that the segments' window has no room for wait in the broker. When the oldest has waited 4 s, all are refused. Refusing only the oldest would leave
gaps in producers' sequences, and the batches behind a gap would be uploaded only to be refused.

In virtual time 96% of an overloaded store's work was then of use to compactors (`TestAStoreThatIsSlowForEverybodyWastesLittleAndRecovers`), and 99% to a broker
(`TestSlowStoreKeepsItsGoodputAndRecovers`).

## The wrong guess: that those tests were enough

On real processes nothing at all was acknowledged, for as long as the fault lasted. With the store held to 80 requests a second, the nodes sent it 114, and 74 of those were
*probes*: 39 from the checkup of [slow nodes](../docs/operate/nodes.md#slow-nodes), and 35 from nodes that asked whether the store still answered. Probes pass by the windows, and each
kind grows when the store is slow. The checkup now makes at most about five at a time. That lets the queue drain, slowly.

## What is left: a deep overload is still bad

`bench/shape --rate 60000 --brokers 6 --store-change 10:all:rate/80` cuts the store, at a stroke, to about a quarter of what the cluster asks of it. These runs were on a shared machine, the later
ones on a badly overloaded one. None broke a promise about data.

| Background calls are held back at | Stall, each run | Events/s acknowledged after it |
|---|---|---|
| Never (`0abc5be`) | until the fault ended, in three runs of three | none |
| 1.5 s | about 4 s; 12 s; 48 s | the full rate within half a minute; about 22,000; about 22,000 |
| **3 s** | about 20 s; 48 s | about 12,000; about 23,000 |

So the cluster now gets out by itself, but late, and mostly not to the full rate. Each node's saved hedges go into the queue in the first second. Probes and the reads for table loads pass by the windows, and
still took over half of what the store served. Halving the probes of a silent store made no clear difference. The next thing to try is to let only segments pass by the window.

## A store that is slow, with no queue

A window cannot tell delay from a queue. With every request 1.7 s late and no limit on the rate, at 30,000 events/s:

| | p50 / p99 ms | Table lag |
|---|---|---|
| `0abc5be` | 2,115 / 4,131 | 30 s |
| Held back at 1.5 s | 2,533 / 6,391 | grows without end |
| **Held back at 3 s** | 2,541 / 5,603 | 38 s |

We chose 3 s. The lower threshold (a3c1c88) does better in a deep overload, but stops tables on a store that is only slow. Beyond 3 s this one did too, until [it learned the store's delay](bugs/late-store-stalls-tables.md).

At first tables stopped at 3 s as well, since one slow call counted as "all slow" when none was *quick*. It now takes four in a row.

## One slow endpoint

An endpoint that is late four times in a row is passed over, but for one trial a second. With one of four endpoints 300 ms late, at 60,000 events/s, send to consume was
188 / 337 / 446 ms (p50 / p99 / p99.9), and 270 / 576 / 734 at `0abc5be`. That is one pair of runs, side by side on a shared machine. Hedges had already kept `0abc5be` within its promise.

Each name now has a home endpoint, by the hash with which the stand-in places it. So its nodes pass on only hedges, retries and what a slow endpoint would have got.
Before, with twenty nodes, nineteen requests in twenty crossed the network twice.

