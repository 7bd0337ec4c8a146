package catalogserver

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const (
	maintainEvery = 100 * time.Millisecond
	compactEvery  = 5 * time.Second
	// A compaction reads every key, however little it removes. So a database that
	// is not small, and is far from its quota, lets more history gather.
	compactLargeEvery = 20 * time.Second
	smallBytes        = 32 << 20
	keepHistory       = 10 * time.Second
	// A full database takes writes again once it is down to this share of its
	// quota. Nodes send it only deletions from 85% (compactors from 88%), so the alarm does not come straight back.
	roomPercent = 90
)

// maintain looks after a running etcd until ctx ends or it stops, and says which.
func (m *Member) maintain(ctx context.Context, etcd *server) error {
	tick := time.NewTicker(maintainEvery)
	defer tick.Stop()
	var history history
	var due, compacted time.Time
	var mayHold int64 // at least the bytes that trim would find
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-etcd.StopNotify():
			return errors.New("etcd has stopped")
		case <-tick.C:
		}
		mayHold += etcd.onDisk.Count(etcd.recent, m.cfg.CatchUpBytes)
		// Trimming measures every entry, and Raft stands still meanwhile.
		if mayHold > m.cfg.CatchUpBytes {
			mayHold = etcd.recent.Trim(m.cfg.CatchUpBytes)
		}
		if err := m.ensureGuard(ctx, etcd); err != nil {
			return err
		}
		if !etcd.led() {
			continue
		}
		m.override.Store(false)
		if now := time.Now(); now.After(due) {
			due = now.Add(compactEvery)
			// Every member keeps samples, so that a new leader carries on at once.
			old := history.sample(now, etcd.KV().Rev())
			if now.Sub(compacted) < compactionGap(etcd.Backend().SizeInUse(), m.cfg.QuotaBytes) {
				old = 0 // nothing to compact
			} else {
				compacted = now
			}
			round, cancel := context.WithTimeout(ctx, compactEvery)
			if err := errors.Join(compact(round, etcd, old), m.makeRoom(round, etcd)); err != nil {
				m.log.Debug("maintenance failed and will be tried again", "error", err)
			}
			cancel()
		}
	}
}

// compactionGap is the least time between two compactions, beyond that between two rounds.
func compactionGap(usedBytes, quotaBytes int64) time.Duration {
	if usedBytes < smallBytes || usedBytes > quotaBytes/4 {
		return 0
	}
	return compactLargeEvery
}

// A history remembers when revisions were current.
type history []historySample

type historySample struct {
	at       time.Time
	revision int64
}

// sample notes the current revision, and returns the newest that was current
// at least keepHistory ago, or zero.
func (h *history) sample(now time.Time, revision int64) (old int64) {
	*h = append(*h, historySample{now, revision})
	for now.Sub((*h)[0].at) >= keepHistory {
		old, *h = (*h)[0].revision, (*h)[1:]
	}
	return old
}

func compact(ctx context.Context, etcd *server, revision int64) error {
	if !etcd.leads() || revision <= max(etcd.KV().FirstRev(), 1) || compacting(etcd) {
		return nil
	}
	_, err := etcd.Compact(ctx, &pb.CompactionRequest{Revision: revision})
	return err
}

// compacting reports whether the last compaction is still under way. etcd would
// queue the next one, and a queue that grows keeps ever more history on disk.
func compacting(etcd *server) bool {
	tx := etcd.Backend().ReadTx()
	tx.RLock()
	defer tx.RUnlock()
	scheduled, _ := mvcc.UnsafeReadScheduledCompact(tx)
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	return finished < scheduled
}

// sizeInUse counts the pages that the last compaction freed as free. The database
// does so only after further commits, and a full one has no reason to make any.
// A commit frees nothing while an older reader is open, and etcd closes its own in
// the background, so such a commit is not counted.
func sizeInUse(db backend.Backend) int64 {
	const needed, maxCommits = 3, 20
	for commits, counted := 0, 0; counted < needed && commits < maxCommits; commits++ {
		tx := db.BatchTx()
		tx.LockOutsideApply()
		tx.UnsafeCreateBucket(schema.Alarm) // it exists, but this counts as a change
		tx.Unlock()
		db.ForceCommit()
		if db.OpenReadTxN() <= 1 {
			counted++
		} else {
			time.Sleep(time.Millisecond)
		}
	}
	return db.SizeInUse()
}

// makeRoom lifts the alarm with which a full etcd refuses writes. The quota
// counts the file, which shrinks only when it is defragmented. That blocks the
// member, so it is done only now, when writes are refused anyway.
func (m *Member) makeRoom(ctx context.Context, etcd *server) error {
	room := m.cfg.QuotaBytes / 100 * roomPercent
	for _, alarm := range etcd.Alarms() {
		if alarm.Alarm != pb.AlarmType_NOSPACE || sizeInUse(etcd.Backend()) > room {
			continue
		}
		if etcd.Backend().Size() > room {
			// The alarm stays for a round, so that the others see it too.
			return etcd.Defragment()
		}
		// Any member lifts any alarm, as the one that raised it may be dead.
		// One that still lacks room raises it again.
		lift := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
		if _, err := etcd.Alarm(ctx, lift); err != nil {
			return err
		}
		m.metrics.alarmsLifted.Inc()
		m.log.Warn("the catalog was full, and has room again", "bytes", etcd.Backend().Size(), "quota", m.cfg.QuotaBytes)
	}
	return nil
}
