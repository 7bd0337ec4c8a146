# A restore adopted a segment that had changed in a broker's memory

**Who found it.** A developer who read the write path.

**How it showed.** A bit flipped between the reading back and the PUT. Nothing was acknowledged, but the bucket had a sound claim on a bad block, which a restore followed.

**Cause.** The PUT took its own checksum, of the damaged bytes, and the broker compared only afterwards.

**Fix.** The broker hands the PUT the sum of what it read back. A body with another is not sent, and the store checks that same sum. The comparison afterwards stays, for stores that ignore checksums.

**Test.** `TestNoRestoreAdoptsASegmentThatChangedInMemory`.

**Cost.** A checksum of each trailer.
