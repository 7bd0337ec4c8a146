package catalogserver

import (
	"errors"
	"math"
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// defaultCatchUpBytes bounds the catchUpEntries that are held in memory. etcd goes by their
// number alone, and one can have a MiB: those of a long backlog's checkpoints took 8 GiB.
const defaultCatchUpBytes = 512 << 20

// sendingSlack is how many times as much is held while the database is being sent. The follower needs
// all entries after its copy, or it must be sent another. But one that is paused never finishes taking it.
const sendingSlack = 4

// A recentLog is the part of the Raft log that etcd keeps in memory, for followers that are behind.
type recentLog struct {
	storage *raft.MemoryStorage
	// sending counts the followers that are being sent the database.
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

// coveredAfter returns the entries after an index that etcd's snapshot in memory covers, which is all
// but the last hundred. Each call fails only if etcd has just dropped the entries itself.
func (l recentLog) coveredAfter(index uint64) []*raftpb.Entry {
	snapshot, _ := l.storage.Snapshot()
	first, _ := l.storage.FirstIndex()
	first = max(first, index+1)
	covered := snapshot.GetMetadata().GetIndex()
	if covered < first {
		return nil
	}
	entries, _ := l.storage.Entries(first, covered+1, math.MaxUint64)
	return entries
}

// trim forgets the oldest entries beyond maxBytes, but like etcd only those that a snapshot covers.
// It returns how many bytes of those are left.
func (l recentLog) trim(maxBytes int64) (kept int64) {
	if l.sending.Load() != 0 {
		maxBytes *= sendingSlack
	}
	entries := l.coveredAfter(0)
	for i := len(entries) - 1; i >= 0; i-- {
		bytes := int64(len(entries[i].GetData()))
		if kept+bytes > maxBytes {
			_ = l.storage.Compact(entries[i].GetIndex())
			break
		}
		kept += bytes
	}
	return kept
}

// A diskLog counts the bytes that the log on disk gains. A member that starts reads all
// entries after the last snapshot there into memory, and etcd takes one only every 10,000.
type diskLog struct {
	counted uint64 // the last entry that is in bytes
	bytes   int64  // since a snapshot was last due
	due     atomic.Bool
}

// count must see the entries before they are trimmed. It returns the bytes of those that are new.
func (d *diskLog) count(l recentLog, maxBytes int64) (added int64) {
	for _, entry := range l.coveredAfter(d.counted) {
		added += int64(len(entry.GetData()))
		d.counted = entry.GetIndex()
	}
	d.bytes += added
	if d.bytes > maxBytes {
		d.bytes = 0
		d.due.Store(true)
	}
	return added
}

// snapshotIfDue may be called only by the goroutine that applies entries, which alone uses etcd's flag.
func (s *server) snapshotIfDue() {
	if s.onDisk.due.CompareAndSwap(true, false) {
		s.ForceSnapshot()
	}
}
