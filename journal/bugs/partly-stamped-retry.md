# KafkaJS's retry of a partly stamped batch was refused once its events were gone (narrowed)

**How it showed.** In a test. The application stamps some events of a batch, and KafkaJS stamps the rest anew at each attempt. If the stored events had expired or were deleted, the true retry was refused as out of order.
Found by the author, as a cost of [another fix](used-numbers.md).

**Cause.** A batch with several timestamps kept them all in its fingerprint, also the clock's.

**Fix.** KafkaJS takes a header's greatest timestamp from the application's alone (`produce/v3/request.js`), so one that lies beyond it is the clock's. Only that one is left out of the fingerprint (`Batch.clockReading`).
The application's timestamps still count, and so does which events have them. An independent tester found two exceptions, which widen [the open bug](used-numbers.md#timestamps) to events that are gone:
a timestamp of zero passes for the clock's, and so can the latest of several `Date` objects, which KafkaJS sorts by their text. Keys, values and headers must still be the same. A relay now passes the header's value on as it came.

**Tests.** `TestKafkaJSsRetryOfAPartlyStampedBatchIsConfirmedWhenItsEventsAreGone`, `TestOnlyTheStampsOfKafkaJSsClockMayChangeWhenTheirEventsAreGone` and `TestAPartlyStampedRetryOfAUserWhoMayOnlyWriteIsConfirmedToThatUserAlone`.
They make their batches as KafkaJS's source does, and run no KafkaJS.

**Cost.** Such a batch has another fingerprint, within level 3. Like an unstamped one it is tried in two ways, so other events match it once in two billion. Eight more bytes of memory for each batch in flight.

**Still open** if one of the application's timestamps was not behind the clock at the first attempt (`TestKafkaJSsRetryIsConfirmedThoughTheApplicationsStampsWereNotBehindItsClock`, expected to fail). The same goes for one from before 2001 that sorts later as text.
That attempt is the same bytes as a batch which the application stamped whole. To confirm the retry would confirm other events after that one: a third reading stamped by the clock, say, in place of one that the application had dated.
While the events can be read, that already happens, and is [a bug](used-numbers.md#timestamps) too.
