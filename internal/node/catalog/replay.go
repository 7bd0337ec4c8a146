package catalog

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// settled returns the position from which a member goes on with its own database and log.
//
// The position that etcd stores has no checksum. One that has risen would skip writes, and
// the digest only bounds it from below. But the entries after the one that wrote the newest
// record have changed no record. If they were applied, they find the same records again, and
// change none again. So they are applied once more, whatever the position says.
func (c *contents) settled(log raftLog) position {
	if c.totals.records == 0 {
		return c.applied
	}
	applied := log.entries[:c.applied.Index-log.base.Index]
	for _, entry := range slices.Backward(applied) {
		vouchedFor := c.digest != nil && entry.GetIndex() <= c.digest.applied
		if vouchedFor || !mayRepeat(entry, c.newest) {
			return position{Term: entry.GetTerm(), Index: entry.GetIndex()}
		}
	}
	return log.base
}

// mayRepeat reports whether an entry cannot have written the newest record, and leaves
// all else that decides a write as it was. An alarm does not.
func mayRepeat(entry *raftpb.Entry, newest record) bool {
	var request pb.InternalRaftRequest
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.GetData(), &request) != nil {
		return false
	}
	switch {
	case request.Txn != nil:
		return !newest.mayBeFromTxn(request.Txn)
	case request.Put != nil:
		return !newest.mayBeFromPut(request.Put)
	case request.DeleteRange != nil:
		return !newest.mayBeFromDelete(request.DeleteRange)
	case request.LeaseRevoke != nil:
		return !newest.deleted
	}
	return len(entry.GetData()) == 0 || request.LeaseGrant != nil || request.Compaction != nil
}

func (r record) mayBeFromTxn(txn *pb.TxnRequest) bool {
	return slices.ContainsFunc(slices.Concat(txn.GetSuccess(), txn.GetFailure()), func(op *pb.RequestOp) bool {
		return r.mayBeFromPut(op.GetRequestPut()) || r.mayBeFromDelete(op.GetRequestDeleteRange()) || r.mayBeFromTxn(op.GetRequestTxn())
	})
}

func (r record) mayBeFromPut(put *pb.PutRequest) bool {
	sameValue := put.GetIgnoreValue() || bytes.Equal(put.GetValue(), r.value)
	return !r.deleted && bytes.Equal(put.GetKey(), r.key) && sameValue
}

func (r record) mayBeFromDelete(del *pb.DeleteRangeRequest) bool {
	start, end := del.GetKey(), del.GetRangeEnd()
	if len(end) == 0 {
		return r.deleted && bytes.Equal(start, r.key)
	}
	endless := bytes.Equal(end, []byte{0})
	return r.deleted && bytes.Compare(start, r.key) <= 0 && (endless || bytes.Compare(r.key, end) < 0)
}
