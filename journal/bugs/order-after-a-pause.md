# A paused broker acknowledged a batch behind its successors

**How it showed.** librdkafka 2.16 with `retries=0` wrote to 60 partitions while the catalog was paused, then a broker for 9 s, and then others were killed and drained.
Events in the log were out of order in each of three runs, and we blamed the waking broker. A trace showed that those were [the client's own copies](../stand-in-brokers.md).

But the fault that we had suspected is real. It took two brokers, one of them paused with its packets dropped, as a paused machine's are, and the other killed as it woke, so that its lanes came back.
librdkafka 2.6 with `retries=0` then had events acknowledged behind their successors in 35 places.

**Cause.** [The refusal](p12-order-at-a-move.md) asked whether the lane had been away since the broker *read* the batch. A batch can wait unread until the lane is back, and the broker may never see it leave.

**Fix.** A batch without a sequence number is also refused if two things have happened since it may have been *sent* (`stream/ingest/order.go`):

- The broker has been out of the routing. The revision of its announcement tells that, even if it saw nothing.
- It has found another broker's write to that partition.

How early that was is estimated for each connection (`api/kafka/conn_backlog.go`): about a second ago for a steady producer, and up to 30 s after a silence.

**What the fix broke.** At first a broker's own unanswered commits passed for another's. A paused catalog leaves those and ends all leases, and one run of the first scenario refused some 14,000 of a producer's events, where one without the fix refused 3,600.
The segment's name now tells whose an entry is, and the next run refused 3,800.

It also made Sarama fail events with its default settings, since its three retries were over before the connection counted as clear. Over four pauses of a broker and one of the catalog, 49 sends failed, against none before the fix.
Sarama leaves a broker only after an error, so it is now exempt, and none failed (one run each; `TestSaramaIsNotRefusedForHavingWaited`). One that gives neither its name nor its default client id is not recognised, and can still fail so (`TestASaramaWithItsOwnClientIDIsNotRefusedForHavingWaited`, expected to fail).
Sparing every client that gives no name would give up the order of the others.

**Played again** twice, once without that mend and once with it: no inversion at acknowledged offsets for `retries=0`, with 2.6 or 2.16.

**Tests.** `TestABatchThatWaitedThroughAPauseIsNotWrittenBehindItsSuccessor` fails without the rule. With it go `TestALateBatchIsRefusedOnlyAfterBothALapseAndAnothersWrite`, `TestABrokersOwnCommitThatWasInDoubtIsNotTakenForAnothersWrite`,
`TestABrokerFindsThatItWasOutOfTheRoutingWithoutHavingSeenIt` and `TestRequestsBehindASilenceCountAsOldUntilTheConnectionIsClear`.

**Cost.** Nothing is stored. After a broker has lost its lease, fresh batches on its older connections can be refused with the stale ones for about a second, if another broker wrote their partition.
A lane that it loads for the first time counts as so written. Idempotent producers, KafkaJS and a recognised Sarama are never refused by this.

**Limits,** by reading. It rests on a clock: a batch can still land late if it comes over 30 s after the broker is back, or after its connection has twice been silent for half a second.
So can one that waits unread while a rebalance takes its lane away and brings it back. [A restarted broker](order-after-a-restart.md) was another case.
