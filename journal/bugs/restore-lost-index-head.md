# A lost head of an index, together with a lost catalog, could not be restored

**How it showed.** `tarn restore` stopped with "cannot tell where topic … ends". `tarn repair` can rebuild a head, but needs a catalog, so the whole cluster had neither.

**Cause.** A restore took each partition's end from the head alone.

**Fix.** It falls back on the first known entry from the table's position on, since every entry has every slot's offsets. So that there is one, a backup now keeps each lane's newest entry.

**Test.** `TestALostHeadIsLeftToARepairAfterTheRestore`.

**Cost.** One entry a lane in each backup, from format level 2.
