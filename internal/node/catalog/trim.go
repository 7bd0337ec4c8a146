package catalog

import (
	"errors"
	"math"
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
)

// defaultCatchUpBytes bounds the catchUpEntries that are held in memory. etcd goes by their
// number alone, and one can have a MiB: those of a long backlog's checkpoints took 8 GiB.
const defaultCatchUpBytes = 512 << 20

// A recentLog is the part of the Raft log that etcd keeps in memory, for followers that are behind.
type recentLog struct {
	storage *raft.MemoryStorage
	// sending counts the followers that are being sent the database. Each needs all entries after its copy.
	sending *atomic.Int64
}

// recentLogOf reaches two fields that etcd does not export. Both are safe for concurrent use,
// which its setting for the number of entries is not.
func recentLogOf(etcd *etcdserver.EtcdServer) (recentLog, error) {
	fields := reflect.ValueOf(etcd).Elem()
	var storage reflect.Value
	if node := fields.FieldByName("r"); node.Kind() == reflect.Struct {
		storage = node.FieldByName("raftStorage")
	}
	sending := fields.FieldByName("inflightSnapshots")
	if !storage.IsValid() || storage.Type() != reflect.TypeFor[*raft.MemoryStorage]() ||
		!sending.IsValid() || sending.Type() != reflect.TypeFor[atomic.Int64]() {
		return recentLog{}, errors.New("this version of etcd keeps its log in another way")
	}
	return recentLog{
		storage: (*raft.MemoryStorage)(storage.UnsafePointer()),
		sending: (*atomic.Int64)(sending.Addr().UnsafePointer()),
	}, nil
}

// trim forgets the oldest entries beyond maxBytes, by etcd's own rules: only those that a snapshot
// covers, which is all but the last hundred, and none while the database is being sent.
// Each call fails only if etcd has just dropped the entries itself.
func (l recentLog) trim(maxBytes int64) {
	if l.sending.Load() != 0 {
		return
	}
	snapshot, _ := l.storage.Snapshot()
	first, _ := l.storage.FirstIndex()
	covered := snapshot.GetMetadata().GetIndex()
	if covered < first {
		return
	}
	entries, _ := l.storage.Entries(first, covered+1, math.MaxUint64)
	var bytes int64
	for i := len(entries) - 1; i >= 0; i-- {
		bytes += int64(len(entries[i].GetData()))
		if bytes > maxBytes {
			_ = l.storage.Compact(entries[i].GetIndex())
			return
		}
	}
}
