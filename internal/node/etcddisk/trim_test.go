package etcddisk

import (
	"sync/atomic"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A follower that is paused never finishes taking it.
func TestALeaderThatSendsItsDatabaseHoldsMoreEntriesButNotAll(t *testing.T) {
	const entryBytes, entries, usuallyKept = 10, 100, 5
	l := RecentLog{Storage: raft.NewMemoryStorage(), sending: new(atomic.Int64)}
	for index := range uint64(entries) {
		check(l.Storage.Append([]*raftpb.Entry{{Index: new(index + 1), Data: make([]byte, entryBytes)}}))
	}
	must(l.Storage.CreateSnapshot(entries, &raftpb.ConfState{}, nil))

	l.sending.Store(1)
	if l.Trim(usuallyKept * entryBytes); len(l.coveredAfter(0)) != usuallyKept*sendingSlack {
		t.Errorf("%d entries are kept", len(l.coveredAfter(0)))
	}
}
