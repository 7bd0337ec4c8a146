# A restore kept stale producers if the wait was switched off after the last image

**How it showed.** An independent tester of restores found it. The transcript stood still, the operator set `ack.after.transcript=false`, 1,020 events were acknowledged and folded, and the catalog was lost.
After the restore, idempotent librdkafka got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for it. The events' loss is as documented.

**Cause.** The restore goes by the setting in the last image. Until [another fix](restore-forgets-producers-after-a-fold.md), a table file beyond the transcript made it forget the producers anyway.

The bucket did not tell whether those events were acknowledged, so a restore had to keep the producers in both cases or forget them in both. Forgetting stored retries twice, silently and on the defaults.

**Fix.** The bucket now tells. A broker already waits up to a second for the transcript to have a topic's last change. If that is in vain, it stores an empty note before it acknowledges.
The store has just taken the events' segment, so it will most likely take that too. A restore that finds a note which is newer than its image treats the topic as one that does not wait.

**Test.** `TestProducersAreForgottenIfTheWaitWasSwitchedOffAfterTheLastImage` fails without it. It now produces through a broker, since only a broker knows what it acknowledges.

**Cost.** One PUT for each broker and each change of such a topic that the transcript is over a second late with. The note is never deleted. Earlier releases neither write nor read it.
The acknowledgement waits at most a second for it, and goes out even if it fails. Without a note the producer gets the error, as before: its events are really lost.
