# An outside etcd that was put back member by member gave old answers

**Found by** independent testing of the operator's tools.

**How it showed.** One member was restarted on a copy, as a cluster of its own with a raised revision, and only then were the others stopped. Ends of partitions and groups' offsets went back for two seconds.

**Cause.** [A break](a-quick-put-back-passes.md) was a moment at which no connection had lasted. Here one always had, though not to the same history.

| Option | Verdict |
|---|---|
| Every new leader is a break | Each election would end the era, and stop all nodes for a second or two more |
| Compare etcd's cluster id | `--force-new-cluster` keeps it |
| **A member counts once it has been seen, on its present connection, to follow the leader in use** | |

**Fix.** Until then it is a *newcomer*. Moving the calls to one is a break, and none gets reads for being nearby. The bundled catalog needs none of this, since its members rewrite the incarnation.

**Cost.** A probe and a status call for each new connection, and both once a second while a connected member follows another leader. A member that wins an election within a second of its restart ends the era.

**Not covered.** A node that can reach only the old members goes on with them until they stop.

An outside etcd is now refused, so this mechanism and its tests [are gone](../one-run.md#one-state-machine).

**Tests.** `TestAMemberThatIsPutBackBesideTheOthersAnswersNothingWithoutABreak`, `TestAnElectionAmongMembersThatHaveFollowedTheLeaderIsNoBreak`. The first case, on three stock members, failed before the fix and passed after it.
