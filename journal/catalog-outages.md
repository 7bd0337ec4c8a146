# What the catalog's faults cost, phase by phase

**Status:** stands.

## The problem

At the peak a loss of power to all members stopped writes for 55 s. A dead leader made events late for 3 to 8 s, and a restart in turn for 13 s.
[Restarts without a copy](restarts-without-a-copy.md) and [summaries](rolling-forward-by-summaries.md) had been built, but no log said where the time went. Now members, the node that rolls forward and brokers each log their phases as `took`.

## Where the time goes

One quiet machine of 32 cores: 150 brokers in three zones, 200,000 events/s over 6,400 partitions, and 8 MB/s of other writes, which made the database 390 MB. All members were killed 24 s into the load, and started 2 s later.
Three alternate runs of `ec04f35a` and `1ce2edb0`, which have the driver, `cmd/scene`. The runs were ended before their final checks.

| Seconds from the members' start | Before | After |
|---|---|---|
| The catalog takes a write | 3.1, 1.9, 1.8 | 1.9, 2.0, 1.8 |
| All members are ready | **13.4**, 2.0, 1.9 | 1.9, 2.0, 1.8 |
| The last node has left the old run | **16.0**, 4.0, 3.7 | 3.8, 3.7, 3.5 |
| The claims have been found | **8.8 and 19.2**, 6.1, 5.9 | 6.1, 5.3, 5.9 |
| The last broker is ready | **over 20**, 8.3, 7.5 | 7.7, 6.8, 7.4 |
| Writes are back, to the next 2 s | **not within 20**, 10, 10 | 10, 10, 10 |

A member's 1.8 s are 0.3 to verify its disk, 0.3 to catch up, 0.7 for etcd to load, and 0.2 to 0.7 for the election. A roll-forward's 3.2 to 4.2 s are 2.1 to 3.1 of search, 0.4 of commits and 0.6 for the image.
The brokers' words and statements are hidden behind the search. About 2 s more pass before the first acknowledgement, for the new era's image, the terms and the clients' return.

**So the usual case gains only half a second here.** Members that die on one machine mostly have equal logs, and 24 s of load leave few trailers. What has gone is the bad case, which the peak had: one member was late, wrote a second incarnation, and all nodes joined and rolled forward twice.
The limit is about 4 s: one read of the database, an election, and some twenty round trips to the store in a row. The changes were not timed one by one.

## A living broker's word

A quicker roll-forward gave up on some living broker in nearly every restart, since its 3 s began sooner. That widens [a limit](../docs/reference/limits/lost-newest-segment-with-the-catalog.md), so it could not stay.

| Option | Outcome |
|---|---|
| Wait 10 s for everybody | Argued. Any dead broker would use up most of the 15 s |
| Give the word while the old run's clients hang up (`fcb71769`) | Built, and dropped. It saves a second that is not on the critical path, and a request of the old run could note a commit after the word |
| Give the word before the checks of the bucket | Argued. A statement needs the bucket, which must first be shown to be the cluster's |
| **A broker enlists again as it first meets the new run, and then has 10 s** | One commit, with no request to the store. A dead broker still has 3 s |

The statements are read during the search, and again if a word comes later or anybody stays silent. No run gave up on a broker.

## The backlog after it

On crowded cores, three runs of three swapped a seat as slow within seconds of the restart. In one, all three seats went in turn, and little was acknowledged for 7 s. Producers come back one by one, so the first seat to get its backlog looks worse than its peers.
A broker that has joined again now assumes a backlog for 6 s. In one further run no seat moved for 39 s.

**That did not put those runs on time.** Nine brokers with 20,000 events/s, on four cores that other clusters shared, were still late 40 s after the restart, with and without it. Want of CPU is the likely cause, and was not shown.
On the quiet machine producers had caught up 4 to 6 s after the first acknowledgement, but the p99 to consumers was still 6 to 15 s when the runs ended, 10 s after it. The load's replay began during those outages.

Three more alternate runs of `ec04f35a` and `247c6fee` went on for 34 s after the members' start. They had the quiet machine, 100 brokers, 150,000 events/s and 160 MB, and no final checks. The replay began after the outage.

| Seconds from the members' start, to the end of a period of 2 s | Before | After |
|---|---|---|
| Writes are back | 8, 7, 12 | 7, 6, 5 |
| The p99 is under a second, and stays so | 18, 11, 18 | 9, 10, 9 |

The old code's third run again had two incarnations. **Nothing has been run at the peak's rate, where a backlog has less room.**

## One member

| Fault | Found | Change |
|---|---|---|
| The leader is killed or paused | Writes stop for 0.9 to 1.5 s, and events are late for 2 s. A node looked for the new leader only every 650 ms | Every 150 ms, for 2 s. A kill took 0.9, 1.5 and 1.2 s before, and 1.0, 1.2 and 0.9 after, which is within the noise |
| The leader is stopped for 80 ms of each 100 | No probe takes longer than one stall, and on noisy machines the others' worst is over a quarter of that | A member that has not run for half of a second counts all that time. It was replaced after 3.1 s, in one run at a load of 170 |
| Members restart in turn | gRPC dials a follower again only at the next probe, up to 5 s later. A node that loses all its connections must doubt the catalog, and if all do they roll forward | Nodes dial at once. This was read from the code: quicker restarts would have made it likely |
| A member starts | One start in some twenty took 6.5 s longer. That is how long etcd waits for its first proposal, which is lost if no stream to the leader is up | The member proposes another after 500 ms. The cause is inferred from the time, and no test shows it |

A follower's restart at 200 MB took 3.7, 2.0 and 1.8 s before, and 1.8, 1.2 and 1.2 after.

A shorter election timeout was only argued. It would gain a third of a second, halve etcd's shortest lease, and turn more stalls of noisy hosts into elections.

## Wrong guesses

- **That a cold page cache could be measured here.** A database of 560 MB was verified in 0.6 to 0.9 s after its pages were dropped, with or without reading it in order first. That read stays, by arithmetic: 100,000 single pages take 30 s at 3,000 a second.
- **That `make test-fleet` could share a machine.** `TestTheFleetIsSoonOnTimeAfterTheWholeCatalogDies` collapsed at a load of 500 before its fault began. It and `TestFaultsOfOneCatalogMemberMakeFewEventsLate` have never run to their end.

## What is left

- The search is the largest phase. It could begin while the members start, since objects never change, but a node would have to be chosen without a catalog.
- A member that pauses between its recovery and its opening, through a whole run of the others and their put-back, can take that run's incarnation for a new one. Nodes then still roll forward, for their broken connections.
