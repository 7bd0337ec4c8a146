# One late upload dropped all that an `acks=0` producer had sent behind it

**How it showed.** Independent testing of the core found it. With stock librdkafka and a broker paused for 11 s, about 1,000 of 8,500 events were lost.

**Cause.** The batch that was being uploaded timed out in the pause. The broker closed the connection to say so, and all that waited there unread went with it.

**Fix.** A close serves only to send the producer elsewhere. So there is none for a batch that timed out or was refused during this broker's own pause or lapse, or in the three seconds after.
Never closing would keep a producer for minutes at a broker that can store nothing. That was not built.

**Test.** `TestALateBatchWithoutAcksDropsNoneBehindIt`. The script that found it lost none of the events behind the late batch, in three pauses.

**Cost.** The producer is not told that the late batch itself may be lost. After a failure with no lapse, as when the store is away, the connection is closed as before.
