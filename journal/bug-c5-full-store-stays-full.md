# C5: a full store never got room again

**How it showed.** 120 s after the only large topic was deleted from a full store, not one byte had gone, and producers were refused.

**Cause.** The sweep writes a recovery root, a mark and a list before it deletes, and retention needs a commit. A compactor whose PUTs all fail also gives up its work.

**Fix.** The stand-in store keeps room for those writes. It refuses segments first, then table files, and the rest only when it is really full. The same case now frees the store by itself.

**What is left.** Another store with a quota refuses all PUTs alike, and room must be added before Tarn can delete. Deleting without those writes was rejected: a restore could then name
what is gone, and a catalog that was rolled back would not be noticed. A ballast object was rejected too, since producers would take its room before the sweep did.

**Tests.** `TestProducersLeaveRoomForWhatFreesTheStore`. `TestAStoreThatRefusesEveryPutIsSwept` shows what is left, as a known bug.

**Cost.** Producers can use a fifth of the stand-in's disk less, or 256 MiB if that is smaller.
