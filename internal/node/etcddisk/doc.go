// Package etcddisk parses and edits etcd's files, and reaches into its private fields.
// It is why etcd is pinned: check each file here against a new version. It decides nothing
// about the catalog's members, which is left to package catalogserver.
//
// While etcd is stopped, given a member's folder:
//
//   - [ReadLog], [ExtendLog] and [CreateLog] handle the write-ahead log (raftlog.go).
//   - [VerifyFile] checks the database with a parser of its own, which trusts no byte (verify.go, bolt.go).
//     [Contents.CheckAgainst] and [Contents.Settled] say whether and from where etcd can go on (replay.go).
//   - [WithDatabase] edits the database (database.go).
//
// While etcd runs:
//
//   - A [GuardPost] checks each record that etcd reads (attach.go, guard.go). It also keeps the two
//     values that Tarn adds to the database: a [Digest] of its records, and a [Bookmark] of its position.
//   - A [RecentLog] bounds the bytes of the entries that etcd holds in memory (trim.go).
//
// Only attach.go and trim.go use private fields. They check each one's name and type,
// so a version of etcd that has changed one is refused as it starts.
package etcddisk
