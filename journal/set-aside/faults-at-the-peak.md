# Machines fail at the peak

**Status:** a record of runs, on code that was [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The question.** With TLS and logins, 1.5M events/s and three zones, how long are events late after each kind of fault, and is any lost?

One machine carries a tenth of this traffic with 200 brokers. There no writer is near its capacity, so a backlog costs nothing, and no link or machine can fail by itself.
The cluster is that of [the peak](../peak-on-claims.md), with twenty machines of compactors. All faults go into one run of ten minutes.

**The second question,** after the first run: does the release's code, with all its new features, keep the peak's times for ten minutes without faults? And do [ending late watches](late-watches.md) and the mended commits cure the capped link and the hung store node?

## The answer

**No event was lost, doubled or changed, in either run of 900 million. Nearly every target of time was missed.**

### With faults

The code was `689f312d`, with the change to balancing below. Three of 33 load machines were left out, as those whose hosts took most in a trial. One catalog member lost 33 to 57% of its CPU for most of the run.
The shares are of events that took over a second to their consumer. Without a fault that was 0.7%.

| Second | Fault | Late | Table lag |
|---|---|---|---|
| 0 | 600 producers log in at once | 38% for 14 s | 11 s |
| 59 | None: 199 writers narrow to 30 | 4% for 45 s | 10 s |
| 148 | 48 busy loops on a broker machine | No more than usual. The fault may have been too mild | 9 s |
| 188 | A broker machine's link is capped to 100 Mbit/s | 5 to 15% for 12 s, **then nearly all for 9 s** | 15 s |
| 228 | One is cut off silently | 3 to 9% for 6 s | 12 s |
| 268 | One loses power | 2.6% for 15 s. Another machine fell sick meanwhile, which made it 18% | 8 s |
| 303 | The catalog's leader is killed | Most for 3 s, a fifth for 5 s more | 13 s |
| 323 | A machine of compactors is killed | 4 to 12% for 17 s, while lanes moved for another reason | 12 s |
| 353 | A store node hangs for 22 s | 2 to 7%, and most for 5 s while the catalog changed its leader | **35 s** |
| 398 | A zone's servers are cut off for 60 s | 56% for the clients' timeout of 30 s, most for 37 s more, and then a tenth to the end | 33 s |
| 513 | Brokers, compactors and catalog restart in turn | Still a tenth, and most for 13 s at the last member's restart | 16 s |

- **After a power loss nobody warns the clients.** The machine was back at once and refused connections, as after a kill. Consumers that only waited for a reply learnt of it after 15 s, probably from their keep-alives.
- **After the zone's loss, nine broker machines were over 80% busy and one was idle.** The planner evens out writers and not machines. Fourteen verdicts of weakness then moved lanes every few seconds.
- **A restarted member copies the whole catalog,** 600 to 800 MB, through a link that is busy already.

### Without faults

The code was `862b6cb0`, and no machine was left out. Hosts took a median of 5% of a machine's CPU over the ten minutes. The worst were 45% of a catalog member, 27% of a store node, 23% of a broker machine and 20% of a load machine.

| | Measured | Target |
|---|---|---|
| Send to consume: p50, p99, longest | 443 ms, 1,438 ms, 22 s | p99 500 ms |
| The p99 of a minute, sampled twice a minute | 910 to 2,523 ms | |
| Send to ack: p50, p99 | 313 ms, 1,012 ms | |
| Table lag | 12.3 s | 10 s |
| Loading `live`, p99 | 5.3 s | 2 s |
| Between zones | About 2%, estimated | 3% |

The last row is 22 MB/s between brokers and about 40 of the catalog's, beside 3,130 of the clients'. The machines count no bytes by zone.

A further 130 s then had the capped link and the hung store node again. It was ended a minute after its load, before its verdict.
Tables now lagged by 15.6 s while the store node hung. **The capped link still stalled everybody,** for about five seconds, again some ten after it began. So late watches were not the cause, or not the only one.
The capped machine's large reads of the catalog, and the tunnels between the machines, are the next suspects.

## Moving lanes for balance

The planner weighed each lane by its highest traffic of the last 15 s. A writer that stalls for a second then takes its backlog, and seemed overloaded.
A move for balance now begins only if the writers are uneven on average. In `TestHiccupsOfWritersMoveNoLanes` twenty such stalls moved 329 lanes, and now move none.
On the fleet, the narrowed cluster made 24 moves in eight minutes before, and 4 after. Its p99 was no better for that.
Ignoring writers that have too little was tried too, and would have left a recovered writer idle.
