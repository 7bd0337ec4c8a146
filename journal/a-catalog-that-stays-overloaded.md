# A catalog that stays overloaded

**Status:** stands.

**The problem.** `tenfold`'s counts at 300,000 events/s, on 141 machines with 200 brokers, were on time for 6 s, reached a p99 of 1.3 s by 12 s, and collapsed at 14 s. The cluster had not recovered
100 s later. All figures of that run are from its logs, and from metrics, profiles and goroutine dumps of ten seconds of the collapsed state. There is no profile of the first 14 s.

## Why it stayed collapsed

| Seen | Figure |
|---|---|
| Brokers' reads of the catalog | 9,600 a second, of 3.8 s each. The plain peak has 1,100 |
| Reads that waited in the three members | 39,700 |
| Commits with an unknown outcome | 62% |
| Brokers that six of them had in their routing | 67 to 151, of 200 |
| Lanes that one of those had been sent | 1,750 to 3,400 |
| Bands with a sequencer | 38 to 55, after 782 handovers |
| Looks at a band's newest entry under way, on one broker of each of 78 machines | 7,900 |
| Searches for a coordinator that waited for the catalog there | 6,300 |

Four things fed each other.

1. **A slow read ended a broker's lease.** A renewal needs no round of Raft, and survives a slow catalog. But every eighth was followed by a read of the key, in the same goroutine, and the lease lasts two seconds.
   So once reads took that long, every broker dropped out every five seconds. Coming back needed a commit, during which the new lease was not renewed either.
2. **Sequencers followed the hints,** which now changed all the time. A tenure needs one call for a commit. Its successor needs four in a row before its first, and those timed out.
3. **Every overdue writer looked at its band,** again as soon as it had an answer, and it had some hundred bands by then. etcd walks over all of a band's keys to find the newest.
4. **20,000 consumers looked for their coordinators.** Each search read the group's head and had the broker list all brokers. Searches and looks were 90% of what brokers spent on reads.

## What tipped it

This part is inferred. Before the collapse the brokers had committed 146,000 parts and 256,000 keys, nearly all in some twelve seconds. That follows bands times zones times flushes, and not events, so holding producers back
could not help: brokers logged that backpressure had not shortened commits. The first folds of 5,000 tables came on top of that. At 7 s and 12 s compactors exchanged 378 and 246 bands, and at 9 s and 13 s cells were merged.

## The choices

| Change | By itself |
|---|---|
| The lease and its key are kept by two goroutines | Against a real member whose reads and commits get no answer, renewals go on. Before, there was none |
| No routine handover while a sequencer's own commits take 250 ms | In simulation the band stays, and follows the hint once the catalog is quick. A broker that drains or is left out still hands over |
| Looks and searches share requests, and a `Share` has four for the newest revision under way | 300 reads of a second each make at most four requests at once |
| After a slow look, a writer that only insists causes none for four times as long, up to 4 s | Complaints and handovers do not wait |
| A look starts from the last position seen | Not measured |
| A search lists the brokers only if the last listing was quick, or long enough ago | 500 searches make under 100 calls of each kind, and not 500 |
| A member runs reads on half of its cores, in turn, and drops those that nobody waits for | First table below |
| A writer waits a commit's time for every five bands of its last flush, up to 400 ms | Second table below. With five bands and commits of 20 ms it changes nothing |
| Surplus cells are merged after two minutes without a backlog or a slow catalog | The cost is two minutes of about 120 seats for 39 |

`BenchmarkCommitsInAFloodOfReads`, with one member and its callers on four busy cores, once each. Writers offer 4,000 entries a second.

| Readers | Entries/s, before and after | Commits' median, ms | Their p99, ms | Reads/s |
|---|---|---|---|---|
| 0 | 4,007, 4,000 | 11, 9 | 36, 39 | |
| 50 | 4,003, 4,000 | 17, 18 | 42, 50 | 3,443, 3,025 |
| 1,000 | 4,067, 4,000 | 63, 39 | 134, 111 | 4,982, 3,741 |
| 10,000 | 2,227, 3,840 | 127, 45 | 524, 257 | 3,560, 2,451 |

So commits gain what reads lose. A band's newest entry among 384 costs about 0.2 ms.

The pace was tried in simulation: nine brokers, 60 bands, and a catalog that serves one call at a time and can take 1,000 entries a second, which is about what they send. It is twenty times slower for 15 s.
These are the p99 of acknowledgements in ms, before that spell and from 15 s after it, in two runs.

| | Before | After |
|---|---|---|
| None of these changes | 1,563, 1,571 | 1,562, 1,413 |
| All but the pace | 1,690, 1,797 | 1,296, 1,658 |
| A commit's time for ten bands, up to 1 s | 999, 1,140 | 1,132, 843 |
| The same, up to 400 ms | 1,222, 849 | 1,044, 1,076 |
| **For five bands, up to 400 ms** | 1,058, 848 | 977, 911 |

That is around the promised second and not safely under it, so the simulation is no test on main. It is commit `e2c0e3b7`, on the branch `tenfold-strained-sim`.

## Wrong guesses

- **That producers' state, or takeovers that were repeated whole, held it down.** Brokers made 85 takeovers in ten seconds. Nearly all attempts died at their first look.
- **That the simulation would show the collapse.** The earlier code recovers there, since its leases are not etcd's and never lapse. A first version seemed to show it, with a p99 of 9.7 s,
  but only because calls that were queued in the spell stayed slow after it.
- **That commits kept leases from being renewed.** etcd renews a known lease without them. The wait was in our own loop.

## Not done

- No run at full size has had these changes. The collapse itself was reproduced nowhere, and each cause is tested alone.
- Compactors still deal bands again after two seconds of uneven loads, however busy the catalog is.
- An entry is still a key. A catalog that takes fewer than bands times zones times 2.5 keys a second stays behind. With 150 bands that simulation has a p99 of 2.9 s over 20 s, and 3.4 s over the next 20.
