package catalog

import (
	"context"
	"slices"
	"sync"
	"time"
)

// shareOverlap is how long one request can hold up the next.
const shareOverlap = 50 * time.Millisecond

// Share returns a Reader that sends the reads of Latest which come while one is under way as one request.
// Each still sees all that was acknowledged before it began.
func Share(r Reader) Reader {
	s := &shared{Reader: r}
	s.next = NewFresh(s.send).Overlapping(shareOverlap)
	return s
}

type shared struct {
	Reader
	next *Fresh[struct{}]

	mu      sync.Mutex
	waiting []*sharedRead
}

type sharedRead struct {
	ranges []Range
	view   *View // once it has been read; guarded by shared.mu
}

// Read implements Reader.
func (s *shared) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	if at != Latest {
		return s.Reader.Read(ctx, at, ranges...)
	}
	read := &sharedRead{ranges: ranges}
	s.mu.Lock()
	s.waiting = append(s.waiting, read)
	s.mu.Unlock()

	_, _ = s.next.Get(ctx)

	s.mu.Lock()
	s.waiting = slices.DeleteFunc(s.waiting, func(other *sharedRead) bool { return other == read })
	view := read.view
	s.mu.Unlock()
	if view != nil {
		return *view, nil
	}
	// The fault may lie with another's keys, so each finds out its own.
	return s.Reader.Read(ctx, Latest, ranges...)
}

func (s *shared) send(ctx context.Context) (struct{}, error) {
	s.mu.Lock()
	reads := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	if len(reads) == 0 {
		return struct{}{}, nil
	}
	var ranges []Range
	for _, read := range reads {
		ranges = append(ranges, read.ranges...)
	}
	view, err := s.Reader.Read(ctx, Latest, ranges...)
	if err != nil {
		return struct{}{}, err
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for _, read := range reads {
		n := len(read.ranges)
		read.view = &View{Revision: view.Revision, Ranges: view.Ranges[:n:n]}
		view.Ranges = view.Ranges[n:]
	}
	return struct{}{}, nil
}
