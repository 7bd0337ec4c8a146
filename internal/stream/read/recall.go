package read

// A broker that has just been given a band knows only its newest entries, and the consumers that follow it
// there are a few seconds behind. A plan for each of their partitions would cost several reads
// in a row. So the band's windows are extended backwards, once, with one read.
//
// That reaches back some seconds in a busy band. A consumer can do with the table for the rest, since it wants all of each
// page group. But a lookup wants one event, and thousands come at once. Their blocks are a small part of those page groups,
// and fit the cache where those do not. So for them the windows are filled, from the checkpoints' trails.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// recalledEntries is about as many as the catalog keeps of a band.
	recalledEntries = 256
	// A consumer that seems further behind than recallAge is replaying. A short window says that only roughly,
	// and one of nothing but retries not at all. So one that lacks at most recallEvents is never taken for a replay.
	recallAge    = 3 * windowLife
	recallEvents = 4096
	// recalledTrails hold windowLife of a band that has a hundred entries a second.
	recalledTrails = 8
)

// A recollection is one read of a band's older entries.
type recollection struct {
	complete atomic.Bool   // they have been read, or tried
	done     chan struct{} // closed then, and nil before it begins; guarded by bandFollower.mu
}

// recollection returns the one for lookups, or else the one for consumers.
func (b *bandFollower) recollection(withTrails bool) *recollection {
	if withTrails {
		return &b.fromTrails
	}
	return &b.fromCatalog
}

// recall extends the windows that a want is just before.
func (f *fetch) recall(ctx context.Context) {
	var awaited []chan struct{}
	now := time.Now()
	for i := range f.cursors {
		c, w := &f.cursors[i], &f.wants[i]
		if w.Err != nil || c.follower.band.recollection(f.lookup).complete.Load() {
			continue
		}
		window := *c.follower.window.Load()
		if len(window) == 0 || w.Offset >= window[0].Runs[c.slot].First {
			continue
		}
		if window.end(c.slot)-w.Offset > recallEvents && window.lag(c.slot, w.Offset, now).Age > recallAge {
			continue
		}
		if done := c.follower.band.recall(c.follower.id, f.lookup); !slices.Contains(awaited, done) {
			awaited = append(awaited, done)
		}
	}
	for _, done := range awaited {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// recall begins the read, unless that has been done, and returns a channel that its end closes.
func (b *bandFollower) recall(asking lane.ID, withTrails bool) chan struct{} {
	r := b.recollection(withTrails)
	b.mu.Lock()
	first := r.done == nil
	if first {
		r.done = make(chan struct{})
	}
	done := r.done
	b.mu.Unlock()

	read := func(ctx context.Context) {
		defer close(done)
		defer r.complete.Store(true)
		ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
		defer cancel()
		if withTrails {
			b.prepend(b.afterTrails(ctx, asking, b.readOlder(ctx, recalledTrails*recalledEntries)))
		} else {
			b.prepend(b.readOlder(ctx, recalledEntries))
		}
	}
	if first && !b.r.spawn(read) {
		close(done)
	}
	return done
}

// readOlder returns the newest of the entries that the catalog has. It ignores failures, since plans find the same events and report what is wrong.
func (b *bandFollower) readOlder(ctx context.Context, most lane.Position) []*lane.BandEntry {
	head := b.newest()
	keys := b.id.After(head - min(head, most))
	keys.End = b.id.Key(head + 1)
	view, err := b.r.cfg.Catalog.Read(ctx, catalog.Latest, keys)
	if err != nil {
		return nil
	}
	entries, err := lane.DecodeBandEntries(view.Ranges[0])
	if err != nil {
		return nil
	}
	return entries
}

// afterTrails returns entries with those before them that checkpoints have trimmed, as far back as a window goes.
// It ignores failures too. A checkpoint may have been made since entries were read, so its trail can overlap them.
func (b *bandFollower) afterTrails(ctx context.Context, of lane.ID, entries []*lane.BandEntry) []*lane.BandEntry {
	checkpoint, err := b.r.log.ReadCheckpoint(ctx, of)
	if err != nil || len(entries) == 0 {
		return entries
	}
	at := checkpoint.Trail()
	for range recalledTrails {
		oldest := entries[0]
		if at.Object == "" || time.Since(time.UnixMilli(oldest.TimeMs)) >= windowLife {
			break
		}
		var trimmed []*lane.BandEntry
		if at, trimmed, err = b.r.log.ReadBandTrail(ctx, of, at); err != nil {
			break
		}
		trimmed = slices.DeleteFunc(trimmed, func(e *lane.BandEntry) bool { return e.Position >= oldest.Position })
		entries = append(trimmed, entries...)
	}
	return entries
}

// prepend puts before each window those of entries that lead up to it without a gap, and are recent.
func (b *bandFollower) prepend(entries []*lane.BandEntry) {
	now := time.Now()
	first := len(entries) - 1
	for first > 0 && entries[first-1].Position+1 == entries[first].Position && now.Sub(time.UnixMilli(entries[first-1].TimeMs)) < windowLife {
		first--
	}
	if first < 0 {
		return
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	for i := range b.lanes {
		b.lanes[i].prepend(entries[first:])
	}
	b.publish()
}

func (f *follower) prepend(entries []*lane.BandEntry) {
	if len(f.entries) == 0 || entries[len(entries)-1].Position+1 < f.entries[0].Position {
		return
	}
	oldest := f.entries[0]
	var older window
	for _, e := range entries {
		if e.Position >= oldest.Position {
			break
		}
		if e.Filled(f.id) != 0 {
			earlier := newRecent(e.LeanLane(f.id), oldest.arrived)
			earlier.unit.Store(f.band.r.tail.peek(blockKey(earlier.Block)))
			older = append(older, earlier)
		}
	}
	if len(older) > 0 {
		f.entries = append(older, f.entries...)
		f.changed = true
	}
}
