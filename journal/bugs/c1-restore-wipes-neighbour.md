# C1: a restore deleted a neighbouring cluster's catalog

**How it showed.** Two clusters shared an etcd under `/tarn` and `/tarn-eu`. Restoring the first exited 0, and the second lost all 100 of its acknowledged events.

**Cause.** A restore deleted every key under its prefix. Backups had the same idea of what was theirs, so they also read a neighbour's keys, and a restore wrote those back.

**Fix.** `recovery/backup` lists the families of keys that a cluster writes. Backups read only those, and a restore deletes and writes only those. In a catalog that no cluster or restore
has used it deletes nothing, and it refuses one that has keys where its own would go.

**Tests.** `TestARestoreTouchesNoKeyOfANeighbour`, `TestARestoreRefusesACatalogWithOthersKeysInItsPlace`.

**Cost.** A new family of keys must be added to that list.

**A prefix inside one of another cluster's families,** such as `/tarn/topics/`, was still taken for that cluster's own. Nodes now refuse to found a cluster there, or around one that is there
(`TestNoClusterIsFoundedAmongTheKeysOfAnother`), and a restore refuses to clear keys among which a cluster lives (`TestARestoreDeletesNoClusterThatLivesAmongItsKeys`). That costs a read at each start.
A node that etcd lets read only its own prefix cannot see the outer cluster, but the restore's check holds then too.
