# The sequencer, and what it says to writers

**Status:** partly. [one-writer-for-each-lane](one-writer-for-each-lane.md) replaced its way to order batches without sequence numbers. [slow-seats](slow-seats.md) added to the rest.

**The problem.** A claim fixes a batch's offset before its PUT, so one broker must order each band, and all zones' writers depend on it and on each other.
The rules for safety are few, and [a model](../test/model) checks them. This page is about progress: a dead sequencer, a slow writer, and remedies that must not feed an overload.

Times are simulated (`faults_test.go` in `stream/sequence`): three brokers write one band, flushes are 200 ms apart, and a PUT takes 70 to 120 ms.
Each is the longest wait for an acknowledgement in one run. With no fault that is 285 ms.

## The protocol

| Question | Chosen | Not chosen, and why (argued, not built) |
|---|---|---|
| Who stores a claim that missed its segment? | The sequencer, in a segment of claims alone | The writer, in its next segment. A writer whose PUTs are slow is as slow to store a claim, so it would hold up the band every time |
| What does a cut ask of writers? | Nothing. The sequencer claims their offers again | Offering again, which is a second path through the writer |
| How is a lost reply settled? | The offer is sent again, to any sequencer, which first looks for its segment in the band's entries | The writer reads the catalog. It would have to know when the old term can no longer commit |
| How does a batch without a sequence number keep its order? | A claim says that others are ahead in its slot, and the writer approves it after reading the routing | No claim until the writer has seen the band's head. That is a race, which a slow writer in three zones would always lose |
| Tentative state | One state, and a log that undoes each open claim | A committed state with an overlay for each claim: a look-up in each overlay for every batch. Loading again at a cut costs a GET |

Whatever else makes a sequencer's memory doubtful (a new era, a swept segment, a repair's entry, an opener of unknown outcome) has one remedy: it forgets the band and its writers join again.

## What faults cost

| Fault | Longest wait | Terms |
|---|---|---|
| The sequencer dies | 0.37 s | 1 |
| It is paused, or cut off from the others | 0.63 s | 1 |
| It answers, but has lost the catalog | 1.07 s | 1 |
| Routing moves the band | 0.37 s | 1 |
| A writer dies with a claim open | 0.33 s | 1 |
| A writer's PUTs take 3 s, for two minutes | 0.67 s for the others, once | At most 2 |
| Links break twice a second | 0.40 s | Not counted |
| One broker cannot reach the others | 2.6 s, for all, as long as that lasts | Under 45 a minute |
| Every PUT takes 0.2 to 2 s, and the catalog up to 0.5 s, for three minutes | 4.7 s | At most 3 |

**This is the price:** zones share a sequencer's failures, and brokers that are cut off from each other, but not from the catalog, slow each other down.

## Wrong guesses

Each was found by one of those tests, and each figure is of that change alone.

| Guess | What happened | Now |
|---|---|---|
| A closed link means a dead sequencer | Writers took the band from a live one, and then waited out each other's truces: 2.1 s | The writer dials once more. A dead broker refuses at once: 0.4 s |
| Only the broker that lost a band need keep a truce | With two brokers on one side of a partition, one of them was always free to take it. The third got nothing for 8 s | A term's age is read from its opener: 2.7 s |
| Then both sides have equal turns | The band went round three brokers, by way of a handover: 65 terms a minute | No handover in a tenure's first 4 s, and turns grow with the truce (not measured apart): under 45 |
| Probation can end by the clock, after 2 s | It ended before the slow upload did, and the same writer caused a second cut: 0.96 s | It lasts 5 s, and ends only at a prompt upload: 0.67 s |
| The catalog always has the entries since an offer was first sent | In a fight over a band they were trimmed, and answers became "unknown" | The sequencer reads the trimmed entries |

## The cost of a batch

`BenchmarkSequencer`, on one core of a busy machine, with 600 producers in each of 320 partitions, checkpoints and a catalog in memory included:

| Batches to an offer | For each batch |
|---|---|
| 800, as at the peak | 0.7 to 0.9 µs |
| 32 | 6 to 7 µs |

So the peak's 1.5M batches a second take about 1.2 cores in all. The floor is one miss of the cache for the producer's pair, about 0.1 µs.
About half of a claim's time is deciding, a quarter is applying the entry, and a fixed 0.1 ms or so goes to coding sixteen lanes' parts. Changing the state while deciding would save the quarter.
That was not built: today the only code that changes a state is that which every later sequencer runs on the same bytes.

With a checkpoint every 256 entries, as for a lane, the small offers took 10.9 µs, since each checkpoint writes megabytes. A large state now waits until its entries take a quarter as much.
Claims still wait while a checkpoint's images are taken: some 30 ms of a core for such a band, spread over as many cores as there are.

## What the simulation found

`TestPromisesHoldThoughSequencersFailAndTheCatalogIsLost` ran on some 700 seeds. It found images that could not be read back, and a restore that skipped more offsets than a stranded claim had given out.
Three failures are left, and the first is not explained. None repeats reliably, since a seed does not fix the order of goroutines.

| Seed | After the restore |
|---|---|
| 390, in 1 run of 77 | No acknowledgement for 90 s |
| 629, in about 1 run of 7 | A group seems stuck. A partition's one event had expired before it was read, and the load does not count the move past it as progress |
| 658, in its one run | Holes that the test did not find a stranded claim for. A PUT may have landed between the restore and the test's look |
