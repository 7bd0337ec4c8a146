package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tarnhq/tarn/internal/base/wake"
)

// Shares of the quota, in percent.
const (
	// From recountPercent on a figure that is too high does harm, since the first
	// refusals are near: see docs/operate/limits.md.
	recountPercent = 50
	// fullPercent is where EtcdConfig.KeepRoom stops writes.
	fullPercent = 85
	// upkeepPercent is where it stops those of EtcdConfig.Upkeep too. A client sees that
	// only once it is past, and must still be under 90: beyond that, members that have
	// reached their quota do not get going again by themselves.
	upkeepPercent = 88
)

const (
	// tinyBytes is a write that is never stopped. The fence's is one, and the sweep needs that.
	tinyBytes = 64
	// A node that has written one part in probeParts of the quota asks again how much is in use.
	probeParts = 64
	// recountLeaseSeconds is the shortest lease that etcd gives.
	recountLeaseSeconds = 2
)

// space is how full the database was when a member last said.
type space struct {
	used, quota atomic.Int64
	written     atomic.Int64 // by this node, since it last asked
	revision    int64        // of the last status; only the router's loop uses it
}

// Space returns the bytes of the database that were in use a moment ago, and its
// quota. That is zero if it is not known: an etcd before 3.6 does not tell.
func (e *Etcd) Space() (used, quota int64) {
	return e.router.space.used.Load(), e.router.space.quota.Load()
}

func isOver(percent, used, quota int64) bool { return quota > 0 && used > quota/100*percent }

// alarmsOf returns a member's alarms, and one more if nodes have stopped writing for want of room.
func alarmsOf(status *pb.StatusResponse) []string {
	if !isOver(fullPercent, status.DbSizeInUse, status.DbSizeQuota) {
		return status.Errors
	}
	return append(slices.Clip(status.Errors), "nearly full: nodes send only deletions")
}

// promptRecount sees to it that the bytes in use, as a member's status gives them, can fall.
//
// etcd counts the pages that a compaction has freed as free only some commits later.
// Nodes that hold back their writes because of the figure would never make those, and
// so would hold back for ever. A lease is a commit when it is granted and another when
// it expires, and it changes no key and no revision.
func (r *router) promptRecount(from probeAnswer) {
	revision := from.status.Header.GetRevision()
	quiet := revision == r.space.revision
	r.space.revision = revision
	if !quiet || !isOver(recountPercent, from.status.DbSizeInUse, from.status.DbSizeQuota) {
		return
	}
	// Calls may be waiting for the next probe, so this takes no longer than one.
	ctx, cancel := context.WithTimeout(r.open, probeTimeout)
	defer cancel()
	_, _ = from.member.leases().LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: recountLeaseSeconds}) // or after the next probe
}

// checkRoom refuses a transaction that only adds to a database that is nearly full.
//
// At its quota etcd refuses every transaction with a put in it. Deleting a topic or
// a group needs one, so a database that got there could never be emptied.
func (e *Etcd) checkRoom(txn Txn) error {
	used, quota := e.Space()
	if e.stopPercent == 0 || quota <= 0 {
		return nil
	}
	bytes, deletes := 0, false
	for op := range txn.ops() {
		bytes += op.keys.bytes() + len(op.value)
		deletes = deletes || op.delete
	}
	if isOver(e.stopPercent, used, quota) && !deletes && !txn.Replaces && bytes > tinyBytes {
		// Callers know how to wait this out, as it is what a full etcd gives them.
		return fmt.Errorf("%w: the catalog uses %d MiB of %d, and takes only deletions; see docs/operate/limits.md", ErrUnknown, used>>20, quota>>20)
	}
	if written := &e.router.space.written; written.Add(int64(bytes)) > quota/probeParts {
		written.Store(0)
		wake.Notify(e.router.prompt)
	}
	return nil
}

// stopPercent is the share of the quota at which this client stops writing, or zero if it never does.
func (cfg EtcdConfig) stopPercent() int64 {
	switch {
	case !cfg.KeepRoom:
		return 0
	case cfg.Upkeep:
		return upkeepPercent
	}
	return fullPercent
}
