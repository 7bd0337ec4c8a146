package etcddisk

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func entryAt(index uint64) []*raftpb.Entry {
	return []*raftpb.Entry{{Term: new(uint64(2)), Index: &index}}
}

func stateAt(commit uint64) *raftpb.HardState {
	return &raftpb.HardState{Term: new(uint64(2)), Commit: &commit}
}

func writeLog(member string) {
	log := RaftLog{IDs: &pb.Metadata{NodeID: new(uint64(1))}, Base: Position{Term: 2, Index: 10}, Entries: entryAt(11), State: stateAt(11)}
	check(CreateLog(member, log, []uint64{1}))
}
