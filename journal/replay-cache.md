# A cache that replay cannot thrash

**Status:** stands.

## The problem

A consumer that replays a topic asks for hundreds of partitions in each fetch. The store takes 100 ms for any request,
so the broker must load well ahead, and a row group of some twenty partitions decodes to megabytes. When that exceeds
the cache, LRU evicts what was loaded but not yet read, and nothing is ever served.

## The first design, and how it failed

In e7d187a, a unit was *claimed* by each partition that had asked for it and not yet read it. Claimed units
could not be evicted, and loads ahead of need stopped at half of the budget. We believed that the other half was
therefore always free for the unit that a consumer was waiting for.

`TestEveryAnswerIsTrueWhileEverythingFails`, which runs with a 16 KiB cache, hung in about one seed in fifty. Partitions
share units. A unit that one partition had needed, and so was admitted above the half, stayed claimed by a slower
partition that would come to it later. Enough of those filled the budget, and every fetch renewed their claims while it
waited for a load that could never be admitted. No answer was wrong, but the consumer never moved again.

## The fix (45a36a5)

A claim has a rank: *needed* if the partition is at that unit, *ahead* if not. A load evicts units of a lower rank, and
otherwise waits. A needed unit is about to be read and released, so some partition can always go on. 160 further runs
did not hang.

The lesson: a limit at admission does not bound a set that things can also enter by another door.
