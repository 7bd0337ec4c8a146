package group

// A routine commit is confirmed once the bucket has an offset record for it, which this broker stores itself, or
// once the catalog log happens to have it. It never asks for a log object, since all brokers share those.
//
// In a group with groupstore.CatalogDurability a step forward does not wait for its own offset record. It waits only for
// the group's offset records that are overdue, and for those of seeks and first commits, whose loss could skip events.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// catalogLogPoll is how often a commit whose offset record is late looks whether it still needs that.
	catalogLogPoll = 100 * time.Millisecond
	// maxRecordLag is for how long steps are confirmed while the bucket lacks an earlier one.
	maxRecordLag = time.Second
	// maxUnstored bounds the offset records that a group tells apart. Only an outage of the store leaves so many.
	maxUnstored = 32
)

// recording is what a group in memory knows of the commits that need an offset record.
type recording struct {
	committed map[groupstore.Partition]bool // by the current batch
	changes   bool                          // the current batch changes an offset
	positions bool                          // the current batch has a seek, a first commit or staged offsets
	changed   catalog.Revision              // of the last batch that changed an offset

	// unstored are the offset records that the bucket may lack, oldest first. Receipts share it, so it is replaced and never changed.
	unstored []pendingRecord
}

// A pendingRecord is on its way to the bucket. The zero one is for a batch that needs none.
type pendingRecord struct {
	stored   <-chan struct{}
	revision catalog.Revision // as of which the catalog log would do as well
	due      time.Time        // from when commits wait for it
}

// willCommit comes before a commit sets an offset, or after it has staged one.
func (g *group) willCommit(p groupstore.Partition, offset groupstore.Offset) {
	n := &g.durability.recording
	if n.committed == nil {
		n.committed = map[groupstore.Partition]bool{}
	}
	n.committed[p] = true
	old, had := g.Offsets.Get(p)
	n.changes = n.changes || !had || old != offset
	// Staged offsets are added or overridden. To lose either could skip events.
	if g.Offsets.IsUnstable(p) {
		n.changes = true
		n.positions = true
	}
}

// writeRecord follows the write of a batch. era is from before that. The offset record is due at once.
func (g *group) writeRecord(era cluster.Era) pendingRecord {
	n := &g.durability.recording
	committed, positions := n.committed, n.positions
	if n.changes {
		n.changed = g.Revision()
	}
	n.committed = nil
	n.changes = false
	n.positions = false

	// A commit that changes nothing may be the retry of one whose offset record was never stored.
	if len(committed) == 0 || g.c.records == nil || g.durability.pending || g.c.inBucket(g.name, n.changed) {
		return pendingRecord{}
	}
	rec := pendingRecord{stored: g.c.records.Add(g.OffsetRecord(era, committed)), revision: n.changed}

	tracked := rec
	if !positions {
		tracked.due = time.Now().Add(maxRecordLag)
	}
	g.trackRecord(tracked)
	return rec
}

// trackRecord adds an offset record to those that are unstored, and drops the ones that no longer are.
func (g *group) trackRecord(rec pendingRecord) {
	n := &g.durability.recording
	unstored := slices.DeleteFunc(slices.Clone(n.unstored), func(old pendingRecord) bool { return g.c.isRecorded(g.name, old) })
	if last := len(unstored) - 1; last >= 0 && (unstored[last].stored == rec.stored || len(unstored) == maxUnstored) {
		// One entry stands for both. If they are in different objects, only the catalog log can settle it.
		if unstored[last].stored != rec.stored {
			rec.stored = nil
		}
		if unstored[last].due.Before(rec.due) {
			rec.due = unstored[last].due
		}
		unstored = unstored[:last]
	}
	n.unstored = append(unstored, rec)
}

// isRecorded never blocks.
func (c *Coordinator) isRecorded(name string, rec pendingRecord) bool {
	select {
	case <-rec.stored:
		return true
	default:
		return c.inBucket(name, rec.revision)
	}
}

// missingRecord returns the first of a group's offset records that is due, and not in the bucket.
func (c *Coordinator) missingRecord(name string, records []pendingRecord) (_ pendingRecord, missing bool) {
	now := time.Now()
	for _, rec := range records {
		if !now.Before(rec.due) && !c.isRecorded(name, rec) {
			return rec, true
		}
	}
	return pendingRecord{}, false
}

func (c *Coordinator) awaitRecords(ctx context.Context, name string, records []pendingRecord) error {
	for {
		rec, missing := c.missingRecord(name, records)
		if !missing {
			return nil
		}
		select {
		case <-rec.stored:
		case <-time.After(catalogLogPoll):
		case <-ctx.Done():
			return ErrNotDurable
		}
	}
}
