# Changing formats on a running cluster

**Status:** partly. The level in the identity stands. [one-format-level](one-format-level.md) replaced the rolling upgrade.

The rolling upgrade that is described here has been replaced: see [one-format-level.md](one-format-level.md).

## The problem

All 32 stored formats were at version 1, a reader took exactly one version, and nothing told a writer when the next was safe. One change had already
slipped through with its version unchanged: a cluster started on data from `0375df2` was "ready", acknowledged writes, and could read none of
its 47,340 events. And the fixes for damage and for JSON needed new formats at once.

## Where the level lives

None of these options was measured, since none is on a hot path. They differ in what they do about a node of `0abc5be`, whose code is fixed.

| Option | An old node that is paused during the upgrade |
|---|---|
| A key of its own, which new nodes compare | Wakes and goes on writing. It would expire, merge and sweep by rules that no longer hold |
| A new epoch, as after a restore | Is fenced, but so is every new node, and every producer id changes |
| **In `cluster/identity`, as version 2** | Is fenced: its every write compares those bytes, and it cannot open them to start again |

The price is that a new node's writes compare the same bytes, so those in flight fail at the upgrade. `Cluster.Commit` reads the identity
after a conflict and sends again if only the level rose. It does so only below the newest level, so an upgraded cluster pays nothing.

The bucket's marks carry the level too, as a suffix that `0abc5be` can still parse. My first idea was a name that it could not parse, so that its `tarn restore`
would refuse. But a broker that sees no marks takes the bucket for empty, founds a cluster in it, and sweeps.

## Knowing who is running

`tarn upgrade` reads the announcements that brokers and compactors already make, which gain the highest level that the node reads. A separate key for
each new node would have missed the old ones, and would have outlived a rollback by a lease. This is only a courtesy: the fence is what makes it safe.

## Data from before the oldest release

It has no level, so it looks like level 1. At level 1 a starting node therefore decodes every table's root. A good checksum over a payload that
cannot be decoded means another program, and the node exits. A bad checksum is damage to one table, and must not stop the others.

## One way to write the catalog

The fence was added by hand in 19 places. With 16 of them removed, two tests failed. A linter was the cheaper option, but would have had to follow
values. Now packages hold a `catalog.Reader`, which has no `Commit`, and `Cluster.Commit` adds the fence. `TestEveryKindOfWriteIsRefusedWhenFenced`
runs whole nodes on a catalog that tries every transaction against each fence first, so a new kind of write is covered as soon as the scene makes one.

What nearly went wrong: five tests gave a faulty catalog to the package and a sound one to its `Cluster`. After the change their faults no longer
reached any commit, which a test need not notice. They now join through the faulty one.

## Test data

`test/upgrade/testdata` holds a stopped cluster's folder, and not a dump of keys and objects. Groups and recovery roots store catalog revisions, which a dump
cannot put back, and this way the catalog's own files are tested too. What the tests expect is what the clients were told, not what the old release read back.

## Result

One run of `TestARollingUpgradeWithARollbackAndKillsFailsNoProduce`, on a busy machine: 60,000 events, 41 kills, no event refused, no violation, and
the longest wait 6.0 s.
