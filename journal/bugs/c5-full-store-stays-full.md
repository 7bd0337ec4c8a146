# C5: a full store never got room again

**How it showed.** 120 s after the only large topic was deleted from a full store, not one byte had gone, and producers were refused.

**Cause.** The sweep writes a recovery root, a mark and a list before it deletes, and retention needs a commit. A compactor whose PUTs all fail also gives up its work.

**Fix.** The stand-in store keeps room for those writes. It refuses segments first, then table files, and the rest only when it is really full. The same case now frees the store by itself.

Another store with a quota refuses all PUTs alike. There the sweep now carries out the lists that it stored while there was room, which in a cluster with merges or retention are a grace period's worth of files.
That needs no write: their root and mark were left when they were made, and the sweep only verifies the catalog again. While no compactor is working, each does it, and measures the rest of the grace period
itself, since nobody advances the generations. The room brings the compactors back.

That fix at first remembered when a list was due from its first read, even if the store had wrongly denied it. If that pass then failed, the next deleted the files at once, under running queries.
`TestOneWrongAnswerCutsNoGracePeriodShort` shows it. The list's own generation now decides again.

**What is left.** A store that refuses every PUT while nothing is waiting stays full. No safe rule can delete a file that lost its name, or was made, after the bucket's last mark. Take one that nothing names now. In one history it was named a moment ago, by a state of the catalog
that the bucket's last mark and image still accept. In another it never was. Bucket and catalog look the same in both, and in the first a restore or a rollback would bring back a table with a missing file, unnoticed.
Only a change to the bucket rules that out. A ballast object would make room for a write, if producers were held off meanwhile and the store counted at once. That was not built.
The argument does not cover a file that was already unnamed, and below the horizon, at the last mark and image, but that no pass had listed yet. A rule for those could be safe, and was not tried.

**Tests.** `TestProducersLeaveRoomForWhatFreesTheStore`, `TestAStoreAtItsQuotaIsFreedByWhatWasAlreadyJudged`. The second has no producers that compete for the room. `TestAStoreThatRefusesEveryPutIsSwept` shows what is left, as a known bug.

**Cost.** Producers can use a fifth of the stand-in's disk less, or 256 MiB if that is smaller.
