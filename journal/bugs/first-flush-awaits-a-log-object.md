# A broker's first flush waited for a new log object

**Seen** in five minutes of the peak on separate machines. Twenty-two spares each flushed once or twice, for a stray produce, and the stage before the claim took them 130 to 1,190 ms. On seats it took 4 ms.
The column of each stage's worst machines in `bench/where.py` showed it. Every spare that takes a seat pays the same, with a whole cell's events behind it, and that run had fourteen swaps.

**Cause.** The first flush reads the secret of fingerprints, and must not use it before a restore would bring it back. It waited for the catalog log to have all that the broker had ever read, which is always newer than the last log object.

**Fix.** It waits for the secret's own revision, which the log has had since the cluster's first event. It has since moved [out of the first flush](the-secret-was-loaded-inside-a-write.md).

**Test:** `TestAFirstFlushAwaitsTheCatalogLogForTheSecretAndNothingLater`.
