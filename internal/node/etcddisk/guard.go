package etcddisk

import (
	"fmt"
	"maps"
	"sync"

	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// A Guard stands between etcd's key-value store and its database. It remembers
// the checksum of every record, checks each one that is read, and keeps the
// database's digest.
//
// etcd has no checksums there, and comparing members afterwards is too late. A
// leader that reads one wrong revision decides a compare-and-swap otherwise than
// its followers, and acknowledges a write that only its damaged disk has.
type Guard struct {
	backend.Backend
	members string
	applied func() uint64
	halt    func(damage error) // never returns
	wrote   func()             // is called after each record, by the goroutine that applies entries

	batch guardedBatch

	mu      sync.RWMutex
	records Checksums
	totals  Totals // changed only with the batch locked as well
}

// newGuard takes stock of a database whose records nobody changes meanwhile. verified
// holds them as they were when it was last verified.
func newGuard(database backend.Backend, verified Checksums, members string, applied func() uint64, halt func(error)) *Guard {
	g := &Guard{Backend: database, members: members, applied: applied, halt: halt, records: make(Checksums, len(verified))}
	g.batch = guardedBatch{BatchTx: database.BatchTx(), guard: g}

	g.batch.LockOutsideApply()
	defer g.batch.Unlock()
	err := g.batch.UnsafeForEach(schema.Key, func(id, stored []byte) error {
		r, err := parseRecord(id, stored)
		if err != nil {
			return err
		}
		checksum := recordChecksum(id, stored)
		if before, known := verified[r.Revision]; known && before != checksum {
			return fmt.Errorf("the record of revision %d has changed since it was verified", r.Main)
		}
		g.records[r.Revision] = checksum
		g.totals.add(r.Revision, checksum)
		return nil
	})
	if err != nil {
		g.halt(err)
	}
	g.batch.noteCompaction()
	return g
}

// Checksums returns a copy of what the guard remembers.
func (g *Guard) Checksums() Checksums {
	g.mu.RLock()
	defer g.mu.RUnlock()
	return maps.Clone(g.records)
}

// read is UnsafeRange with its answer checked. A stale transaction may still
// show records that a compaction has removed.
func (g *Guard) read(tx backend.UnsafeReader, stale bool, bucket backend.Bucket, start, end []byte, limit int64) (ids, stored [][]byte) {
	ids, stored = tx.UnsafeRange(bucket, start, end, limit)
	if bucket.ID() != schema.Key.ID() {
		return ids, stored
	}
	single := len(end) == 0
	if single && len(ids) != 1 {
		g.halt(fmt.Errorf("the record of revision %d is missing", mvcc.BytesToRev(start).Main))
	}
	for i, id := range ids {
		if err := g.check(id, stored[i], stale && !single); err != nil {
			g.halt(err)
		}
	}
	return ids, stored
}

func (g *Guard) check(id, stored []byte, mayBeCompacted bool) error {
	rev, err := parseRevision(id)
	if err != nil {
		return err
	}
	g.mu.RLock()
	checksum, known := g.records[rev]
	compacted := rev.Main <= g.totals.Scheduled
	g.mu.RUnlock()
	switch {
	case !known && mayBeCompacted && compacted:
		return nil
	case !known:
		return fmt.Errorf("a record of revision %d was never written", rev.Main)
	case checksum != recordChecksum(id, stored):
		return fmt.Errorf("the record of revision %d fails its checksum", rev.Main)
	}
	return nil
}

func (g *Guard) ReadTx() backend.ReadTx {
	return guardedRead{g.Backend.ReadTx(), g}
}

func (g *Guard) ConcurrentReadTx() backend.ReadTx {
	return guardedRead{g.Backend.ConcurrentReadTx(), g}
}

func (g *Guard) BatchTx() backend.BatchTx { return &g.batch }

type guardedRead struct {
	backend.ReadTx
	guard *Guard
}

func (r guardedRead) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (ids, stored [][]byte) {
	return r.guard.read(r.ReadTx, true, bucket, start, end, limit)
}

// A guardedBatch is the store's one writing transaction, which it uses only
// while it holds the lock.
type guardedBatch struct {
	backend.BatchTx
	guard   *Guard
	changed bool // since it was locked
}

func (b *guardedBatch) UnsafeRange(bucket backend.Bucket, start, end []byte, limit int64) (ids, stored [][]byte) {
	return b.guard.read(b.BatchTx, false, bucket, start, end, limit)
}

// UnsafeSeqPut is how the store adds a record.
func (b *guardedBatch) UnsafeSeqPut(bucket backend.Bucket, id, stored []byte) {
	b.BatchTx.UnsafeSeqPut(bucket, id, stored)
	b.guard.wrote()
	rev, checksum := mvcc.BytesToRev(id), recordChecksum(id, stored)
	b.guard.mu.Lock()
	defer b.guard.mu.Unlock()
	b.guard.records[rev] = checksum
	b.guard.totals.add(rev, checksum)
	b.changed = true
}

// UnsafeDelete is how a compaction removes one.
func (b *guardedBatch) UnsafeDelete(bucket backend.Bucket, id []byte) {
	rev := mvcc.BytesToRev(id)
	b.BatchTx.UnsafeDelete(bucket, id)
	b.guard.mu.Lock()
	defer b.guard.mu.Unlock()
	b.guard.totals.remove(b.guard.records[rev])
	delete(b.guard.records, rev)
	b.changed = true
}

// UnsafePut is how a compaction says that it has begun or ended.
func (b *guardedBatch) UnsafePut(bucket backend.Bucket, key, value []byte) {
	b.BatchTx.UnsafePut(bucket, key, value)
	b.noteCompaction()
}

func (b *guardedBatch) noteCompaction() {
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(b.BatchTx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(b.BatchTx)
	b.guard.mu.Lock()
	defer b.guard.mu.Unlock()
	b.guard.totals.Scheduled, b.guard.totals.finished = scheduled, finished
	b.changed = true
}

// Unlock writes the digest first. etcd commits only under the same lock, so
// every transaction of the database has the digest of its own records.
func (b *guardedBatch) Unlock() {
	if b.changed {
		d := Digest{Totals: b.guard.totals, Applied: b.guard.applied(), members: b.guard.members}
		b.BatchTx.UnsafePut(schema.Meta, []byte(DigestKey), d.Encode())
		b.changed = false
	}
	b.BatchTx.Unlock()
}
