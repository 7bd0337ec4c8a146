# T1: one machine's wrong clock and a short cut expired every topic

**How it showed.** A compactor and the catalog member beside it were eight days ahead, and could not reach the other machines for 13 s.
All events, one minute old under a retention of seven days, were then gone. A broker takes its time the same way, and would have misdated its lanes.

**Cause.** An agreement took most of the clocks that *answered*. On a machine that is cut off, those are its own processes.

**Fix.** It takes most of all the clocks that the node is configured with. If their addresses show more than one machine, the clocks that agree must
also be on two, which covers a machine that runs the only catalog member. A catalog that tells no time would put that majority out of reach, so it is also
enough that a store on another machine agrees and nobody disagrees. Stamping and expiring use the same agreement.

Waiting for a second poll after a jump was not built: a cut that outlasts one poll outlasts two.

**What the fix broke at first.** A server that answers but tells no time counted as a clock that was cut off. So a broker never became ready beside its catalog
with a remote store that sends no `Date`, or beside its store with members that serve no HTTP. Such a server is now left out of the count
(`TestServersThatAnswerWithoutATimeAreNotWaitedFor`). A store that is reachable only through a proxy had the same effect, and is now asked through it
(`TestAProxyPassesOnTheStoresTimeButNotItsOwn`).

**Tests.** `TestWrongMachineThatIsCutOffDoesNotAgreeWithItself` and `TestWrongMachineWithMostOfTheClocksDoesNotOutvoteAnother` fail under the old rule.

**Cost.** A broker that starts needs more clocks to answer, though no more than it needs for its work. With just two machines, one wrong clock keeps a broker
that starts unready until it is set right. A cluster on one machine still has only that machine's clock.
