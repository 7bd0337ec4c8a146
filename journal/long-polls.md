# A waiting fetch copies what it has found, and charges the replay cache

**Status:** stands.

**The bug that led to it.** A consumer that waited long for `fetch.min.bytes` never got its events.

**Who found it.** The independent check of clients' records against the promises. It found two more bugs of the same wait, whose fixes pull the other way.

| How it showed | Cause |
|---|---|
| librdkafka with a wait of 15 s got 0 of 3 events in 100 s, and no error. Beside a replay, 4 s was enough | When its wait ended, a fetch threw away what it had and collected again. By then the plan or the block was gone, and no time was left to load it |
| Nineteen long polls beside a busy partition took a broker of 1,024 MiB to 1,650 | While it waited, a fetch kept slices of whole blocks that the cache had evicted, and was charged nothing |
| A fetch got events 17 s after their deletion was confirmed | The starts were read only before the wait |

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Collect again every second, to keep the blocks claimed | One byte then holds megabytes of the cache, and a few quiet consumers fill it |
| Keep only a count, and load again at the end | A sparse partition has a byte in each of hundreds of blocks, which need not fit the cache together. The reply would have the first few, and the consumer would fall behind for good |
| Copy, and charge the connection or the budget for replies | When those are short, connections are closed or others' replies wait, all for consumers that only wait |
| Copy, and charge the replay cache | Chosen. No bound grows, and a shortage costs only an early reply |

**Fix** (`stream/read/aside.go`). Before it sleeps, a fetch copies what it has found, gives up its claims, and goes on from where the copies end. So nothing is loaded twice, and nothing is lost at the end.
The copies may take a quarter of the replay cache, which evicts as much. A fetch that finds no room is answered at once with what it has.

A fetch that has waited a second looks at the starts and at its topics again. One that has copies does so every second, and before it answers.

Going on from the middle has three traps.

- The next events may by then be in a table file, whose batch also has the copied ones. It is cut.
- If the next block cannot be read, the consumer must still get the events before it.
- A compacted topic's events may be served for only ten seconds after they were known to exist, or a consumer could miss their tombstone. Such a fetch is answered by then.

Now the consumer gets its three events in 16 s, and the broker peaks at 800 MiB, as it did with waits of half a second.

**Cost.** With `fetch.min.bytes=1`, a fetch waits only while it has nothing, so it copies nothing. Otherwise it copies less than that minimum, once, and no longer walks over the same events at every wake.
The first event after more than ten idle seconds may wait for the catalog to confirm the starts. One user's long polls can take all the room for copies, and others' are then answered early.

**Tests.** `TestALongPollGetsAllThatIsThereWhenItsWaitEnds`, `TestALongPollKeepsNoBlockThatTheCacheHasEvicted`, `TestLongPollsForWhichThereIsNoMemoryAreAnsweredEarly` and `TestALongPollGetsNothingThatWasDeletedMeanwhile`.
For the traps: `TestALongPollGetsEachEventOnceAcrossHolesAndFolds`, `TestALongPollGetsTheEventsBeforeOneThatCannotBeRead` and `TestALongPollOfACompactedTopicEndsBeforeItsEventsMayBeGone`.
