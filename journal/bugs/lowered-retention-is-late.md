# Expiry was late after a retention was lowered

**How it showed.** Found by an independent tester of the stream's promises. `retention.ms` went from seven days to two minutes, and 139 s later the first event was still served, where 90 s are promised.
The tester also added up the delays of a topic that nobody changes, and came to more than the bound. In virtual time, with a retention of 280 s, expiry was 132 s late where 130 s are allowed.

**Cause.** A file expired whole, and its span was bounded only by the retention at the time of its merge. One that was folded after the compactors had been away was bounded only by its hour.
And the promised minute was all spent on the time between two looks at a table, which left nothing for the clock's ten seconds, or for waiting to go with the next commit.

**Fix.** When a chain's first unexpired file spans too long, the merger reads it and raises each partition's start past its first events, as far as all of those have expired (`internal/table/merge/cut.go`).
That write compares the topic, so it fails if the retention was raised meanwhile. A table is looked at every 30 s.

**Cost.** Such a file is read up to eight times, and trimmed (see below), which makes an `overwrite` snapshot. No file is read for a retention of four hours or more.
An idle table's root is read twice as often. A table whose files expire all the time gets up to twice as many `delete` snapshots.

**Tests.** In `internal/node/compactor`, whose audit fails any run in which something expires early: `TestALoweredRetentionIsWithinItsBound`, `TestExpiryIsWithinItsBoundAfterTheCompactorsWereAway` and `TestExpiryIsWithinItsBound`
fail without the fix. `TestACutThatStalledDoesNotOutliveARaisedRetention` fails without the comparison.

## The table

**How it showed.** The table lost those rows later than the stream: with the next round of trimming, or with their whole file if it had its own `table.retention.ms`. In virtual time it was over four minutes late, where two are allowed.

**Fix.** A cut lets the next round of trimming begin at once. A table with its own retention needs no starts of its own, as was first thought: that retention is never the shorter, so its expired rows lie below the stream's starts.
The merger reads the chain's first file to find them (`cutTable`), and proposes a trim that says which retention they have outlived. The committer takes it only if the table's is no longer than that, and its commit compares the topic.
An earlier release does not know the member `outlived_ms`, and drops such a proposal as it drops any trim of such a table. So no format level is needed.

**Cost.** A file that spans too long is rewritten up to eight times, and read as often again if the table has its own retention. Such a table now gets `overwrite` snapshots too.
Nothing changes for a retention of four hours or more. A compactor that has used up `--trim-mib-s` is still later.

**Tests.** `TestALoweredRetentionOfTheTableIsWithinItsBound` fails without the fix, and `TestATrimThatStalledDoesNotOutliveARaisedRetentionOfTheTable` without the committer's comparison.

## Still open

At format level 1 the rows leave with their file. The first release cannot read a proposal that trims, and that level exists to keep it running. `TestAtLevelOneALoweredRetentionOfTheTableIsWithinItsBound` is expected to fail.
