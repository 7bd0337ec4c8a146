# W3: after a quiet day, Sarama, kafka-python and KafkaJS failed to produce

**How it showed.** With every clock moved on by 26 hours, they got `UNKNOWN_PRODUCER_ID` and failed events, or ended.

**Cause, fix and cost.** Those of [W1](w1-first-batch-twice.md): a lane forgets a producer after 25 hours, and it now resumes. Played again, five stock clients each delivered all their events.
The same holds for a producer whose sequence numbers a restore could not keep: six stock clients were run through such a restore by hand.

**Tests.** `TestIdleProducersLeaveMemoryAndAreRememberedForADay`, `TestKafkaJSIsKnownByItsBatchesAndResumesAtOnce`, and those of [W2](w2-topic-made-again.md).
