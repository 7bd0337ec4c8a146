# The retry of a stored batch was refused by its topic's rules

**Who found it.** Independent testing of the write path, with raw requests.

**How it showed.** An idempotent batch was stored, and sent again once its timestamp had passed `message.timestamp.before.max.ms`. It got `INVALID_TIMESTAMP`, which is final (promises 17, 23).
So did a keyless one after the topic had become compacted, and a large one after `max.message.bytes` had been lowered, each with its own error.

**Cause.** The rules were applied before the lane saw the batch.

**Fix.** A batch that breaks a rule and has sequence numbers is offered as withdrawn. A lane now judges such a batch far enough to say whether its numbers are used. If so it is compared like any retry, and otherwise it gets the rule's error.
No format changes. An older sequencer answers "withdrawn", which gives the old result.

**Not chosen.** Answering "timed out" would have producers send a batch that can never be stored until they give up, without learning why.

**Cost.** Such a refusal takes as long as an acknowledgement, and is a timeout while the store is away. Its bytes are uploaded and never read, like those of a batch that is out of order.

**What stays.** The answer is the lane's at that moment. A first attempt that is still on its way through another broker can land after it.

**Tests.** `TestAnUnfitBatchIsNotStoredButItsStoredOriginalIsFound` and `TestATopicsRulesDoNotRefuseTheRetryOfAStoredBatch`.
