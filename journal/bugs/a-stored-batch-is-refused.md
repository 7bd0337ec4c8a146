# A stored batch was refused as "no such topic"

**How it showed.** Independent review found it, and testing of damage showed it. A topic's key was rewritten with a bad bit while a batch waited for the store. The producer was told that nothing was written, and a consumer later got the event.

**Cause.** A sequencer reports the slots whose topic it no longer has after a commit. That includes topics which it cannot read, and the writer took all of them for deleted.

**Fix.** The writer reads the topics, and says "no such topic" only if it is sure. Otherwise the batch times out. Having the sequencer say which it is would have changed the protocol between brokers.

**Test.** `TestAStoredBatchIsNotRefusedForADamagedTopic`.

**Cost.** One read of the topics when a deletion crosses a commit. While any topic's key is damaged, such a batch times out even if its topic was deleted.
