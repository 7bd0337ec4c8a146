# A member that had let go of its partitions was put out

**How it showed.** On a starved machine, franz-go's `TestGroupETL/range/848` saw an offset twice, after 82 s. One pause of the catalog for 6.5 s, during a rebalance, gave the same.
The member had let go of three partitions and went on beating. Nobody read those for a minute. Then it was put out, and lost its other partitions without a commit, so their last events were read again.

**Cause.** That a member of an incremental group has let go can take two beats (see `recall`), and what it said in the first is not stored.
A group is read anew after a failed call to the catalog, and a member whose own beat did not fail notices nothing. franz-go repeats what it holds only after a failure, so the coordinator waited for it in vain.

**Fix.** A coordinator that has inherited a revoking member, and is not told what that holds, refuses one beat with `COORDINATOR_LOAD_IN_PROGRESS`. The next says everything.
In a trial of this rule, none of 28 paused runs saw a double, against 3 of 36 without it.

**Cost.** One retried heartbeat for each member that is letting go when its group is read anew.

**Test.** `TestMemberThatHasLetGoIsNotPutOutAfterAFailover`, in `internal/state/roster`. The bug was found by franz-go's own tests, which Tarn's suite runs.
