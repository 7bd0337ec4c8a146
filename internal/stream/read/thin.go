package read

// A writer of many quiet bands makes segments of hundreds of tiny blocks. Their entries come from dozens of
// sequencers, too far apart to share a GET by waiting. So such a segment is fetched whole, and kept for a moment.

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A segment is fetched whole once it has had rangedPreloads, if its blocks are under thinBlockBytes.
	rangedPreloads = 2
	thinBlockBytes = 16 << 10
	// thinLife is how long it is remembered, and maxThinBytes bounds all that are kept.
	thinLife     = 2 * time.Second
	maxThinBytes = 32 << 20
)

// thinSegments are those that were preloaded from lately. The zero value is ready.
type thinSegments struct {
	mu     sync.Mutex
	byName map[string]*thinSegment
	bytes  int
}

type thinSegment struct {
	preloads int
	expired  bool
	fetched  chan struct{} // nil until a preload begins to fetch it, and closed when that has ended
	data     []byte        // nil unless it was fetched and is kept
}

// serve fills in blocks of one segment, and reports whether it has.
func (t *thinSegments) serve(ctx context.Context, store objstore.Store, blocks []*wantedBlock) bool {
	if slices.ContainsFunc(blocks, func(b *wantedBlock) bool { return b.Length >= thinBlockBytes }) {
		return false
	}
	s, isFirst := t.worthFetching(blocks[0].Segment)
	if s == nil {
		return false
	}
	if isFirst {
		if data, err := store.Get(ctx, blocks[0].Segment, objstore.Whole); err == nil {
			t.keep(s, data)
		}
		close(s.fetched)
	}
	select {
	case <-s.fetched:
	case <-ctx.Done():
		return false
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if slices.ContainsFunc(blocks, func(b *wantedBlock) bool { return b.Offset > int64(len(s.data))-b.Length }) {
		return false
	}
	for _, b := range blocks {
		b.stored = s.data[b.Offset:][:b.Length]
	}
	return true
}

// worthFetching counts a preload, and returns nil if that should read only its own blocks.
// The first that gets the segment must fetch it.
func (t *thinSegments) worthFetching(name string) (_ *thinSegment, isFirst bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s := t.byName[name]
	if s == nil {
		if t.byName == nil {
			t.byName = map[string]*thinSegment{}
		}
		s = new(thinSegment)
		t.byName[name] = s
		time.AfterFunc(thinLife, func() { t.expire(name, s) })
	}
	s.preloads++
	if s.preloads <= rangedPreloads || s.data == nil && t.bytes > maxThinBytes/2 {
		return nil, false
	}
	if s.fetched != nil {
		return s, false
	}
	s.fetched = make(chan struct{})
	return s, true
}

func (t *thinSegments) keep(s *thinSegment, data []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !s.expired && t.bytes+len(data) <= maxThinBytes {
		s.data = data
		t.bytes += len(data)
	}
}

func (t *thinSegments) expire(name string, s *thinSegment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.byName, name)
	t.bytes -= len(s.data)
	s.data, s.expired = nil, true
}
