# A restore that was never accepted hid segments from the next one

**Found by** independent testing of the operator's tools.

**How it showed.** The catalog was lost while the log buckets were away. The operator ran `tarn restore --other-log-buckets`, read the account, and did not accept it. With the log buckets back, a new restore brought back one of eight acknowledged events, and salvaged two.

**The cause.** The first restore could see no segment, so it fenced each writer from its first name on. A fence in the main bucket decides who has a name, and those names were confirmed segments'.

**The fix.** A restore that lacks the cluster's log buckets puts no fence for their names into the main bucket. It still fences the links, and the names in whatever log buckets it has.

**Not chosen.** Letting a segment in two log buckets beat a fence. A thawed writer could then change what an accepted restore has decided.

**The cost.** Such a restore holds a frozen writer only by its links and its lease, if its log buckets return. That was so before, since the writer never asked the main bucket.

**Shown by** `TestARestoreThatLackedTheLogBucketsHidesNoSegmentFromTheNext`.

**A second way.** Independent testing of this fix ran the restore again in the same catalog. It printed the first account and read nothing, so accepting it lost all ten events. A waiting restore whose account has damage is now done again, which takes as long as the first. `TestARestoreThatIsRunAgainReadsWhatItLacked` shows that.

**A third way.** Testing of that fix put back the newest segments, whose absence shows no damage. So a restore now leaves a digest of the listed segments, offset records and log objects, and is also done again if that differs. It costs three listings. `TestARestoreThatIsRunAgainReadsSegmentsThatHaveArrivedSince` shows it.
