# A4, R5: with one of three members paused, restarting another stops the catalog

**How it shows.** Nothing is served until the paused member returns: 28 s in the first test. Nothing is lost, and it resumes by itself. Five members serve throughout.

**Cause.** A restarting member does not trust its own disk, and without a leader it must hear from all the others ([member-recovery.md](../member-recovery.md)).

**No general fix is safe.** P is silent, R runs, X restarts. Take two histories:

1. R is cut off for a while, and nothing is written meanwhile. X's disk is as it left it.
2. R is cut off for the same while. P and X commit a write. X's disk is then put back to what it held in the first history.

The second has one bad disk of three, which must lose nothing. R has received the same messages in both, and X reads the same bytes. So any rule decides alike in both, and one that lets R and X serve in the first loses the write in the second.

We tried each way round it:

| Evidence | Why it fails |
|---|---|
| Checksums, a counter or a note of a clean stop on X's disk | They go back with the disk |
| R heard from X until a moment ago | P and X can commit in less than any moment. If R led, they need an election first, but ruling that out takes clocks, and R may have been paused itself |
| Inode numbers, the boot's id | A machine's snapshot brings them back too |
| The bucket's marks and transcript | They follow a commit, so the last write is not there yet. To be a witness the bucket would have to be written before every acknowledgement |
| Serve reads only | The second history makes them stale |
| A token that X gives to R as it stops in order | Safe, since it is outside the disk. It does nothing after a kill or a crash, and an orderly restart can wait for P. It would be a third, rarely taken way to start |

The argument needs only that the silent members, with as many restarting ones as may have bad disks, make a majority. So it also covers five members with two away, and not five with one away.

**So the wait stays.** A fault may cost time, and never an answer. Run five members where that time matters.

**Tests.** In `internal/node/catalog`, `TestWithoutRecoveryAnOldDiskLosesAnAcknowledgedWrite` plays the second history on a member that carries on, and loses the write.
`TestOneMemberRestartsWhileAnotherIsPaused` shows five members serving, and is expected to fail with three.
