# Past runs: slow nodes, an aged table, the console, and the first figures

**Status:** a record of runs.

These sections stood in the manual until it was [rewritten](the-manual.md). "Now" and "the present code" mean `ed0a052` or earlier.

## How fast

The reference load is 620-byte keyed events from idempotent producers, about one record to a batch, with two consumer
groups and typed tables. The store is a stand-in that takes 100 ms a request, with a slow tail and 1% errors. Every run
checks every promise.

On one 32-core machine `e8d1f2c` carried **750,000 events/s** for a minute, with a p99 of 941 ms from send to consume, where `0abc5be` took 468. It does 0.79 times as many events
a core-second as that release. Those are medians of three alternating runs. **One of its three missed the second** (863, 941 and 1,098 ms), as did three of six runs of slightly earlier code, so that rate is at the edge of what it does on such a machine.
At 900,000 the cores were full for slightly earlier code, which was seconds late where `0abc5be` took 0.5 to 1.1 s.
An acknowledgement now waits until it would outlive the loss of the whole catalog, and a producer that is bound by its requests in flight sends about a third as much.
[The journal](bugs/transcript-delays-consumers.md) has each run. **Every other figure here, and under "How it compares", is of earlier code that did not wait.**

On one machine, with a twelfth of a 200-broker fleet and its load (120,000 events/s), events reach their consumers in **201 ms at the median and 304 ms at p99**,
or 422 ms in three zones. Table lag is at most 10 s, and a core handles 23,700 events a second. Those are medians of [three runs of `bench/shape`](runs-one-machine.md#the-fleets-shape).
With eight large brokers it keeps every promise at [900,000 events/s for 75 s](runs-one-machine.md#one-machine-against-0abc5be), and a core handles 38,700. It has not been run at full size.
These runs are of earlier code, whose compactors checked less and cost less:

| Cluster | Events/s | Send to consume, p99 | Table lag | Events a core-second | Command and commit |
|---|---|---|---|---|---|
| [200 brokers and 40 compactors](runs-fleet.md) on 50 machines, ten minutes | 1,500,000 | 589 ms | 11.3 s | 28,800 | `bench/fleet`, `18e663c` |
| The same, on later code | 1,500,000 | **42 s** | 13.9 s | 22,600 | `bench/fleet`, `3b839bd` |
| The same nodes and partitions on 14 machines, with a fifth of the traffic | 300,000 | 488 ms | 10.1 s | 14,400 | `bench/fleet`, `b5c1f98` |
| [Everything on one 32-core machine](runs-one-machine.md), ten minutes | 900,000 | 483 ms | 7.5 s | 49,800 | `STORE_IN=/dev/shm NICE=0 bench/suite --seconds 600 larkfield@0.6`, `e1d4f4b` |
| The same, 75 s | 1,125,000 | 811 ms | 11.3 s | 52,300 | `STORE_IN=/dev/shm bench/suite --seconds 75 larkfield@0.75`, `e1d4f4b` |

These are from before events were checksummed from end to end and writes went to fewer brokers. Each row is one run, and the figure in bold breaks a promise. At 1.5M events/s one of three long runs on separate machines was on time. In the one shown in the second row writes were on time, but a few consumers fell so far behind that 2.7 million
events passed that run's 90 s retention unread. The [likely cause](late-consumers.md) is a slow network under default fetch sizes; the present code has not been run at that rate.
On one machine the store's objects were in memory, because its one disk stalls under that load. No run lost or changed
an event. Those pages have the worse runs too, and every target that is missed.

## How it compares

Against Apache Kafka 4.4 with three replicas and the Iceberg sink for Kafka Connect, on one machine, at 150,000 JSON events/s over
48 partitions, which is the case that suits Kafka best. Medians of three alternating runs of `bench/kafka/all`'s cases, at `c4e76cd`
([details](runs-kafka.md)):

| | Tarn | Kafka and the sink |
|---|---|---|
| Events a core-second | **67,000** | 23,000 |
| Send to consume, p99 | 432 ms | 690 ms, or **68 ms** for twice the CPU |
| Table lag | **8.5 s**, and none through `live` | 14.3 s |
| Bytes kept for each event | **125** | 78 in the table, and 2,080 in replicas |
| Replay beside live traffic, events/s | 114,000; on later code with a [spare broker](replay-on-spares.md), 940,000 | **4,400,000** |

Against the same rows as an ordinary, sorted Iceberg table, DuckDB, Spark and Trino take 0.4 to 1.4 times as long on Tarn's merged files. On the newest
minutes, which are still small files, they take 1.5 to 8 times as long ([details](runs-analysts.md)).

## Slow nodes

The aim is a p99 under a second again five seconds after a fault begins. **The verdict comes in 2 to 4 s. But with the default size of a writer the aim was missed for every network fault**,
because the broker that takes over has too little room to catch up. If that matters more to you than cost, set `--writer-events 30000`.

These are single runs of `bench/sick`, on virtual machines with a tunnel for a network: 20 brokers on four machines of four cores, 150,000 events/s, and a fault on one machine for 20 to 45 s.
By default two brokers wrote, so the fault hit about half of the events. *Small writers* is `--writer-events 30000`. Apache Kafka 4.4 had four brokers, three replicas, default settings and only 30,000 events/s.
The table says for how long over 1% of the events that `tarn load` sent were late, and in brackets the longest wait for an acknowledgement.

| Fault | `0abc5be` | Now | Small writers | Kafka |
|---|---|---|---|---|
| [200 ms of delay, 1% loss](plots/sick-delay.png) | Throughout (11 s) | **23 s** (9.3 s) | **6 s**, and 1.2% once at 16 s (4.8 s) | Throughout (24 s) |
| [Capped at 100 Mbit/s](plots/sick-cap.png) | Throughout (30 s) | **15 s** (16 s), and **throughout** (18 s) in another run | 4.5 s (6.2 s) | Throughout (13 s) |
| [200 ms to the store](plots/sick-store.png) | Throughout (6.3 s) | **6.7 s** (4.7 s) | Stock clients: 4 to 5 s | |
| [A fifth of the CPU](plots/sick-cpu.png) | Throughout (1.6 s) | 5.0 s (2.0 s) | | Throughout (2.8 s) |
| [Paused for 400 ms of each second](plots/sick-pauses.png) | Throughout (2.0 s) | Never (2.6 s) | | Never (0.9 s) |
| [All five brokers killed](plots/sick-kill.png) | 2 s (1.8 s) | 1 s (**1.6 s**) | | 12 s (13 s) |
| [Cut off silently for 45 s](plots/sick-cut.png) | 43 s (51 s) | 8 s (7.3 s) | The load did not finish its checks | 37 s (38 s) |

![A capped network](plots/sick-cap.png)

- **Stock clients** on default settings were on time again after 3 to 5 s in these slow faults, wherever the fault reached their topics, except under the cap with default writers: 8 s for franz-go, 9 s for Java and 16 s for librdkafka.
- **A cut-off** cost librdkafka 4 to 5 s, and Java one timeout, 31 s. It cost franz-go 3 s, 20 s and **45 s** in three runs, so more than one timeout once, for no known reason.
- The kill missed the stock clients' topics in the latest run. At `0abc5be` it cost franz-go 6.1 s.
- A client whose topics are all on the silent broker cannot be warned. In an earlier run that was so for 40% of the load, which waited one timeout, was still behind at the end, and saw 26 s of table lag.
- Table lag stayed under 12.5 s in the table's latest runs. No run of Tarn that finished its checks found a violation.
- Only the row of the store has the last two changes, which help a successor to catch up. Before them, that fault made events late throughout, and more of them than at `0abc5be`.
- After the traffic, the load reads everything again at full speed. That got healthy brokers avoided in several runs: a machine that reads saturate looks sick.

Loss alone, and delay to the clients or the catalog alone, were tried only on one machine, at 12,000 events/s: events were late for 2.7, 2.6 and 4.6 s.
In virtual time, nobody among 200 brokers was examined or avoided in an hour. [All the runs](../bench/results/sick-machine.csv) include the earlier tries.

## After seven days (simulated)

    go test ./bench/aging -v -timeout 30m -args -days 7

This runs the real commit, merge policy, expiry and broker in virtual time, with no events. The traffic is [Larkfield's](../docs/internals/testing.md#the-load): 40 TB a day, in a
daily wave that peaks at 1.5M events a second. Files have their measured sizes, 96 to 213 bytes an event when folded and 71 to 188 when
merged, and compactors have the default memory. Commits and seeks are those of the largest table, at the peak. Times on the store are
drawn from the `standard` profile, without hedging. The machine was busy, so CPU is rough. An aim of 2 bounds the ratio.

| Simulated | After 1 h | After 169 h | Ratio | Aim |
|---|---|---|---|---|
| Table files | 4,243 | 100,388 | | 200,000 |
| Their size, TB | 0.6 | 53.2 | | |
| The catalog without its lanes, KiB | 324 | 385 | 1.19 | 2 GB with them |
| A commit: CPU ms | 23.5 | 27.2 | 1.16 | 2 |
| A commit: requests to the store | 9.5 | 19.0 | **2.01** | 2 |
| A commit: KiB to and from the store | 1,466 | 4,410 | **3.01** | 2 |
| A broker's start: ms on the store | 394 | 394 | 1.00 | 2 |
| A broker's start: CPU ms | 3.7 | 5.5 | 1.47 | 2 |
| A broker's start: requests; KiB | 26; 20 | 26; 20 | 1.00 | 2 |
| A seek to a random offset: ms on the store | 536 | 842 | 1.57 | 2 |
| A seek: GETs | 4.0 | 6.2 | 1.56 | 2 |
| A seek: KiB | 1,139 | 1,350 | 1.19 | 2 |
| of which the index | 60 | 271 | **4.50** | |
| PyIceberg plans an hour of `_kafka_commit_time`, s | | 0.9 to 1.8 | | 5 |

- **The lanes are not simulated.** They do not age: each is trimmed when it has 160 to 512 KiB of entries, so 1,000 hold about 0.5 GiB at most.
- **A start** ends when the broker is ready. It loads a lane, or a table's index, only on first use.
- **A seek** has nothing cached. Its reads of the index are real; the footer and the page group are taken to be 200 and 879 KiB, and one request
  each. The index's bytes are 2 ms of the 306 ms that a seek gains. The rest is two more requests.
- **A commit's** requests and bytes include those of the committer's audits of Iceberg's metadata, which read up to 2 MiB a second.
- **PyIceberg** is real, and reads the simulated metadata from a real `standard` store (`bench/aging/plan.py`, seven different hours).

**At the peak around the clock** (`-always-peak`), which is twice Larkfield's traffic, there are 178,936 files after a week, with 107 TB.
A commit then takes 1.89 times the requests and 3.89 times the bytes that it did after an hour.

## The console

Measured with 2,001 topics, 302 groups, and a topic of 20,000 partitions that took 10,000 events a second, on a busy machine and the
`standard` store. Each is the median of seven requests that found nothing remembered:

| | Time | Answer |
|---|---|---|
| A page of the topic list | 7 ms | 7 kB |
| The offset index of 20,000 partitions | 147 ms | 39 kB |
| The lag of two groups in all of them | 113 ms | 0.2 kB |
| The live tail | 76 ms | 3 kB |

In the browser, the picture was on the screen 0.3 s after the click. All who look at a topic through one broker share one reading
of it. That is repeated every second or two, or every five seconds at 20,000 partitions.
