# Transactions are coordinated by a spare

**Status:** stands.

**The problem.** `TestConnectsSourceIsExactlyOnceThroughKillsAndPauses` failed in 5 of 20 runs on a busy machine, and in 2 of 8 before cells. Connect's task was fenced after the coordinator had been paused, and never came back.

**The first guess was wrong:** that the paused broker now stayed in Metadata for longer. It left after 1.6 to 2.2 s, before cells and with them.

**The cause.** The coordinator was chosen by a hash among all brokers, so it was sometimes the producer's writer too. Java's log then shows its Produce timing out after 30 s. Its next request about the transaction goes to the same silent broker,
and takes another 30 s. Together they reach the transaction's default timeout of 60 s. The second wait is inferred from those times.

**The choice.** The same hash now picks among the spares, if there are any. Where it had picked a spare, nothing changes. Raising the test's timeout would have hidden what users with default settings meet.
The coordinator now also moves when it takes a seat, or when a broker that outranks it loses one. A cluster with no spare still has the fault.
