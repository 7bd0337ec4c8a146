package catalogserver

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
)

// beforeTwins corrects what settled has returned for a database without a bookmark. That is the
// last entry which looks like the newest record's own, but it may be a twin that was never applied.
//
// Since the write before the newest, every entry has met the same keys, until one changed them.
// The database still has those keys. So the first of these entries whose conditions they meet has
// written the newest record, whatever the position says.
func (c *contents) beforeTwins(at position, log raftLog, db database) (position, error) {
	entries := log.entries[:at.Index-log.base.Index]
	_, hasBookmark := c.bookmarked(log)
	if hasBookmark || len(entries) == 0 || !mayRepeat(entries[len(entries)-1], record{}) {
		return at, nil
	}
	entries = entries[:len(entries)-1]
	areKeysCompacted := c.scheduled >= c.revision-1
	if areKeysCompacted || !slices.ContainsFunc(entries, c.newest.mayBeFromEntry) {
		return at, nil
	}

	tx := db.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	hasAlarm := false
	_ = tx.UnsafeForEach(schema.Alarm, func(_, _ []byte) error { hasAlarm = true; return nil }) // fails only if this does
	keys, previous := keyspace{}, record{}
	err := tx.UnsafeForEach(schema.Key, func(id, stored []byte) error {
		r, err := parseRecord(id, stored)
		if err == nil && r.Main < c.revision {
			keys[string(r.key)], previous = r, r
		}
		return err
	})
	if err != nil || hasAlarm { // which refuses writes whatever their conditions
		return at, err
	}

	for _, entry := range slices.Backward(entries) {
		if c.digest != nil && entry.GetIndex() < c.digest.applied || !mayRepeat(entry, previous) {
			break
		}
		if keys.surelyWrites(entry, c.newest) {
			at = position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	return at, nil
}

// A keyspace has the last record of each key, as of some revision.
type keyspace map[string]record

// surelyWrites reports whether etcd writes a record if it applies an entry to these keys.
func (k keyspace) surelyWrites(entry *raftpb.Entry, r record) bool {
	request, _ := requestOf(entry)
	writes := false
	for _, op := range k.chosen(request.GetTxn()) {
		put := op.GetRequestPut()
		// Each of these can make the whole transaction fail.
		if put.GetLease() != 0 || put.GetIgnoreValue() || put.GetIgnoreLease() || op.GetRequestRange().GetRevision() != 0 {
			return false
		}
		writes = writes || r.mayBeFromPut(put) || r.mayBeFromDelete(op.GetRequestDeleteRange())
	}
	return writes
}

// chosen returns the operations that a transaction's conditions lead to. etcd judges all
// of those, also the nested ones, before it writes.
func (k keyspace) chosen(txn *pb.TxnRequest) (ops []*pb.RequestOp) {
	branch := txn.GetSuccess()
	if slices.ContainsFunc(txn.GetCompare(), k.fails) {
		branch = txn.GetFailure()
	}
	for _, op := range branch {
		ops = append(append(ops, op), k.chosen(op.GetRequestTxn())...)
	}
	return ops
}

func (k keyspace) fails(cond *pb.Compare) bool {
	var compared []record
	if len(cond.GetRangeEnd()) > 0 {
		for _, r := range k {
			if inRange(r.key, cond.GetKey(), cond.GetRangeEnd()) {
				compared = append(compared, r)
			}
		}
	} else if r, found := k[string(cond.GetKey())]; found {
		compared = append(compared, r)
	}
	compared = slices.DeleteFunc(compared, func(r record) bool { return r.deleted })
	if len(compared) == 0 {
		// An absent key has no value, and its numbers are zero.
		return cond.GetTarget() == pb.Compare_VALUE || !record{}.meets(cond)
	}
	return slices.ContainsFunc(compared, func(r record) bool { return !r.meets(cond) })
}

func (r record) meets(cond *pb.Compare) bool {
	var order int
	switch cond.GetTarget() {
	case pb.Compare_VALUE:
		order = bytes.Compare(r.value, cond.GetValue())
	case pb.Compare_CREATE:
		order = cmp.Compare(r.created, cond.GetCreateRevision())
	case pb.Compare_MOD:
		order = cmp.Compare(r.modified, cond.GetModRevision())
	case pb.Compare_VERSION:
		order = cmp.Compare(r.version, cond.GetVersion())
	case pb.Compare_LEASE:
		order = cmp.Compare(r.lease, cond.GetLease())
	}
	switch cond.GetResult() {
	case pb.Compare_EQUAL:
		return order == 0
	case pb.Compare_NOT_EQUAL:
		return order != 0
	case pb.Compare_GREATER:
		return order > 0
	case pb.Compare_LESS:
		return order < 0
	}
	return true
}
