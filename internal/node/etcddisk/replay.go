package etcddisk

import (
	"bytes"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// Settled returns the position from which a member goes on with its own database and log.
//
// The position that etcd stores has no checksum, so it is the bookmark's. A database that was last
// written without a guard has none that fits, and gets here only with --trust-old-disk. A position
// that has risen would then skip writes. But the entries after the one that wrote the newest record
// have changed no record. If they were applied, they find the same records again, and
// change none again. So they are applied once more, whatever the position says.
func (c *Contents) Settled(log RaftLog) Position {
	if at, fits := c.Bookmarked(log); fits {
		return at
	}
	if c.Totals.Records == 0 {
		return c.Applied
	}
	applied := log.Entries[:c.Applied.Index-log.Base.Index]
	kept := c.countKept(applied, func(entry *raftpb.Entry) bool { return spaceAlarmOf(entry) != nil })
	if !c.hasAlarmsOf(log, kept, len(applied)) {
		kept = c.countKept(applied, func(*raftpb.Entry) bool { return false })
	}
	if kept == 0 {
		return log.Base
	}
	return Position{Term: applied[kept-1].GetTerm(), Index: applied[kept-1].GetIndex()}
}

// countKept returns how many of the applied entries come before those that mayRepeat, or that pass.
func (c *Contents) countKept(applied []*raftpb.Entry, pass func(*raftpb.Entry) bool) int {
	for i, entry := range slices.Backward(applied) {
		inDigest := c.Digest != nil && entry.GetIndex() <= c.Digest.Applied
		if inDigest || !mayRepeat(entry, c.newest) && !pass(entry) {
			return i + 1
		}
	}
	return 0
}

// hasAlarmsOf reports whether the database has every alarm that may have stood before log.entries[from:to].
// Then those entries can be applied again, alarms and all: each meets at least the alarms that it met
// before, and an alarm only refuses writes. Without one of them, a write that was refused could succeed.
func (c *Contents) hasAlarmsOf(log RaftLog, from, to int) bool {
	stood := map[uint64]bool{} // by member, as far as the log tells
	for i, entry := range log.Entries[:to] {
		alarm := spaceAlarmOf(entry)
		if alarm == nil {
			continue
		}
		raises := alarm.Action == pb.AlarmRequest_ACTIVATE
		if i < from {
			stood[alarm.MemberID] = raises
			continue
		}
		didStand, isKnown := stood[alarm.MemberID]
		mayHaveStood := didStand || !isKnown && log.Base.Index > 0
		if !raises && mayHaveStood && !c.spaceAlarms[alarm.MemberID] {
			return false
		}
	}
	return true
}

// spaceAlarmOf returns nil unless an entry raises or lifts the alarm of a member that is full.
func spaceAlarmOf(entry *raftpb.Entry) *pb.AlarmRequest {
	request, isRequest := RequestOf(entry)
	if alarm := request.GetAlarm(); isRequest && alarm.GetAlarm() == pb.AlarmType_NOSPACE && alarm.GetAction() != pb.AlarmRequest_GET {
		return alarm
	}
	return nil
}

// hasFallen reports whether a database without a bookmark has applied more than its position says:
// only entries after that can have written its newest record.
func (c *Contents) hasFallen(log RaftLog) bool {
	if _, fits := c.Bookmarked(log); fits || c.Totals.Records == 0 {
		return false
	}
	count := c.Applied.Index - log.Base.Index
	applied, later := log.Entries[:count], log.Entries[count:]
	// Otherwise the record may be from before the log, and the later entry only its duplicate.
	isFromThisLog := log.Base.Index == 0 || slices.ContainsFunc(applied, c.previous.mayBeFromEntry)
	return isFromThisLog && !slices.ContainsFunc(applied, c.newest.mayBeFromEntry) && slices.ContainsFunc(later, c.newest.mayBeFromEntry)
}

// mayRepeat reports whether an entry cannot have written the newest record, and leaves
// all else that decides a write as it was. An alarm does not.
func mayRepeat(entry *raftpb.Entry, newest record) bool {
	request, isRequest := RequestOf(entry)
	if !isRequest {
		return false
	}
	writes := request.Txn != nil || request.Put != nil || request.DeleteRange != nil || request.LeaseRevoke != nil
	if writes {
		return !newest.mayBeFrom(request)
	}
	isStart := request.ClusterMemberAttrSet != nil // a member tells its name and address
	return len(entry.GetData()) == 0 || request.LeaseGrant != nil || request.Compaction != nil || isStart
}

// RequestOf decodes an entry, unless it is of another kind or cannot be read.
func RequestOf(entry *raftpb.Entry) (_ *pb.InternalRaftRequest, isRequest bool) {
	request := new(pb.InternalRaftRequest)
	return request, entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.GetData(), request) == nil
}

// MayPut reports whether one of some entries may have written a value to a key.
func MayPut(entries []*raftpb.Entry, key, value []byte) bool {
	return slices.ContainsFunc(entries, record{key: key, value: value}.mayBeFromEntry)
}

func (r record) mayBeFromEntry(entry *raftpb.Entry) bool {
	request, isRequest := RequestOf(entry)
	return isRequest && r.mayBeFrom(request)
}

func (r record) mayBeFrom(request *pb.InternalRaftRequest) bool {
	if len(r.key) == 0 {
		return false // there is no such record
	}
	endsLease := r.deleted && request.LeaseRevoke != nil
	return endsLease || r.mayBeFromTxn(request.Txn) || r.mayBeFromPut(request.Put) || r.mayBeFromDelete(request.DeleteRange)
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
	return r.deleted && inRange(r.key, del.GetKey(), del.GetRangeEnd())
}

// inRange reads start and end as etcd does.
func inRange(key, start, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(start, key)
	}
	endless := bytes.Equal(end, []byte{0})
	return bytes.Compare(start, key) <= 0 && (endless || bytes.Compare(key, end) < 0)
}
