package catalog

import (
	"fmt"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	// fullPercent of the quota is where EtcdConfig.KeepRoom stops writes.
	fullPercent = 85
	// tinyBytes is a write that is never stopped. The fence's is one, and the sweep needs that.
	tinyBytes = 64
	// A node that has written one part in probeParts of the quota asks again how much is in use.
	probeParts = 64
)

// space is how full the database was when a member last said.
type space struct {
	used, quota atomic.Int64
	written     atomic.Int64 // by this node, since it last asked
}

// Space returns the bytes of the database that were in use a moment ago, and its
// quota. That is zero if it is not known: an etcd before 3.6 does not tell.
func (e *Etcd) Space() (used, quota int64) {
	return e.router.space.used.Load(), e.router.space.quota.Load()
}

func isFull(used, quota int64) bool { return quota > 0 && used > quota/100*fullPercent }

// alarmsOf returns a member's alarms, and one more if nodes have stopped writing for want of room.
func alarmsOf(status *pb.StatusResponse) []string {
	if !isFull(status.DbSizeInUse, status.DbSizeQuota) {
		return status.Errors
	}
	return append(slices.Clip(status.Errors), "nearly full: nodes send only deletions")
}

// checkRoom refuses a transaction that only adds to a database that is nearly full.
//
// At its quota etcd refuses every transaction with a put in it. Deleting a topic or
// a group needs one, so a database that got there could never be emptied.
func (e *Etcd) checkRoom(txn Txn) error {
	used, quota := e.Space()
	if !e.keepRoom || quota <= 0 {
		return nil
	}
	bytes, deletes := 0, false
	for op := range txn.ops() {
		bytes += op.keys.bytes() + len(op.value)
		deletes = deletes || op.delete
	}
	if isFull(used, quota) && !deletes && bytes > tinyBytes {
		// Callers know how to wait this out, as it is what a full etcd gives them.
		return fmt.Errorf("%w: the catalog uses %d MiB of %d, and takes only deletions; see docs/limits.md", ErrUnknown, used>>20, quota>>20)
	}
	if written := &e.router.space.written; written.Add(int64(bytes)) > quota/probeParts {
		written.Store(0)
		nudge(e.router.prompt)
	}
	return nil
}
