# Whoever copies in bulk claims the memory first

**Status:** stands.

**The bug that led to it.** Copies and garbage took nodes past their memory.

**Who found it.** Independent testing of the guards, and the outside promise check (promise 47).

| How it showed | Limit, MiB | Peak before | After |
|---|---|---|---|
| A broker that saw 48 cores and got four. 60 MB/s, a store that hung for 10 s, then four replays | 1,024 | 1,841 | 842 |
| The same, with long polls, union reads, large plan filters and compressed producers beside it | 512 and 1,024 | Not run | 451 and 860 |
| Produce requests of 96 MB | 512 | 506 to 561 | 428 |
| A compactor, after 48 events of 30 MiB | 2,816 | 4,107 to 4,993 | 2,458 |

Each "after" is one run.

**Causes and fixes.** Whoever copies in bulk now claims the copies first.

| What nothing counted | Now |
|---|---|
| A segment is held four more times while it is encoded, and after a stall all were encoded at once | Encoders share a sixteenth of the memory. A block is built in a buffer of its final size |
| Decoders of page groups, one for every two cores | They share a sixteenth too |
| A fold reserved at most 48 MiB for a page group, but one event can have 32 | It reserves about twelve times its largest block. Statistics keep 65 bytes of a bound, and not a copy of the whole value |
| A Produce that is larger than its budget was let in whole | The largest is a fifth of the memory, which is Kafka's 100 MiB from 500 MiB on |
| Garbage. Go's limit is soft, and on starved cores the collector gives up on it | `base/headroom`, [taken from the work that was set aside](set-aside/hard-memory-limit.md): a bulk allocation that would not fit waits for a whole collection. It replaces the guard that only folds had |

**What is not done.** The budgets still add up to about one and a half times a broker's memory. Halving them all would halve the caches and the bytes in flight of every broker, for a case that the second row tried to make and could not.
One piece of work that needs more than its whole budget still runs, alone.

**Cost.** Not measured. At the default, six full segments are encoded at once, and at 512 MiB one. A compactor folds four batches with such events at once, and not sixteen. A process that is over its limit pauses its bulk work for each collection.

**Tests.** `TestALargeFlushIsEncodedWithinItsMemory`, `TestDecodersAreBoundedByMemoryHoweverManyCoresThereAre`, `TestLargeEventsKeepACompactorWithinItsMemory`, `TestASmallBrokerTakesNoRequestThatItCannotHold` and `TestGarbageStaysNearTheLimitHoweverSlowTheCollectorIs`.

**Peak memory.** Tests of single mechanisms do not show that the budgets fit together. So the five scripts that found these bugs stay, and must pass: `TestPeakMemoryWithOverloadAndReplay` and those beside it.
