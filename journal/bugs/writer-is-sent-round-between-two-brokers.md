# A writer was sent round between two brokers

**Found by** a review of the code and by independent testing of the core.

**How it showed.** The hinted sequencer was cut off from its peers. A second broker wrote once, and handed the band back. A third then got no acknowledgement until the cut ended.

**The cause.** The third asked to replace the silent broker, and was sent to the holder without its complaint. The holder heard none, and sent it to the silent one.

**The fix.** A redirect carries the complaint along, so the holder keeps the band. That costs nothing. Any other circle ends by [the rule of progress](quiet-band-waits-for-a-broker-without-the-catalog.md).

**Test.** `TestAWriterIsNotSentRoundBetweenTheHolderAndTheHintedBroker`.
