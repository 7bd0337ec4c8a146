# An outside etcd is refused, and its clusters are imported

**Status:** stands.

## The problem

Tarn ran on its own `tarn catalog` or on any etcd. Stock etcd believes its disk. Let A and B commit while C is down, put B's disk back, and stop A:
B and C elect a leader without those writes. `TestWithoutRecoveryAnOldDiskLosesAnAcknowledgedWrite` shows it, and a test on stock etcd 3.7.5 lost ten
acknowledged events that way. No client of etcd can prevent it. Three lesser bugs had the same root: a stall of 2 s looked like a put-back, a gRPC
proxy could hide a real one, and a neighbour's keys could fill the quota and stop all groups. And since stock etcd gives no sign of a restart, the nodes
carried a second set of rules, by silence and by pings, for that case alone.

## Refusing it

| Option | Why not |
|---|---|
| Keep it, with a warning | It is a way to lose confirmed writes with one old disk, against promise 4 |
| A gRPC service that only members have | Exact, but members of earlier releases lack it, and so does a proxy before a real member |
| **The incarnation under the default prefix** | Chosen. Members write it before they answer, and nodes rely on it anyway |

A node or a tool reads that key before anything else. Members of the first releases wrote none, and members that restart one by one never renewed it. So a member
that joins now writes it if it is missing. Not noticed: stock etcd that somebody starts on a member's own folder, which has the key.

## Moving a cluster

| Option | Why not |
|---|---|
| `tarn restore` into an empty catalog | No new code. But it begins an epoch, skips a million schema ids, voids tokens, and may leave holes if the nodes did not stop cleanly |
| Copy the keys through etcd's API | Every key gets a new, lower revision. Marks, images and the era of claims name revisions, so nodes would take it for a catalog that was put back |
| Adopt a file of `etcdctl snapshot save` | Keeps revisions, but needs etcd's root, brings the neighbours and the users along, depends on the source's file format, and fences nobody |
| **Read the cluster's keys, and write a member's folder with the same revisions** | Chosen. To the nodes it is a restart of the catalog, with all its checks |

Only the last was built. The source is sealed first, with the seal that every release obeys, so a paused node can commit nothing behind the copy. The import
waits while any key has a lease. That is not needed for safety: it keeps a mistyped address from sealing a cluster in service.

Only the first member imports, and the others copy from it as after any restart. The catalog's name says that it is an import. Members agree on that name before any
starts a log, so none can found an empty catalog meanwhile. A flag in the members' reports would have left that race open across a restart.

`TestAClusterMovesFromStockEtcdWithNothingLost` moves a secured cluster of level 5 under load, with one broker killed and one paused.
An import from a cluster of an earlier level, or from an etcd before 3.7, was not run.
