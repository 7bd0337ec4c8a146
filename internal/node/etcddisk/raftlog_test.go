package etcddisk

import (
	"errors"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

func snapshotAt(index uint64) *walpb.Snapshot {
	return &walpb.Snapshot{Term: new(uint64(2)), Index: &index, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}
}

// A member that wakes from a pause may get the leader's snapshot while it is
// still taking one of its own.
func TestALogWhoseSnapshotsAreOutOfOrderCanBeRead(t *testing.T) {
	member := t.TempDir()
	writeLog(member)
	w, _, err := OpenLog(member, wal.Open)
	check(errors.Join(err, w.SaveSnapshot(snapshotAt(50)), w.Save(stateAt(50), nil), w.SaveSnapshot(snapshotAt(11)), w.Save(stateAt(51), entryAt(51)), w.Close()))

	if log, err := ReadLog(member); err != nil || log.Last() != (Position{Term: 2, Index: 51}) {
		t.Fatal(log.Last(), err)
	}
	check(ForgoVote(member, 2))
	if all := must(wal.ValidSnapshotEntries(zap.NewNop(), WALDir(member))); all[len(all)-1].GetIndex() != 50 {
		t.Error("etcd would start from the older snapshot, and find a gap")
	}
}
