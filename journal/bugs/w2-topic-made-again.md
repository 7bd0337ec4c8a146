# W2: a topic that was made again killed librdkafka, for all its topics

**How it showed.** `Fatal error: Broker: Unknown Producer Id`, and every later `produce()` raised. KafkaJS failed every `send`.

**Cause, fix and cost.** Those of [W1](w1-first-batch-twice.md): the new topic does not know the producer, which now resumes.

**Tests.** `TestProducersCarryOnInATopicThatIsMadeAgain`, with five stock clients, and `TestAProducerThatThePartitionDoesNotKnowCarriesOnThroughEitherBroker`.
