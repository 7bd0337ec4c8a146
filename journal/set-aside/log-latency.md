# Acknowledging in 30 ms

**Status:** [set aside](../work-set-aside.md). Its figures are used in [log-buckets](../log-buckets.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

With [log buckets](log-buckets.md) a PUT takes a tenth of the time, so waits that had not mattered became most of the latency.
The targets, at the fleet's shape with a linger of 5 ms: send to ack 30 / 60 ms (p50 / p99), and send to consume 60 ms at p99, or 90 in three zones.
An earlier prototype that flushed every 20 ms had 34 / 83 against a computed floor of 28 / 42, and nobody knew why.

All figures are from the stand-in's `fast` profile on one machine of 32 cores, with store and catalog in memory and no delay between zones. Real ones add a disk's sync and several trips between zones.

## Why the prototype had twice its floor

The floor was computed with no limit on requests in flight. A producer has five, and with a linger of 5 ms it has sent them all after 25 ms.
An answer comes about 18 ms after its flush, so a request can hold its place for two gaps. **If two gaps are longer than 25 ms, some events wait in the producer and miss a flush.** Each miss costs a whole gap, which no broker's metric shows.
That prototype was not run again, so this is inferred. But with a gap of 20 ms the median here was 39 ms, where linger, half a gap and the broker's own time add up to 31. With 10 ms it was 29 for 26.
The prototype also sent each PUT once, so 1% of them waited for a hedge, and so did all that committed after those.

## Where the time goes

Two writers with 60,000 events/s each, which is what the fleet's shape narrows to. Means, in ms.

| Linger | Until the flush | Encode, claims | PUT | Commit | To the sequencer and back | Sockets and client, by subtraction |
|---|---|---|---|---|---|---|
| 2.5 | 6 | 2 | 11.8 | 2.2 | 1.4 | 4 |

## What each change gives

Constants were changed while a cluster ran (the branches `trial/log-latency-knobs` and `trial/log-latency-knobs-2`). Each figure is **one window of four seconds** at 120,000 events/s: send to ack, p50 / p99.

| Change | Before | After | Kept |
|---|---|---|---|
| Flush every 12 ms, not 15 (two writers) | 32 / 49 | 30 / 45, 29 / 44, 30 / 45 | Yes, for a quarter more PUTs |
| Every 10 ms, or 7 (three writers) | | 29 / 50; 29 / 54 | No. Six writers in zones filled the machine at 10 ms: 34 / 115 |
| Gather commits for an 80th of an upload, not 1 ms | 30 / 48 | 30 / 45, 29 / 44, 30 / 45 | Yes: 0.5 ms, for 7% more transactions |
| A busy writer does not wait for stalled producers | 39 / 74 at 15 ms; 32 / 60 at 10; 29 / 45 at 12 | 36 / 61; 29 / 50; 30 / 45 | Yes, though it gained nothing at 12 ms, and the other pairs are from a disturbed run |
| Ignore the catalog's congestion (zones) | 33 / 52 | 33 / 56 | No. On a starved machine it was 67 / 485 for 43 / 81 |
| Join a segment's reads for 1 ms, not 6 (zones, to consume) | 45 / 70 | 44 / 72 | No |

A fast store also has four times the allowance of PUTs. Without that, six writers in zones could pay for a flush only every 33 ms once their reserve was spent (computed).
Hedges within one log bucket still wait 25 ms, since the third bucket already covers a slow PUT. A read turns to the other buckets after twice the median.

## Runs

`bench/shape --log-store-profile fast --load-flags='--linger 5ms'` at 120,000 events/s, **one run of 36 s each**, from the first event on. All promises held.
The narrowed clusters were started with only that many brokers, so their writers also served the replay and the analyst. The bill is `bench/bill`'s, with cores.

| Writers | Send to ack | Send to consume, p99 | That in the median second | A month |
|---|---|---|---|---|
| 2, as after narrowing | 30 / 58 | 58 | 46 | $4,600 |
| 16, as at a cold start | 31 / 212 | 211 | 49 | $11,500 |
| 6 in three zones, as after narrowing | 35 / 113 | 135 | 81 | $9,000 |
| 15 in three zones, cold | 31 / 204 | 215 | 67 | $11,700 |

So only the first meets the targets over a whole run. The others lose their p99 in the first second or two. In zones, several later seconds also had 100 to 240 ms, and why is not known. Those runs kept over 20 of the 32 cores busy.
Of the first bill, $1,460 are the log buckets' PUTs and $820 their uploads. Another $1,480 are the main bucket's PUTs, probably since checkpoints go by the count of entries.

Earlier runs follow. "Stolen" is the CPU time that the machine's host withheld.

| Writers | Stolen | Send to ack | Send to consume, p99 |
|---|---|---|---|
| 2, whole run of 43 s | 1 s | 30 / 84 | 85; 45 in the median second |
| 16, as at a cold start, flushing every 15 ms; three windows | 2 s | 31 / 81, 33 / 53, 34 / 141 | 80, 52, 136 |
| 15 in zones, likewise | 2 s | 32 / 52, 33 / 55, 33 / 57 | 64, 67, 68 |
| 16, whole run of 45 s | 329 s | 53 / 200 | 197 |
| 15 in zones, likewise | 109 s | 37 / 191 | 202 |

## Not reached, or not measured

- The first second of a new topic takes 230 to 400 ms, probably since its events wait for the transcript in the main bucket. That sets the p99 of any run of under a minute.
- After five idle seconds a broker's first PUT waits for a look at the main bucket, to renew its lease.
- The full peak has not run on log buckets. Its 200 keys a flush would make the catalog's congestion space flushes about 45 ms apart (computed).
- A backlog has eight times the segments, each a GET. After 260 s without compactors, 35,000 small events took 39 s to fold on starved cores.

## Wrong guesses

- The catalog's congestion was the first suspect. It costs nothing on a quiet machine, and saves a starved one.
- Brokers were compared by the time of their PUTs. A spare uses only the main bucket, and would have seemed ten times as slow as the writers. Brokers are now compared on the log buckets alone.
