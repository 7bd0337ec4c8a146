# A flipped bit could empty a member's position and digest unnoticed

**How it showed.** `TestNoFlippedBitChangesADatabaseUnnoticed` failed once: "bit 2 of byte 45861 changes the position to {0 0} from {2 48}".

**Cause.** By reading: etcd's `meta` bucket holds both the position and Tarn's digest. When it has exactly four keys, one bit in its count empties it. A database without
a digest is taken for an older release's, and position zero fits any log that has not been cut. The test's member mostly has a fifth key, so it seldom showed.

**Fix.** A database that has records and no position is damaged. Test: `TestADatabaseThatHasLostItsPositionAndDigestIsDamaged`. **Cost.** None.
