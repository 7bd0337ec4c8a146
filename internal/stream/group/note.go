package group

// A routine commit is confirmed once the bucket has a note of it, which this broker stores itself, or
// once the transcript happens to have it. It never asks for an image, since all brokers share those.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// transcriptPoll is how often a commit whose note is late looks whether it still needs that.
const transcriptPoll = 100 * time.Millisecond

// noting is what a group in memory knows of the commits that need a note.
type noting struct {
	committed map[groupstore.Partition]bool // by the current batch
	changes   bool                          // the current batch changes an offset
	changed   catalog.Revision              // of the last batch that did
	last      pendingNote
}

// A pendingNote is what a stored commit still waits for. The zero one is for a commit that needs none.
type pendingNote struct {
	stored   <-chan struct{}
	revision catalog.Revision // as of which the transcript would do as well
}

// willCommit comes before a commit sets an offset.
func (g *group) willCommit(p groupstore.Partition, offset groupstore.Offset) {
	n := &g.durability.noting
	if n.committed == nil {
		n.committed = map[groupstore.Partition]bool{}
	}
	n.committed[p] = true
	old, had := g.Offsets.Get(p)
	n.changes = n.changes || !had || old != offset
}

// writeNote follows the write of a batch. era is from before that.
func (g *group) writeNote(era cluster.Era) pendingNote {
	n := &g.durability.noting
	committed := n.committed
	if n.changes {
		n.changed = g.Revision()
	}
	n.committed = nil
	n.changes = false

	// A commit that changes nothing may be the retry of one whose note was never stored.
	if len(committed) == 0 || g.c.notes == nil || g.durability.pending || g.c.inBucket(g.name, n.changed) {
		return pendingNote{}
	}
	n.last = pendingNote{stored: g.c.notes.Add(g.Note(era, committed)), revision: n.changed}
	return n.last
}

// isNoted never blocks.
func (c *Coordinator) isNoted(name string, note pendingNote) bool {
	select {
	case <-note.stored:
		return true
	default:
		return c.inBucket(name, note.revision)
	}
}

func (c *Coordinator) awaitNote(ctx context.Context, r Receipt) error {
	for !c.isNoted(r.group, r.note) {
		select {
		case <-r.note.stored:
		case <-time.After(transcriptPoll):
		case <-ctx.Done():
			return ErrNotDurable
		}
	}
	return nil
}
