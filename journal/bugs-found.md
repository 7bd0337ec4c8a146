# Bugs that the checks found

One line for each: what went wrong, what found it, and the test that now fails without the fix.

| Bug | Found by | Test |
|---|---|---|
| A fetch carried offsets above its own high watermark. A consumer that was behind was served from a fresh reading of the catalog, while the end came from a watch that had fallen silent | Simulation, `end-offset`, 1 seed of 240 | `TestAFetchNeverGoesPastTheEndThatItReports` |
| A topic that was refused for its backlog stayed refused after its table had caught up. A checkpoint ended the watch on the backlog, found it short, and left nobody to lift the refusal. Only two idle minutes would have, which a busy neighbour in the lane prevents | Simulation, `recovers`, 1 seed of 630 | `TestATableThatCatchesUpDuringACheckpointIsNoLongerRefused` |
| A broker or compactor exited if one read of the catalog failed just after it had joined. The etcd client retries most failures itself, so this was rare on real processes | Simulation, `no-crash`, 2 seeds of 630 | `TestNodesThatStartWhileReadsFailKeepTrying` |

## In the checker

- It waited for ever for a table to "catch up" with events that had all expired. The simulation's retention of seconds showed that.
- It did not catch a sweep with no grace period in 150 seeds, because it reads each snapshot at once and each file only once.
  The simulation now keeps every snapshot that it is given for the whole grace period, and the planted bug was caught by seed 22.
- Nor did 150 seeds catch retention by a wrong clock: with a retention of 8 s, early is hard to tell from due, and few clocks were
  wrong by the default's week. With a retention of an hour and larger errors, seed 47 did.
