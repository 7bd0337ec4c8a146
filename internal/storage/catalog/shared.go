package catalog

import (
	"context"
	"sync"
	"time"
)

const (
	// shareWithin is how long a read waits for company. So a node sends a hundred requests a second at most for each revision.
	shareWithin = 10 * time.Millisecond
	// maxSharedRequests bounds the requests for Latest that are under way. So a slower catalog gets fewer
	// and larger ones. Those for a revision need no bound, since each follows one of these.
	maxSharedRequests = 4
)

// Share returns a Reader that sends the reads of one revision which come close together as one request.
// Each read of Latest still sees all that was acknowledged before it began.
func Share(r Reader) Reader { return newShared(r, shareWithin) }

// ShareWhenBusy is Share for reads that somebody waits for. They are held only while several requests are under way.
func ShareWhenBusy(r Reader) Reader { return newShared(r, 0) }

func newShared(r Reader, within time.Duration) *shared {
	return &shared{Reader: r, within: within, underWay: make(chan struct{}, maxSharedRequests), gathering: map[Revision]*sharedRequest{}}
}

type shared struct {
	Reader
	within   time.Duration
	underWay chan struct{}

	mu        sync.Mutex
	gathering map[Revision]*sharedRequest // not yet sent
}

// A sharedRequest ends at the latest when all who wait for it have given up.
type sharedRequest struct {
	ranges         []Range
	reads, waiting int // guarded by shared.mu, like ranges
	cancel         context.CancelFunc

	done chan struct{} // closed once the rest is set
	view View
	err  error
}

// Read implements Reader.
func (s *shared) Read(ctx context.Context, at Revision, ranges ...Range) (View, error) {
	request, first := s.join(ctx, at, ranges)
	select {
	case <-request.done:
	case <-ctx.Done():
		s.leave(at, request)
		return View{}, ctx.Err()
	}
	switch end := first + len(ranges); {
	case request.err == nil:
		return View{Revision: request.view.Revision, Ranges: request.view.Ranges[first:end:end]}, nil
	case request.reads == 1:
		return View{}, request.err
	}
	// The fault may lie with another's keys, so each finds out its own.
	return s.Reader.Read(ctx, at, ranges...)
}

// join returns the request that will have ranges, and where they begin in it.
func (s *shared) join(ctx context.Context, at Revision, ranges []Range) (_ *sharedRequest, first int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	request := s.gathering[at]
	if request == nil {
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
		request = &sharedRequest{cancel: cancel, done: make(chan struct{})}
		s.gathering[at] = request
		time.AfterFunc(s.within, func() { s.send(ctx, at, request) })
	}
	first = len(request.ranges)
	request.ranges = append(request.ranges, ranges...)
	request.reads++
	request.waiting++
	return request, first
}

func (s *shared) leave(at Revision, request *sharedRequest) {
	s.mu.Lock()
	defer s.mu.Unlock()
	request.waiting--
	if request.waiting == 0 {
		s.close(at, request)
		request.cancel()
	}
}

// close lets no more reads join a request. The caller holds mu.
func (s *shared) close(at Revision, request *sharedRequest) {
	if s.gathering[at] == request {
		delete(s.gathering, at)
	}
}

func (s *shared) send(ctx context.Context, at Revision, request *sharedRequest) {
	if at == Latest {
		select {
		case s.underWay <- struct{}{}:
			defer func() { <-s.underWay }()
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	s.close(at, request)
	s.mu.Unlock()

	defer request.cancel()
	if ctx.Err() == nil {
		request.view, request.err = s.Reader.Read(ctx, at, request.ranges...)
		close(request.done)
	}
}
