# The catalog log and etcd's insides get packages of their own

**Status:** stands.

**The problem.** Every confirmed admin change waits for the catalog log, yet it was in `recovery/backup`, where nobody who follows a write would look.
The code that ties Tarn to one version of etcd was spread through `node/catalogserver`, among the members' protocol. No behaviour was to change.

## What moved

Lines are without tests.

| Was | Is | Holds |
|---|---|---|
| `recovery/backup`, 7,050 | `state/cataloglog`, 5,200 | The log's format, its recorder and waits, backups, `Find`, and the registry of keys |
| | `recovery/backup`, 1,800 | The checks at a start, rolling forward, witnesses, moves and forks |
| | `node/migrate` | The two steps that only an upgrade runs: recording forks, and the order of unfolded entries |
| `node/catalogserver`, 5,540 | `node/etcddisk`, 2,000 | The parser of bbolt, the write-ahead log, digest, bookmark, guard, and every use of a private field |
| | `node/catalogserver`, 3,700 | What members decide and say to each other |

The transcript is now the *catalog log*, and an image a *log object*. "Snapshot" would have been the usual word for a whole one, but here that is Iceberg's, so it stays a *backup*.
Stored names, metrics, the alert and `ack.after.transcript` keep the old words. `lane.Image` is another thing, and keeps its name.

## Where the cut goes

| Option | Outcome |
|---|---|
| Rename the whole package | It puts `tarn move` and restores' forks on the floor of `state`, and separates nothing |
| Move only the writer | It needs the reader: a log that begins beside a damaged value calls `Find` to learn what a restore could go back to. Backups are log objects, and the recorder takes them |
| **Writer and reader move, and what checks a catalog against them stays** | Chosen. The recorder knew of rolling forward in one place, the late statements, which is now `Config.Alongside` |

The wrong guess was that the API would be small. The write path needs only the `Recorder`, but restore and repair need about thirty more names, so the package comment lists them by caller.
`Recorder.Sync` is exported only for the tests of rolling forward, and so are a few of `etcddisk`'s names for tests that need a running member. Those tests stay in `catalogserver`.
The log's own tests still start nodes with the real `backup.Open`, which an external test file hands in, since a direct import would be a cycle.

## What looked as if it served only old programs

Nothing could be deleted.

| Code | Why it stays |
|---|---|
| `catalogserver/validate.go`, once `vet.go` | It checks every copy and snapshot, also between members of this release. Its second half is for a database without a digest, and level 1 wrote none. The documented upgrade restarts members one at a time, and one without a bookmark copies from the others, which are still old. To convert disks in the pause instead would change the upgrade's steps |
| `cataloglog/older.go` | It says what the backups of levels 1 to 5 lack, and a restore reads those. The backup for the earlier release has no code of its own beyond a few tests of the level: it is an ordinary one, of a catalog that is still at its old level. It is all that can be restored if the catalog is lost early in the pause |
| `lab/chaos/upgrade.go` | It is the check of the upgrade under faults in `test/promises`, and is not linked into `tarn` |

The readers of old data cannot go behind `node/migrate`, since `recovery` and `state` are on lower floors. `cataloglog.CopySpills` stays too: it is a few lines around what every backup does.
