# `tarn backup` failed on a very busy cluster (narrowed)

**Who found it.** It was a known issue.

**How it showed.** "revision compacted", if reading the unfolded entries took over about ten seconds.

**Cause.** Every page was read at the backup's revision, which the catalog keeps only for so long.

**Fix.** A backup first notes each band's first and last wanted entry. Entries never change, and go only from the oldest on. So once its revision is gone it reads the newest, and makes sure that the entry before each page is still there.

**Test.** `TestABackupByHandOutlastsItsRevision`, which compares the result with that of an undisturbed backup.

**Cost.** One more read, of two keys for each band.

**What remains.** It still fails if a trim overtakes it: `TestABackupByHandOutlastsATrimOfItsEntries`. Not tried: taking those entries from the transcript.
