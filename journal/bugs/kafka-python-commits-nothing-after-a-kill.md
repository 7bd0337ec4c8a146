# kafka-python reported a commit without its events after its coordinator was killed

**Found by** independent testing of the clients, on Apache Kafka too.

**How it showed.** After one kill, four of four producers waited for two minutes in `commit_transaction()`, which then returned. Their events were never written.

**Cause.** In release 3.0.12, `Sender._maybe_send_pending_request` drops its request if `await_ready` raises, and only looks for the coordinator again. Without its AddPartitionsToTxn the batch expires, which does not fail the transaction.
The client then sends no EndTxn, so that FindCoordinator is the last that a server hears.

**Fix.** A quirk. Each broker remembers which coordinators have gone (`transaction/losses.go`), and probes the present one. If the id has not been used since such a loss, the look-up gets `GROUP_AUTHORIZATION_FAILED`, once on each connection.
It is the one error that this client takes for abortable there, so its commit raises. A producer that is starting sends the same bytes, but has no transaction to abort: it logs an invalid transition, and asks again.

**What failed.** With that error alone no commit was false, but in five runs of six some producers hung. The sender fails the batch, sleeps until its next socket event, and only then fails the commit.
So the refusal also throttles for 300 ms, whose end wakes it. To hang up would wake it too, but each new connection would be refused anew.

**Not chosen.**
- A fatal error would end every producer that starts after a loss.
- Refusing every look-up would also cover a client that alone is cut off. But it would abort transactions whenever the coordinator moves on a healthy cluster, or the catalog is slow, and log an error at each start.
So that case stays a known issue, and has no proof that it must.

**Cost.** After a loss, a transaction is aborted even if its request was only in flight, up to once for each of the producer's connections, and the error's name misleads. If that request was a commit which took effect, the commit raises, and so does the abort.
A dropped EndTxn still hangs, since nothing holds its result any more. Each of this client's look-ups costs a probe.

Independent testing then measured a rolling restart by SIGTERM, with three brokers and ten producers. In each of seven runs 9 to 13 commits raised, though the client had dropped only two requests in each of the three runs that counted them.
And one to four producers hung in `commit_transaction()`, for all of 165 s in the three runs that waited. The four that were traced had dropped nothing: the client failed its queued AddPartitionsToTxn at the refusal, and never got to its EndTxn.
Without the fix there were no such aborts, and stalled producers came back within 135 s. But in two runs of four a commit returned without its events, which is worse, so the fix stays.
Closing the connection after the refusal, or refusing only if no broker has answered `NOT_COORDINATOR`, has not been tried against this. `TestARollingRestartAbortsNoTransactionOfKafkaPython` shows it, and is expected to fail.

**Test.** `TestAClientThatDropsRequestsIsToldToAbortAfterItsCoordinatorIsLost` plays its requests. With the stock client, the script's `--kill` passed in five runs of five since: all producers went on, and no confirmed commit was missing.
