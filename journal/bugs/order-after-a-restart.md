# A restarted broker wrote a batch behind its successors

**How it showed.** Of two brokers, one was killed as the other woke from a pause, and was restarted. In one of five such runs, librdkafka 2.16 with `retries=0` had events acknowledged behind their successors in three partitions.
Found by the author, while replaying [another bug](order-after-a-pause.md).

**Cause,** from the client's log. The producer had no metadata from after the kill. It sent five seconds of events to the restarted broker, learned at once that the partition had moved, and sent the next ones there.
[The refusal](p12-order-at-a-move.md) is for lanes that a broker remembers having had, and a restart forgets them.

**Fix.** A broker that starts presumes that it has just had every lane that exists (`presumedPast`). The usual rule then holds, for the usual twenty minutes. That also covers a batch which comes before its lane is back.
Two kinds of client are spared, since they would come straight back: Tarn's own tools, which write through any broker, and one at the level of Kafka 2.0, which is shown [one leader](k1-false-retries.md) like KafkaJS.

**What the fix broke at first.** A lane that is loaded counted as written by others, so a stale producer's whole backlog was refused, though nothing had overtaken it. One that retries would have been reordered by that.
Now the revisions of the lane's entries tell which partitions nobody has written since the broker started (`lane.Log.ReadUntouched`), and those are taken.

**Played again.** Four producers were paused for 8 s while their broker was killed and came back as a spare, five times in a run. Three had `retries=0`, and sent 76,500 events together.

| | Inversions | Refused |
|---|---|---|
| `0046f38`, two runs | 0, 20 | 0, 0 |
| The first fix (four such producers) | 0 | 32,081 |
| Now, one run | 0 | 2,549 |

The fourth was on librdkafka's defaults in the last runs, and had no failure, copy or inversion. The race is narrow, so one clean run says little by itself.

**Tests.** `TestARestartedBrokerKnowsThatItsLanesHaveLeft`, `TestARestartedBrokerKnowsThatALaneWasAwayWhenABatchCame`, `TestARestartedBrokerRefusesOnlyClientsThatMetadataWillSendElsewhere`,
`TestARestartedBrokerRefusesABatchOnlyIfAnotherHasWrittenSinceItsStart` and `TestARestartedBrokerRefusesABatchWhoseSuccessorsEntryIsTrimmed`.

**Cost.** Nothing is stored. Batches fail after a restart as they do at a move, and as in Kafka, also for another producer's write. A broker cannot tell a restart from its first start.
So a client without idempotence that ignores Metadata, as behind a load balancer, can be refused for five seconds on each connection and lane in a broker's first twenty minutes.

**What the fix broke.** An independent tester found that Sarama with `Version` 2.0 failed about one send in seven after a rolling restart. It is shown one leader, but sends an older Produce than the one that was spared.
All of those are now spared. With its default client id it is never refused for a lane that has left, which had also hit it before, since Metadata sent it straight back: `TestASaramaThatIsShownOneLeaderIsNotHeldToTheRouting`.
