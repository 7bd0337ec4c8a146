# Expiry was late after a retention was lowered

**How it showed.** Found by an independent tester of the stream's promises. `retention.ms` went from seven days to two minutes, and 139 s later the first event was still served, where 90 s are promised.
The tester also added up the delays of a topic that nobody changes, and came to more than the bound. In virtual time, with a retention of 280 s, expiry was 132 s late where 130 s are allowed.

**Cause.** A file expired whole, and its span was bounded only by the retention at the time of its merge. One that was folded after the compactors had been away was bounded only by its hour.
And the promised minute was all spent on the time between two looks at a table, which left nothing for the clock's ten seconds, or for waiting to go with the next commit.

**Fix.** When a chain's first unexpired file spans too long, the merger reads it and raises each partition's start past its first events, as far as all of those have expired (`internal/table/merge/cut.go`).
That write compares the topic, so it fails if the retention was raised meanwhile. A table is looked at every 30 s.

**Cost.** Such a file is read up to eight times, and trimmed at most once in five minutes, which makes an `overwrite` snapshot. No file is read for a retention of four hours or more.
An idle table's root is read twice as often. A table whose files expire all the time gets up to twice as many `delete` snapshots.

**Tests.** In `internal/node/compactor`, whose audit fails any run in which something expires early: `TestALoweredRetentionIsWithinItsBound`, `TestExpiryIsWithinItsBoundAfterTheCompactorsWereAway` and `TestExpiryIsWithinItsBound`
fail without the fix. `TestACutThatStalledDoesNotOutliveARaisedRetention` fails without the comparison.

## Still open

The table loses those rows later than the stream: with the next round of trimming, or with their whole file if it has its own `table.retention.ms`. `TestALoweredRetentionOfTheTableIsWithinItsBound` shows the second.
Nothing was built for it. The index accepts a trimmed file only by the stream's starts, so a table with its own retention would need starts of its own, which is a new stored format.
