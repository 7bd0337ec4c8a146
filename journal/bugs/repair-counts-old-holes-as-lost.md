# A repair counts a restore's holes as lost events

This bug is open: `TestARepairDoesNotCountARestoresHolesAsLostEvents`.

**How it showed.** An independent tester of [another fix](repair-takes-rows-that-a-restore-gave-up.md) removed a restored table's index, its snapshot and two files. `tarn repair` reported 2,703 lost events where 903 were.
The rest were the restore's holes, and `--accept-loss` changed their cause to `lost_object`. No event is lost or changed by this, and the ranges cover all that is lost.

**Cause.** Offsets that are all holes have no file. Only the index and the snapshot count them for each partition, and both are gone. The root has the table's totals.
Those settle it if every row is found. With a lost file as well, they do not say which gap is which.

**Why it is not fixed.** The ranges cannot be narrowed from what is stored. A fork has where a partition's first hole begins, but not where it ends, and nothing about a repair's holes.

The total could be corrected, as the root's rows less those that are found. That was not tried. Without a snapshot the files are found by listing, and may include expired ones, whose rows would
then hide as many lost ones. A plain repair also stops at the first band with a loss, before it has found the other bands' rows. An operator accepts a loss by this number, so one that is too high is the safer error.
