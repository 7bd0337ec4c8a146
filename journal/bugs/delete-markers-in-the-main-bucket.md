# Every segment of the log buckets was deleted from the main bucket too

**Found by** independent checking of what Tarn assumes of outside services, with a proxy that counted deletions.

**How it showed.** The main bucket was asked to delete all of 74 segments, and had none of them. With versioning Amazon keeps a marker for each, up to seven million a day for one broker, and every listing of `log/` must pass over those. That effect was inferred, and not run.

**The cause.** The main bucket may have a fence or a preserved copy under any such name, and `LogStore.Delete` did not know under which.

**The fix.** It lists the main bucket over the range of the names, and deletes only what is there. No caller has to say where it saw a name.

**The cost.** One listing for each batch of deletions, in place of a deletion. An object that a stale listing hides stays until the next sweep.

**Shown by** `TestTheMainBucketIsAskedToDeleteOnlyWhatItHas`.
