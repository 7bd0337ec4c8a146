# A damaged entry made its band append openers without end

**Found by** a review of the code, and then shown on real processes.

**How it showed.** An entry other than the newest was damaged, and the sequencer restarted. The band grew by 600 entries a minute, which would have filled the catalog for all topics.

**The cause.** A broker commits its opener first and reads the band second, to keep the race short. The read failed, and the next Join committed another.

**The fix.** After a read that finds damage, the broker reads first, and once a second. **The band still takes no write until the entry is put back,** and no tool does that yet.

**Test.** `TestADamagedEntryDoesNotFillTheCatalogWithOpeners`: one opener, where there were 400.
