// Package cataloglog copies the catalog into the bucket, so that the catalog can be lost.
//
// It is part of the write path. A change to a topic, a schema or a user is confirmed only once
// the log has it, and a new topic takes no event before that. Events themselves do not wait:
// their entries are in their segments, as claims.
//
// The log is a series of objects. A backup has all that a restore can use, but is soon out of
// date. It is followed by log objects of the keys that have changed, and log objects of new entries.
//
// Each kind of caller needs only a few names:
//
//   - Brokers and compactors run a [Recorder], and take turns at writing the log. A request waits with
//     [Recorder.AwaitChange] or one of its siblings in await.go. Garbage collection calls [Recorder.Record].
//   - Whatever starts calls [VerifyCatalog], which refuses a catalog that is older than the log.
//   - Tools take a backup with [Save], or with [Take] for a file.
//   - A restore reads the log with [Find]. A repair uses [Search], [FindDamage] and [Originals].
//   - Every commit's keys must pass [IsDeclared]. A new family of keys needs a line in keys.go.
//
// Invariants:
//
//   - A log object of keys is read from the catalog at one revision, after the fact. So all
//     in it is committed, and it is consistent across lanes and tables.
//   - A value that fails its check is never stored.
//   - The sweep acts on what it read only once a log object at least as new is stored.
//     So the newest log object never names a deleted object.
//   - A log object of keys lists every key but those of logs, even where it leaves the value
//     out. So it can be completed from any older log objects that reach back to a
//     backup, whoever wrote them, and any number of nodes may write at once.
//   - An entry that the newest log object's tables lack is in some log object, or in a spill
//     that the newest log object names, or follows the newest Anchor. So a pause in the catalog log leaves no gap.
//
// Stored keys and object names call the log "transcript". See docs/internals/formats/backup.md.
package cataloglog
