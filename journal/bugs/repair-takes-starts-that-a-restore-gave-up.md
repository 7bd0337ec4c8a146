# A repair took log start offsets that a restore had given up

**How it showed.** An independent tester of [another fix](repair-takes-rows-that-a-restore-gave-up.md) suspected it, and it was reproduced in memory. Events are deleted after a backup, and a restore from that gives their offsets out again.
Later both copies of the table's log start offsets are lost, before the sweep has deleted the older ones. `tarn repair --accept-loss` then hid new events that nobody had deleted.

**Cause.** Below format level 3 it falls back on the last earlier starts, since starts only rise. A restore can lower them.

**Fix.** Starts from before a restore count only up to its fork. The events below that are the same in both histories, so somebody did ask for their deletion.

**Test.** `TestLostStartsAreNotTakenFromAHistoryThatARestoreGaveUp`.

**Cost.** That fallback reads the forks too. It needs a restore by this release, as the other fix does.
If the forks of a restore that kept files are lost too, no starts from before it count at all, so more deleted events come back than before the fix. An independent reader of the fix reproduced that at level 2.
It stays, since those starts may be of a history that an earlier restore gave up, and to hide events that nobody deleted is worse.
