# Open: a restore keeps stale producers if the wait was switched off after the last image

**How it shows.** An independent tester of restores found it. The transcript stood still, the operator set `ack.after.transcript=false`, 1,020 events were acknowledged and folded, and the catalog was lost.
After the restore, idempotent librdkafka got `OUT_OF_ORDER_SEQUENCE_NUMBER`, which is fatal for it. The events' loss is as documented.

**Cause.** The restore goes by the setting in the last image. Until [another fix](bug-restore-forgets-producers-after-a-fold.md), a table file beyond the transcript made it forget the producers anyway.

**Why it is open.** The bucket does not tell whether those events were acknowledged, so a restore must either keep the producers in both cases or forget them in both. Forgetting stored retries twice, silently and on the defaults.
Keeping gives an error to a producer whose events are really lost, as Kafka does. So that fix stays.

Two other ways were argued, and not built. If the setting took effect only once an image had it, it could no longer end the wait when the transcript stands still.
And a broker could let a producer skip ahead once after a restore's hole, which needs a new field in a lane's stored state.

**Test.** `TestProducersAreForgottenIfTheWaitWasSwitchedOffAfterTheLastImage`, expected to fail.
