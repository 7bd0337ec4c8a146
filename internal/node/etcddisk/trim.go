package etcddisk

import (
	"errors"
	"math"
	"reflect"
	"sync/atomic"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// sendingSlack is how many times as much is held while the database is being sent. The follower needs
// all entries after its copy, or it must be sent another. But one that is paused never finishes taking it.
const sendingSlack = 4

// A RecentLog is the part of the Raft log that etcd keeps in memory, for followers that are behind.
type RecentLog struct {
	Storage *raft.MemoryStorage
	// sending counts the followers that are being sent the database.
	sending *atomic.Int64
}

// RecentLogOf reaches two fields that etcd does not export. Both are safe for concurrent use,
// which its setting for the number of entries is not.
func RecentLogOf(etcd *etcdserver.EtcdServer) (RecentLog, error) {
	fields := reflect.ValueOf(etcd).Elem()
	var storage reflect.Value
	if node := fields.FieldByName("r"); node.Kind() == reflect.Struct {
		storage = node.FieldByName("raftStorage")
	}
	sending := fields.FieldByName("inflightSnapshots")
	if !storage.IsValid() || storage.Type() != reflect.TypeFor[*raft.MemoryStorage]() ||
		!sending.IsValid() || sending.Type() != reflect.TypeFor[atomic.Int64]() {
		return RecentLog{}, errors.New("this version of etcd keeps its log in another way")
	}
	return RecentLog{
		Storage: (*raft.MemoryStorage)(storage.UnsafePointer()),
		sending: (*atomic.Int64)(sending.Addr().UnsafePointer()),
	}, nil
}

// coveredAfter returns the entries after an index that etcd's snapshot in memory covers, which is all
// but the last hundred. Each call fails only if etcd has just dropped the entries itself.
func (l RecentLog) coveredAfter(index uint64) []*raftpb.Entry {
	snapshot, _ := l.Storage.Snapshot()
	first, _ := l.Storage.FirstIndex()
	first = max(first, index+1)
	covered := snapshot.GetMetadata().GetIndex()
	if covered < first {
		return nil
	}
	entries, _ := l.Storage.Entries(first, covered+1, math.MaxUint64)
	return entries
}

// Trim forgets the oldest entries beyond maxBytes, but like etcd only those that a snapshot covers.
// It returns how many bytes of those are left.
func (l RecentLog) Trim(maxBytes int64) (kept int64) {
	if l.sending.Load() != 0 {
		maxBytes *= sendingSlack
	}
	entries := l.coveredAfter(0)
	for i := len(entries) - 1; i >= 0; i-- {
		bytes := int64(len(entries[i].GetData()))
		if kept+bytes > maxBytes {
			_ = l.Storage.Compact(entries[i].GetIndex())
			break
		}
		kept += bytes
	}
	return kept
}

// A DiskLog counts the bytes that the log on disk gains. A member that starts reads all
// entries after the last snapshot there into memory, and etcd takes one only every 10,000.
type DiskLog struct {
	counted uint64 // the last entry that is in bytes
	bytes   int64  // since a snapshot was last due
	due     atomic.Bool
}

// Count must see the entries before they are trimmed. It returns the bytes of those that are new.
func (d *DiskLog) Count(l RecentLog, maxBytes int64) (added int64) {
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

// TakeDue reports whether a snapshot has become due since the last call.
func (d *DiskLog) TakeDue() bool { return d.due.CompareAndSwap(true, false) }
