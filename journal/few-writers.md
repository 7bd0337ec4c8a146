# Sending writes to as many brokers as the load needs

**Status:** partly. Writers and spares stand. [cells](cells.md) replaced the planner that chose them.

## The problem

At `0abc5be` all 200 brokers wrote, each 7,500 events/s. A producer's request then held two or three events. Profiles put two thirds of a broker's CPU
in those requests and in waking up for them, and 200 flush timers cost $14,000 a month. A shorter flush, or a twin for each PUT, would have multiplied that.

## The options

| Option | |
|---|---|
| All brokers write, and [read their sockets once a flush](sockets-once-a-flush.md) | Saves CPU and no PUTs. Kept, as `--writers all` |
| Tell users to run fewer, larger brokers | Sized for the peak it costs the same all night, and sized for the night it fails at noon. Not built |
| A broker for each producer, which relays | It only moves the fan-out to the links between brokers. Not built |
| **As many writers as the load needs, with a topic's lanes together** | Chosen (e2e4693), and the default |

`bench/shape --seconds 45` at c251217: 16 brokers and 120,000 events/s, so two writers. The machine was shared, and each round ran the three one after another.

| Round | Servers | Events a core-second | Broker / compactor / catalog, µs an event | p50 / p99 / p99.9, ms | PUTs / GETs a second |
|---|---|---|---|---|---|
| 1 | `0abc5be` | 24,722 | 27.1 / 8.4 / 5.0 | 250 / 469 / 570 | 161 / 398 |
| 1 | `auto` | 36,576 | 10.2 / 12.6 / 4.6 | 198 / 338 / 470 | 122 / 245 |
| 1 | `all` | 29,638 | 14.8 / 13.2 / 5.7 | 252 / 481 / 615 | 167 / 346 |
| 2 | `0abc5be` | 26,546 | 25.2 / 8.5 / 3.9 | 266 / 503 / 612 | 145 / 423 |
| 2 | `auto` | 32,468 | 11.0 / 15.3 / 4.5 | 215 / 376 / 471 | 121 / 268 |
| 2 | `all` | 33,990 | 12.4 / 12.7 / 4.4 | 268 / 528 / 674 | 160 / 334 |
| 3 | `0abc5be` | 30,921 | 21.1 / 8.3 / 2.9 | 281 / 548 / 660 | 155 / 390 |
| 3 | `auto` | 37,495 | 9.6 / 13.3 / 3.8 | 214 / 360 / 450 | 114 / 252 |
| 3 | `all` | 33,434 | 12.5 / 13.2 / 4.2 | 278 / **1,128** / 1,747 | 174 / 353 |

The load average was about 30, 90 and 200 in the three rounds. The last run broke the promise of a second, in its last four seconds. No lane moved in them; we did not find a cause other than the machine.

The broker's cost fell by more than half. But in all, `auto` is 1.2 to 1.5 times as efficient as `0abc5be`, and `all` 1.1 to 1.3 times. The targets were 2 and 1.4. Compactors now check what they write,
and they and the catalog take 17 µs or more, of the 16 to 20 that twice would allow. Their work for 54 tables does not shrink with the run, so the ratio should be better at full size. That was not run.

Longer runs on an idle machine, with more merging, gave [1.28 and 1.19 times](runs-one-machine.md#the-fleets-shape).

## The planner

- **Capacity is a number of events, and not a latency.** Latency rises when the store is slow, and more writers would then only add PUTs.
- **But a writer that is short of processors says so**, by counting its events for more. Otherwise it holds its producers back below its capacity, and no spare is ever called.
  With six brokers of one thread, `--writer-events 300000` and 420,000 events/s, two writers stayed at a p99 of 3,963 ms. With this rule they became four, and it was 539.
  At 240,000 events/s and `--writer-events 200000`, where two could cope, it recruited a third for no gain: 623 ms against 474, the move included. One run each.
- **Brokers report a jump at once.** A report every ten seconds cannot recruit within five, and one every second from 200 brokers is 200 commits. So a broker looks each second, and reports when its traffic has changed by 15%.
- **A load must last two samples.** After a slow second of the store's, the backlog looks like a surge.
- **Recruit at 1.25 times the capacity, and release after two minutes below it.** In `fleet_test.go`, which runs the planner on 200 brokers and 1,000 lanes, a steady load moves no lane.
- **Few moves, and now and then a fresh cut.** Moving only what must move scatters topics. When they lie on 1.4 times the writers that they need, the row of lanes is cut anew, and each part goes to the writer that has most of it.
- **A dead writer's lanes go to one spare**, by a rule that every broker applies for itself, so its topics stay together and nobody waits for the planner.
- **Tables hold the lanes in use** (f085b42). Lanes are never used again, so a plan with a place for each would have outgrown a transaction in a cluster that keeps creating topics.

## A surge, and a night

`bench/shape --seconds 60 --load-flags='--workload surge'`, one run: the rate doubled to 240,000 events/s. Lanes moved in the third second, and nothing was refused.
The p99 was 575 and 722 ms in the two seconds of the move, 423 in the next, and then about 320 again.

At 3,000 events/s the 16 brokers took 0.8 cores, the median one 0.01, and two of them wrote 20 segments a second. With every broker writing, 120,000 events/s made 80.

## What it costs

A writer's death touches 4% of the peak's events, where it touched 0.5%. Lanes move more often, which had to be [made cheap](moving-clients.md#when-to-tell).
A client with a few requests in flight to each broker has fewer brokers: see [librdkafka](librdkafka-connections.md#unasked).
A topic that lies on one writer leaves its producers with one connection, so if that machine vanishes silently, no other broker can tell them.
A writer's network carries eight times as much, and the planner does not measure it.
