# A broker that slept through an upgrade called partitions empty

**Found by** a whole run of the suite on a busy machine. `TestAnUpgradeWithARollbackAndKillsFailsNoProduce` had 20 violations such as "ends at 0, after it had reached 303".

**Cause.** An upgrade from levels 1 to 3 replaces each lane's own entries with its band's. The old releases read a lane's end from its newest entry, and take a lane without one for empty. Their writes compare the format level, but their reads do not. So a paused broker that woke after the upgrade answered ListOffsets with 0 until it noticed the new level and exited. A consumer that seeks to that end reads everything again.

| Option | Outcome |
|---|---|
| Have reads compare the level | The old programs are released |
| Keep each lane's last entry | The end would be stale as soon as a new broker wrote |
| **Leave a key that the old programs cannot read** | Chosen |

**Fix.** The transaction that joins a band leaves the empty key `entry/<lane>/moved` for each lane. It lies in the range that old brokers read, and is no entry's name, so they answer with an error. This release's ranges end before it. An independent reading found that a band with no entry is not joined, so a further step marks every lane in use.

**Test.** `TestAnEarlierReleasesBrokerCallsNoPartitionEmptyAfterTheUpgrade` has twenty requests wait for the sleeping broker. Without the fix it failed for all three releases, in both of two runs. `TestAnEarlierReleasesBrokerDeniesNoFirstEventFromAfterTheUpgrade` has the band with no entry.

**Cost.** Sixteen empty keys for each band of such a cluster, until its next restore. A backup reads their names, and the pause has one more commit for each 64 lanes. A restore ends the protection too.
