package chain

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// To save links, a segment keeps the generation of the one before while that is at most maxLag old. The lag
	// comes out of the time that it has for its commit, so it is also at most one in lagShare of the horizon's trail.
	maxLag   = 4
	lagShare = 5

	// maxAnchors bounds what a chain remembers. A segment whose cover is forgotten costs a link.
	maxAnchors = 1024
)

// ErrFenced means that a restore has taken the name.
var ErrFenced = errors.New("a restore has fenced this node")

// Config is what a Writer needs.
type Config struct {
	// Store takes the links.
	Store objstore.Store
	Kind  Kind
	// Generations returns the current generation and the horizon, as far as the node knows. It is for segments.
	Generations func() (current, horizon uint32)
	// Revision returns the newest that the node has seen. It is for chains of Keys.
	Revision func() uint64
	// Register is called once a chain's first link is stored. It returns nil only if no restore had begun by then.
	Register func(context.Context) error
}

// A Writer names one node's segments, and tells when each counts as stored. It is safe for concurrent use.
type Writer struct {
	cfg Config

	mu sync.Mutex
	// previous is kept for the PUTs that are under way when a chain is replaced. Either may be nil.
	current, previous *sequence
	run               run            // of offset records
	aheadDue          chan *sequence // nil unless LinkAhead runs
}

// A sequence is what a Writer knows of one of its chains. Writer.mu guards it.
type sequence struct {
	id    identity
	last  place // of the newest name; its Number is zero before the first
	ahead place // see planAhead

	anchors  []place // segments that count, and those that links name
	inFlight []place // segments that Put has not returned for

	nextLink linkName
	// pending is the link under that name. It never changes, since an attempt that failed may have stored it.
	pending          *link
	wanted           []place      // for the link after that
	wantedLogObjects []*logObject // likewise
	stored           *summary     // likewise, or nil

	changed chan struct{} // closed when there are new anchors
}

// NewWriter returns a Writer. It sends no request.
func NewWriter(cfg Config) *Writer { return &Writer{cfg: cfg} }

func (w *Writer) newSequence(birth uint64) *sequence {
	var token [8]byte
	rand.Read(token[:])
	id := identity{kind: w.cfg.Kind, birth: birth, token: binary.BigEndian.Uint64(token[:])}
	return &sequence{id: id, nextLink: id.firstLink(), changed: make(chan struct{})}
}

// Name returns that of copy 0 of a new segment. late says that it has only late claims.
func (w *Writer) Name(late bool) string {
	generation, horizon := w.cfg.Generations()
	current := uint64(generation)
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.living(current)

	lag := min(maxLag, (current-min(uint64(horizon), current))/lagShare)
	isRecent := func(p place) bool { return p.Number > 0 && p.Generation <= current && current-p.Generation <= lag }
	switch {
	case isRecent(s.last):
		s.last.Number++
	case isRecent(s.ahead) && s.ahead.Number > s.last.Number:
		s.last = s.ahead
	default:
		s.last = place{Generation: current, Number: s.last.Number + 1}
	}
	if next := s.last.Generation + lag + 1; next <= current+aheadGenerations {
		w.planAhead(s, next)
	}
	return segmentName(s.id.token, s.last, late)
}

// living returns a chain that may name a segment of a generation. The caller holds mu.
func (w *Writer) living(generation uint64) *sequence {
	if w.current == nil || generation > w.current.id.lastGeneration() {
		w.replace(w.newSequence(generation))
	}
	return w.current
}

func (w *Writer) replace(s *sequence) {
	w.previous = w.current
	w.current = s
}

func (w *Writer) generation() uint64 {
	if w.cfg.Kind.ofKeys {
		return w.cfg.Revision()
	}
	current, _ := w.cfg.Generations()
	return uint64(current)
}

// Renew registers a chain ahead of need, so that no segment has to wait for that. Once it has
// succeeded, it does nothing until half the chain's life is over.
func (w *Writer) Renew(ctx context.Context) error {
	generation := w.generation()
	w.mu.Lock()
	old := w.living(generation)
	w.mu.Unlock()
	s := old
	if generation > old.id.birth+w.cfg.Kind.life()/2 {
		s = w.newSequence(generation)
	}
	if err := w.linkUntil(ctx, s, func() bool { return s.nextLink.number > 0 }); err != nil {
		return err
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if s != old && w.current == old {
		w.replace(s)
	}
	return nil
}

// Put calls create, which must store the named segment with objstore.CreateAny. It returns nil only once
// the segment is covered too. After an error it may be stored all the same.
func (w *Writer) Put(ctx context.Context, name string, create func(context.Context) error) error {
	s, own, needsLink, err := w.begin(name)
	if err != nil {
		return err
	}
	defer w.end(s, own)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	var linked chan error // nil until this call stores links itself
	startLinking := func() {
		linked = make(chan error, 1)
		go func() { linked <- w.linkUntil(ctx, s, func() bool { return s.coverOrWant(own) }) }()
	}
	// A link that is sure to be needed goes beside the segment, so that it costs no round trip.
	if needsLink {
		startLinking()
	}
	if err := create(ctx); err != nil {
		return fencedIfTaken(err)
	}

	for {
		counts, changed := w.count(s, own)
		if counts {
			return nil
		}
		// All that could cover it have failed or are slower. They may hang, so it does not only wait for them.
		if linked == nil {
			startLinking()
		}
		select {
		case <-changed:
		case err := <-linked:
			if err != nil {
				return fmt.Errorf("storing the link to %s: %w", name, err)
			}
			linked = nil
		case <-ctx.Done():
			return fmt.Errorf("storing the link to %s: %w", name, ctx.Err())
		}
	}
}

// begin notes that a segment is in flight, and reports whether nothing else is on its way to cover it.
func (w *Writer) begin(name string) (_ *sequence, own place, needsLink bool, _ error) {
	token, own, _ := parseSegment(name)
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, s := range []*sequence{w.current, w.previous} {
		if s == nil || s.id.token != token {
			continue
		}
		needsLink = !anyCovers(s.anchors, own) && !anyCovers(s.inFlight, own)
		s.inFlight = append(s.inFlight, own)
		return s, own, needsLink, nil
	}
	return nil, own, false, fmt.Errorf("%s is of no chain that this node still has", name)
}

func (w *Writer) end(s *sequence, own place) {
	w.mu.Lock()
	defer w.mu.Unlock()
	isOwn := func(p place) bool { return p == own }
	s.inFlight = slices.DeleteFunc(s.inFlight, isOwn)
	s.wanted = slices.DeleteFunc(s.wanted, isOwn)
}

// count reports whether a segment that is stored is covered too. From then on it covers those after it.
func (w *Writer) count(s *sequence, own place) (counts bool, changed <-chan struct{}) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !anyCovers(s.anchors, own) {
		return false, s.changed
	}
	s.addAnchors(own)
	return true, nil
}

// linkUntil stores links until done, which it calls under mu, returns true. They go one at a time, since each counts
// only after the one before. Several calls may store the same link at once, and none has to wait for another.
func (w *Writer) linkUntil(ctx context.Context, s *sequence, done func() bool) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for ctx.Err() == nil && !done() {
		name, content := s.nextLink, s.draftLink()

		w.mu.Unlock()
		err := w.storeLink(ctx, name, content)
		w.mu.Lock()
		if s.nextLink != name {
			continue // another call was first
		}
		if err != nil {
			return err
		}

		s.nextLink = name.next(content)
		s.pending = nil
		for _, obj := range content.LogObjects {
			obj.linked = true
		}
		s.addAnchors(content.Segments...)
	}
	return ctx.Err()
}

func (w *Writer) storeLink(ctx context.Context, name linkName, content link) error {
	// Segments wait for it, so it is hedged at once.
	if _, err := objstore.CreateAny(objstore.Urgent(ctx), w.cfg.Store, name.copies(), linkFormat.Marshal(content)); err != nil {
		return fencedIfTaken(err)
	}
	if name.number == 0 {
		return w.cfg.Register(ctx)
	}
	return nil
}

func fencedIfTaken(err error) error {
	if errors.Is(err, objstore.ErrExists) {
		return fmt.Errorf("%w: %w", ErrFenced, err)
	}
	return err
}

func anyCovers(places []place, q place) bool {
	// The newest are the likeliest.
	for _, p := range slices.Backward(places) {
		if p.covers(q) {
			return true
		}
	}
	return false
}

// coverOrWant reports whether q is covered. If not, it sees to it that this link or the next will cover it.
func (s *sequence) coverOrWant(q place) bool {
	if anyCovers(s.anchors, q) {
		return true
	}
	isPending := s.pending != nil && anyCovers(s.pending.Segments, q)
	if !isPending && !anyCovers(s.wanted, q) {
		s.wanted = append(s.wanted, q)
	}
	return false
}

// draftLink returns the content of the next link, which is fixed from then on.
func (s *sequence) draftLink() link {
	if s.pending == nil {
		s.pending = &link{Generation: s.nextLink.after, Segments: s.wanted, LogObjects: s.wantedLogObjects, Stored: s.stored}
		for _, p := range s.wanted {
			s.pending.Generation = max(s.pending.Generation, p.Generation)
		}
		for _, obj := range s.wantedLogObjects {
			s.pending.Generation = max(s.pending.Generation, obj.Revision)
		}
		s.wanted = nil
		s.wantedLogObjects = nil
		s.stored = nil
	}
	return *s.pending
}

func (s *sequence) addAnchors(places ...place) {
	if len(s.anchors) >= maxAnchors {
		s.anchors = slices.Delete(s.anchors, 0, len(s.anchors)-maxAnchors/2)
	}
	s.anchors = append(s.anchors, places...)
	close(s.changed)
	s.changed = make(chan struct{})
}
