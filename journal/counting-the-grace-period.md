# How to count the grace period

**Status:** partly. Generations stand. Brokers now keep them going while no compactor runs ([segment-life](segment-life.md)).

## The problem

An engine never says that it has finished, so an object must stay for the grace period after the last answer that could have
named it. Nothing may shorten that time: not a clock that is a day ahead, not a restart, not a second sweeper. And compactors
that restart more often than once a grace period must still get things deleted.

## Options

Only the last was built. The others fail a requirement on paper.

| Count from | Fails because |
|---|---|
| The object's age in the store | A week-old file may have been named a second ago |
| A time of day, stored when the object is found unnamed | One wrong clock deletes at once, or never |
| A timer in the sweeper's memory | Every restart or change of owner starts the hour again |
| **Generations** | |

The catalog already had a counter that only a compare-and-swap moves. A sweeper now ends a generation only after it has known of
it for a whole second on its own monotonic clock. So *n* generations take at least *n* seconds, whoever advances them, and a
restart loses a second. Unnamed objects are listed in the store with the generation in which they may go. Snapshots expire by the
same count, so no time of day decides any deletion of metadata.

It costs one small transaction a second, for ever, and each node hears of it. Time in which no compactor runs does not count.

`TestGracePeriodIsNeitherShortenedNorEndless` runs it in virtual time with five sweepers at once, and with one that restarts
every 2.5 s. Without the rule about knowing a generation for a second, that test fails.

## What follows from it

- A replaced file stays for two grace periods: one in old snapshots, and one because an engine may have picked such a snapshot.
- The horizon trails by at most 45 s, whatever the grace period. At an hour, the bucket would hold an hour of segments beside the
  tables. So a long merge names its file just before the upload, not before the work.

## Wrong guesses

- The first test of a broker paused across a sweep froze it when its upload landed. It passed, but the log showed why: the broker
  woke to an expired deadline and never tried to commit, so the fence was not involved. The test now holds back the commit itself
  on its way to the catalog. With the horizon's condition removed, it fails.
- A union read first checked the horizon only when it began. A broker paused after that could answer with tail files that were
  gone. It now checks again at the end.
