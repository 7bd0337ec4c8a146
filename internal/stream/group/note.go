package group

// A routine commit is confirmed once the bucket has a note of it, which this broker stores itself, or
// once the transcript happens to have it. It never asks for an image, since all brokers share those.
//
// In a group with groupstore.CatalogDurability a step forward does not wait for its own note. It waits only for
// the group's notes that are overdue, and for those of seeks and first commits, whose loss could skip events.

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// transcriptPoll is how often a commit whose note is late looks whether it still needs that.
	transcriptPoll = 100 * time.Millisecond
	// maxNoteLag is for how long steps are confirmed while the bucket lacks an earlier one.
	maxNoteLag = time.Second
	// maxUnstored bounds the notes that a group tells apart. Only an outage of the store leaves so many.
	maxUnstored = 32
)

// noting is what a group in memory knows of the commits that need a note.
type noting struct {
	committed map[groupstore.Partition]bool // by the current batch
	changes   bool                          // the current batch changes an offset
	positions bool                          // the current batch has a seek, a first commit or staged offsets
	changed   catalog.Revision              // of the last batch that changed an offset

	// unstored are the notes that the bucket may lack, oldest first. Receipts share it, so it is replaced and never changed.
	unstored []pendingNote
}

// A pendingNote is on its way to the bucket. The zero one is for a batch that needs none.
type pendingNote struct {
	stored   <-chan struct{}
	revision catalog.Revision // as of which the transcript would do as well
	due      time.Time        // from when commits wait for it
}

// willCommit comes before a commit sets an offset, or after it has staged one.
func (g *group) willCommit(p groupstore.Partition, offset groupstore.Offset) {
	n := &g.durability.noting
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

// writeNote follows the write of a batch. era is from before that. The note is due at once.
func (g *group) writeNote(era cluster.Era) pendingNote {
	n := &g.durability.noting
	committed, positions := n.committed, n.positions
	if n.changes {
		n.changed = g.Revision()
	}
	n.committed = nil
	n.changes = false
	n.positions = false

	// A commit that changes nothing may be the retry of one whose note was never stored.
	if len(committed) == 0 || g.c.notes == nil || g.durability.pending || g.c.inBucket(g.name, n.changed) {
		return pendingNote{}
	}
	note := pendingNote{stored: g.c.notes.Add(g.Note(era, committed)), revision: n.changed}

	tracked := note
	if !positions {
		tracked.due = time.Now().Add(maxNoteLag)
	}
	g.trackNote(tracked)
	return note
}

// trackNote adds a note to those that are unstored, and drops the ones that no longer are.
func (g *group) trackNote(note pendingNote) {
	n := &g.durability.noting
	unstored := slices.DeleteFunc(slices.Clone(n.unstored), func(old pendingNote) bool { return g.c.isNoted(g.name, old) })
	if last := len(unstored) - 1; last >= 0 && (unstored[last].stored == note.stored || len(unstored) == maxUnstored) {
		// One entry stands for both. If they are in different objects, only the transcript can settle it.
		if unstored[last].stored != note.stored {
			note.stored = nil
		}
		if unstored[last].due.Before(note.due) {
			note.due = unstored[last].due
		}
		unstored = unstored[:last]
	}
	n.unstored = append(unstored, note)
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

// missingNote returns the first of a group's notes that is due, and not in the bucket.
func (c *Coordinator) missingNote(name string, notes []pendingNote) (_ pendingNote, missing bool) {
	now := time.Now()
	for _, note := range notes {
		if !now.Before(note.due) && !c.isNoted(name, note) {
			return note, true
		}
	}
	return pendingNote{}, false
}

func (c *Coordinator) awaitNotes(ctx context.Context, name string, notes []pendingNote) error {
	for {
		note, missing := c.missingNote(name, notes)
		if !missing {
			return nil
		}
		select {
		case <-note.stored:
		case <-time.After(transcriptPoll):
		case <-ctx.Done():
			return ErrNotDurable
		}
	}
}
