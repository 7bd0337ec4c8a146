# Closing an old connection made Sarama store events twice

**How it showed.** Sarama on its defaults produced, and consumed in a group, through one `Client`. Over six restarts, up to 30 of 6,600 events were stored twice, some out of order, and every send succeeded.
Found by an independent tester of the clients.

**Cause.** When a group has moved, its new coordinator refuses a commit over a connection that is older than the move, and closed that at once.
Batches that it had read behind the commit were being stored, and were never answered. So Sarama sent them again.

**Fix.** The connection is drained, as at a stop: it reads no more, answers what it has read, and closes. Changes to offsets among those requests are refused like the first, so that none overtakes its retry.
In one run of the same case, with at least 13 such closes, there was no copy and no step back.

**Test.** `TestOlderConnectionAnswersWhatItHasStoredBeforeItIsClosed`.

**Cost.** The close waits for those answers. A fetch among them is cut short after a second.
