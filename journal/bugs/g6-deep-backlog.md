# G6: with compactors down, a consumer that was slightly behind waited ever longer

**How it showed.** With 62,000 unfolded commits in a lane, the last 2,000 events took 17 s on the `standard` store, and never came on `storm`.

**Cause.** To find an offset, a plan read every spill from the table's end on. It gave up after 15 s, and by then its first pages had been dropped.

**Fix.** If the first page does not have the offset, `lane.Log.Skip` bisects the spills. A search by time cannot, since timestamps have no order. It now reads the
backlog only if the table has no answer, stops at the first match, and reads up to 32 spills at once. Pages are kept for a minute, so a search that timed out gets further the next time.

**Test.** `TestAConsumerFindsItsPlaceInALongBacklogWithoutReadingItAll`. **Cost.** Pages stay in their cache, of 64 MiB, for longer.

With 60,000 commits in 20 partitions of very different rates, a new broker found a random offset of each in 8 s at 0.5 s a request, and in 15 s at 1 s. At 1.5 s it took up to three minutes,
and eight with a tenth of the requests failing too. Every search ended, at the right offset.
