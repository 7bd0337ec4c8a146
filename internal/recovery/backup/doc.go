// Package backup holds a catalog against its copies in the bucket, which package cataloglog writes.
//
//   - [Open] is how a node starts, and [Visit] how a tool does. Both refuse a catalog that is older than the bucket.
//   - A catalog that lacks only its last few commits is rolled forward from the claims in
//     the newest segments (rollforward.go). One that lacks more is sealed, and needs a restore.
//   - Brokers are witnesses of the commits that they saw, in case a segment was lost too (witnessed.go).
//   - [Move] makes a copy of the bucket the cluster's own.
//   - A [Fork] and [EarlierEntries] are what a restore leaves for later repairs.
package backup
