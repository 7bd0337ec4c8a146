package read

// A broker that has just been given a band knows only its newest entries, and the consumers that follow it
// there are a few seconds behind. A plan for each of their partitions would cost several reads
// in a row. So the band's windows are extended backwards, once, with one read.

import (
	"context"
	"slices"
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
)

// recall extends the windows that a want is just before.
func (f *fetch) recall(ctx context.Context) {
	var awaited []chan struct{}
	now := time.Now()
	for i := range f.cursors {
		c, w := &f.cursors[i], &f.wants[i]
		if w.Err != nil || c.follower.band.complete.Load() {
			continue
		}
		window := *c.follower.window.Load()
		if len(window) == 0 || w.Offset >= window[0].Runs[c.slot].First {
			continue
		}
		if window.end(c.slot)-w.Offset > recallEvents && window.lag(c.slot, w.Offset, now).Age > recallAge {
			continue
		}
		if done := c.follower.band.recall(); !slices.Contains(awaited, done) {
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
func (b *bandFollower) recall() chan struct{} {
	b.mu.Lock()
	first := b.recalled == nil
	if first {
		b.recalled = make(chan struct{})
	}
	done := b.recalled
	b.mu.Unlock()

	if first && !b.r.spawn(func(ctx context.Context) { b.readOlder(ctx, done) }) {
		close(done)
	}
	return done
}

// readOlder ignores failures, since plans find the same events and report what is wrong.
func (b *bandFollower) readOlder(ctx context.Context, done chan struct{}) {
	defer close(done)
	defer b.complete.Store(true)
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()

	head := b.newest()
	keys := b.id.After(head - min(head, recalledEntries))
	keys.End = b.id.Key(head + 1)
	view, err := b.r.cfg.Catalog.Read(ctx, catalog.Latest, keys)
	if err != nil {
		return
	}
	if entries, err := lane.DecodeBandEntries(view.Ranges[0]); err == nil {
		b.prepend(entries)
	}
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
