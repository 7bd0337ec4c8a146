# A node asks the kernel whether it is short of processors

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** The fleet collapsed in every overload. We reproduced it with a quarter of everything: 50 brokers and 10 compactors on eight cores, beside other work. Every figure here is one such run, unless it says otherwise.

**The cause.** The surge itself was carried. The collapse came after it, at the ordinary rate. A node that waits for a processor sees a slow store, a slow catalog and slow peers, and every remedy for those costs processors.

| A minute and a half after the surge | |
|---|---|
| Avoided | 16 brokers of 50, and 3 compactors of 10. There were 67 verdicts in the run |
| Reads of the store, for consumers whose lanes had moved | 1,660 a second |
| Union reads of the lagging tables | About a fifth of the brokers' time. All failed, and most parts were folded three times |
| Acknowledged | 27,600 events/s, of 62,500 |

The gauge `cpu` missed it. It times a sleeping goroutine, which the kernel favours, and read 6 ms on the peers.

**The choice.** `base/processors` reads how long the process's threads have run, and how long they have waited to. One signal then serves all the remedies.

| While a node is short | Why |
|---|---|
| It sends no twins, and no hedge before twice the nominal time | It is itself the cause of most slow calls |
| If most of the panel is too, a verdict takes 45 s | Nobody has room for the work |
| Among eight brokers or more, it does not call itself full | The routing took that for a capacity of 1,150 events/s, and moved 800 lanes to gain six writers |
| Among twelve writers or more, it flushes every 300 ms if it is starved | Flushes, and the reads after each, are most of such a fleet's work |
| Large union reads wait while producers do, and parts are asked for again later | Tables lag when processors are short, so tails grow just then |
| A *tether* paces producers by their consumers' lag | See below |

| Stalls, at 37,500 events/s. Each row adds to the last | Late when calm | Late with stalls | Table lag | Verdicts |
|---|---|---|---|---|
| Before | 8.3% | 13.2% | 21.9 s | 17 |
| Twins, hedges and verdicts | 1.8% | 3.4% | 12.1 s | 0 |
| The monitor, not being full, and longer flushes whenever crowded | 1.2% | 2.3% | 8.7 s | 0 |
| Longer flushes only when starved, and hedges after 200 ms, not 300 | 0.2% | 1.6% | 10.4 s | 0 |
| Paced replays, and all other changes of that day | 0.5% | **1.6%, and the limit is 1** | 10.8 s | Not counted |

| Overload, from 62,500 events/s | A minute after the surge |
|---|---|
| Before | Collapsed: p50 over 8 s, and rising |
| Twins, hedges, verdicts, union reads and the tether | All is carried. p50 1.2 s, p99 13 s, and tables lag by 45 s |
| The monitor, and not being full | At 40 s: p50 0.7 s, p99 1.4 s, and tables lag by 44 s |
| All of it, with quicker narrowing and merges that give way | 98% of capacity in the surge, whose backlog ends in 1 s. **It still fails:** from 30 s later, 12% of events were late while lanes moved, and one table lagged by 68 s |

At full size, on 32 cores of their own: 200 brokers with 150,000 events/s, from second 10 to 36 of the test of stalls. Old and new took turns, and the new has all other changes of its day too.
Each cell is the mean p50 / p99 of periods of 2 s, and the seconds for which the host kept the cores waiting. Those differ so much that only the last pair is a fair one.

| `8a7b0f77` | With all of it |
|---|---|
| 21,807 / 27,914 ms (853) | 480 / 978 (114) |
| 1,117 / 2,734 (328) | 559 / 1,266 (201) |
| 430 / 825 (0), on 28.2 cores | 383 / 724 (0), on 26.2 cores |

So a node's fixed cost has fallen by only 7%. Its profile is flat. The next largest parts are the AWS SDK's work for each request, at about 8% of a broker, and waking threads, at 10%.

## The tether

[The window](../overload.md) goes by commits, which shared cores hardly delay. By the time that it came, consumers had left the broker's memory. The tether admits the recent rate times a factor, which is 1 at a mean lag of 0.6 s and 0 at 1.8.
It counts only consumers that were on time within 30 s, and only while the broker is short, so a replay or a distant consumer sets nothing.

| Goodput in the model with 2.5 s of memory, at 1.33 to 4 times capacity | |
|---|---|
| The window alone | 21 to 62% |
| The median lag | 68 to 98%: one consumer of six stayed out of memory, and took a third of the processors |
| The mean lag | 87 to 97%, but 60% in two runs of five at 4 times |
| A floor of a sixteenth, not an eighth | 81 to 98% |
| **One round of commits over a second also sets a window** | **92 to 97%**, in 144 runs |

On real processes: two brokers, one compactor and the load on eight cores, with `bench/run`. Acknowledged / read a second, from 10 to 50 s. Each cell is one run, which was then stopped before its checks.

| Offered | `8a7b0f77` | With all of it |
|---|---|---|
| 450,000 | 446k / 448k | 460k / 461k |
| 750,000 | 214k / 232k | **494k / 471k** |
| 900,000, while other work took an unknown part of the cores | 151k / 37k | 221k / 198k |
| 675,000, while other work took 4.7 of the cores | | 150k / 129k |

## The runtime's monitor

Go's monitor thread looks every 20 µs whenever a process stirs. On light brokers it made 64% of all context switches, and took 12% of the time. No Go profile shows it.
With a timer slack of 2 ms for that one thread, that is 43% and 7%. Setting another thread's slack takes `CAP_SYS_NICE`. Slack for all threads needs none, but would also slow the stealing of work, and was not tried.

**Wrong guesses.** That waiting three times as long as running means a full machine: it is so at 60% use, among dozens of processes. And that page faults were a fifth of the time, as Go's profiles suggested. The kernel's put them at 3%.
