package read

// Sharing GETs among late consumers that are not in step.
//
// A group's members have a few lanes each, and fall behind by different amounts. If each loads for itself, nearly every block
// takes a GET, and a busy broker is written blocks about as fast as it can load them that way. So the first consumer that
// comes to a segment also fetches the blocks that the others will come to. Those wait on the shelf, still compressed.
//
// It is only a short cut. Nobody waits for room on the shelf, and a block that is not there is loaded by the fetch
// that needs it. See journal/consumers-out-of-step.md.

import (
	"bytes"
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// A ConsumerID tells one consumer's fetches from those of others. No answer rests on it.
type ConsumerID uint64

// NewConsumerID returns one that no other consumer is likely to have.
func NewConsumerID() ConsumerID { return ConsumerID(rand.Uint64()) }

// A shelf knows which blocks the late consumers will come to, and holds those that have been fetched early.
// Its room is borrowed from the replay cache. The shelf's lock comes before that cache's.
type shelf struct {
	replay *cache
	// late is len(consumers).
	late atomic.Int32
	// wanted is the sum of the consumers' aheadBytes.
	wanted atomic.Int64

	mu        sync.Mutex
	consumers map[ConsumerID]lateConsumer
	lanes     map[lane.ID]*lateLane
	segments  map[string][]*shelfBlock // the same blocks as the lanes have
}

type lateConsumer struct {
	seen time.Time
	// aheadBytes is what it would like to have loaded. Those that are at the same place in a lane each count their part.
	aheadBytes int
}

// A lateLane is a lane that has late consumers.
type lateLane struct {
	laggards []laggard
	blocks   []*shelfBlock // each lies ahead of some laggard
}

// A laggard is one late consumer of one lane.
type laggard struct {
	consumer ConsumerID
	slots    lane.SlotSet
	at       entryPlace    // the oldest that it lacks
	listed   lane.Position // the window's entries up to here have been looked at for it
	seen     time.Time
}

// An entryPlace is what a laggard's place is compared with. It saves looking into the entry.
type entryPlace struct {
	position lane.Position
	timeMs   int64
	filled   lane.SlotSet
}

func placeOfEntry(e *lane.Entry) entryPlace { return entryPlace{e.Position, e.TimeMs, e.Filled()} }

// reaches reports whether b's consumer is at most maxLead before an entry.
func (b *laggard) reaches(e entryPlace) bool {
	return b.at.position <= e.position && e.timeMs-b.at.timeMs <= maxLead.Milliseconds()
}

// expects reports whether some consumer will soon read an entry's block.
func (l *lateLane) expects(e entryPlace) bool {
	return slices.ContainsFunc(l.laggards, func(b laggard) bool { return b.reaches(e) && b.slots&e.filled != 0 })
}

// countNear counts the consumers that load about the same blocks as one that is at an entry of that time.
func (l *lateLane) countNear(timeMs int64) (count int) {
	const nearMs = 1000
	for i := range l.laggards {
		if apart := l.laggards[i].at.timeMs - timeMs; max(apart, -apart) <= nearMs {
			count++
		}
	}
	return count
}

func (l *lateLane) isInStep() bool { return l.countNear(l.laggards[0].at.timeMs) == len(l.laggards) }

// A shelfBlock is a block that a late consumer will come to.
type shelfBlock struct {
	entry *lane.Entry
	place entryPlace
	copy  *storedCopy // nil unless it has room on the shelf; guarded by shelf.mu
}

// A storedCopy is a block as the store has it, which has been fetched or is on its way.
type storedCopy struct {
	done  chan struct{} // bytes may be read once it is closed
	bytes []byte        // nil if the GET has failed
}

// fill ends c's load. stored is nil if that has failed.
func (c *storedCopy) fill(stored []byte) {
	c.bytes = bytes.Clone(stored) // or it would keep the whole GET in memory
	close(c.done)
}

// await returns nil if the block has to be loaded after all.
func (c *storedCopy) await(ctx context.Context) []byte {
	select {
	case <-c.done:
		return c.bytes
	case <-ctx.Done():
		return nil
	}
}

func newShelf(replay *cache) *shelf {
	return &shelf{replay: replay, consumers: map[ConsumerID]lateConsumer{}, lanes: map[lane.ID]*lateLane{}, segments: map[string][]*shelfBlock{}}
}

// note puts a consumer at the oldest block that a collect has listed of each lane.
func (s *shelf) note(f *fetch) {
	queued := f.queue.blocks
	if len(queued) == 0 && s.late.Load() == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, wasLate := s.consumers[f.consumer]; len(queued) == 0 && !wasLate {
		return
	}

	type listing struct {
		oldest *lane.Entry
		bytes  int
	}
	listed := map[lane.ID]listing{}
	for _, b := range queued {
		l := listed[b.entry.Lane]
		if l.oldest == nil || b.entry.Position < l.oldest.Position {
			l.oldest = b.entry
		}
		l.bytes += b.bytes()
		listed[b.entry.Lane] = l
	}
	aheadBytes := 0
	for id, use := range f.lanes {
		if own := listed[id]; own.oldest != nil {
			s.moveLaggard(f.consumer, use, own.oldest, f.now)
			aheadBytes += own.bytes / s.lanes[id].countNear(own.oldest.TimeMs)
		} else if l := s.lanes[id]; l != nil {
			s.removeLaggards(id, l, func(b laggard) bool { return b.consumer == f.consumer })
		}
	}
	s.forget(f.consumer)
	if len(queued) > 0 {
		s.remember(f.consumer, lateConsumer{f.now, s.replay.mostWanted(aheadBytes)})
	}

	// Blocks that are older than the window are known only from plans.
	for _, b := range queued {
		if !b.planned || b.cached {
			continue
		}
		if l := s.lanes[b.entry.Lane]; l != nil {
			s.expect(l, b.entry)
		}
	}
}

func (s *shelf) remember(id ConsumerID, c lateConsumer) {
	s.consumers[id] = c
	s.wanted.Add(int64(c.aheadBytes))
	s.late.Store(int32(len(s.consumers)))
}

func (s *shelf) forget(id ConsumerID) {
	s.wanted.Add(-int64(s.consumers[id].aheadBytes))
	delete(s.consumers, id)
	s.late.Store(int32(len(s.consumers)))
}

// moveLaggard puts a consumer at e, and lists the blocks that follow in the lane's window.
func (s *shelf) moveLaggard(consumer ConsumerID, use *laneUse, e *lane.Entry, now time.Time) {
	l := s.lanes[e.Lane]
	if l == nil {
		l = &lateLane{}
		s.lanes[e.Lane] = l
	}
	i := slices.IndexFunc(l.laggards, func(b laggard) bool { return b.consumer == consumer })
	if i < 0 {
		i = len(l.laggards)
		l.laggards = append(l.laggards, laggard{consumer: consumer})
	}
	b := &l.laggards[i]
	before := b.at.position
	if e.Position < before || use.slots != b.slots {
		b.listed = 0
	}
	b.seen = now
	b.slots = use.slots
	b.at = placeOfEntry(e)
	if e.Position != before {
		s.dropPassed(l)
	}

	window := *use.follower.window.Load()
	first, _ := slices.BinarySearchFunc(window, max(b.listed+1, e.Position), func(e *recent, p lane.Position) int { return cmp.Compare(e.Position, p) })
	for _, next := range window[first:] {
		if !b.reaches(placeOfEntry(next.Entry)) {
			break
		}
		s.expect(l, next.Entry)
		b.listed = next.Position
	}
}

// expect lists e's block, if somebody will read it.
func (s *shelf) expect(l *lateLane, e *lane.Entry) {
	place := placeOfEntry(e)
	if e.IsHole() || !l.expects(place) {
		return
	}
	others := s.segments[e.Block.Segment]
	if !slices.ContainsFunc(others, func(b *shelfBlock) bool { return b.entry.Block.Offset == e.Block.Offset }) {
		b := &shelfBlock{entry: e, place: place}
		s.segments[e.Block.Segment] = append(others, b)
		l.blocks = append(l.blocks, b)
	}
}

func (s *shelf) removeLaggards(id lane.ID, l *lateLane, gone func(laggard) bool) {
	before := len(l.laggards)
	l.laggards = slices.DeleteFunc(l.laggards, gone)
	if len(l.laggards) < before {
		s.dropPassed(l)
	}
	if len(l.laggards) == 0 {
		delete(s.lanes, id)
	}
}

// dropPassed forgets the blocks that nobody will come to any more.
func (s *shelf) dropPassed(l *lateLane) {
	l.blocks = slices.DeleteFunc(l.blocks, func(b *shelfBlock) bool {
		if l.expects(b.place) {
			return false
		}
		name := b.entry.Block.Segment
		s.segments[name] = slices.DeleteFunc(s.segments[name], func(other *shelfBlock) bool { return other == b })
		if len(s.segments[name]) == 0 {
			delete(s.segments, name)
		}
		if b.copy != nil {
			s.replay.unshelve(b.bytes())
		}
		return true
	})
}

func (b *shelfBlock) bytes() int { return int(b.entry.Block.Length) + unitOverhead }

// sort divides the wanted blocks of one segment into those that the shelf has, and those to be fetched. If there
// are any of the latter, it adds the blocks that others will come to. The caller must fill the copies of those to be fetched.
func (s *shelf) sort(name string, wanted []wantedBlock) (shelved, fetched []wantedBlock) {
	s.mu.Lock()
	defer s.mu.Unlock()
	expected := s.segments[name]
	for _, w := range wanted {
		i := slices.IndexFunc(expected, func(b *shelfBlock) bool { return b.entry.Block == w.Ref })
		if i >= 0 && expected[i].copy != nil {
			w.copy = expected[i].copy
			shelved = append(shelved, w)
		} else {
			fetched = append(fetched, w)
		}
	}
	if len(fetched) == 0 {
		return shelved, nil
	}

	for _, b := range expected {
		if b.copy != nil {
			continue
		}
		// A copy of what the cache gets would only take the room for loading ahead, unless somebody comes much later.
		inCache := s.replay.has(blockKey(b.entry.Block)) && s.lanes[b.entry.Lane].isInStep()
		if inCache || !s.replay.shelve(b.bytes()) {
			continue
		}
		b.copy = &storedCopy{done: make(chan struct{})}
		ref := b.entry.Block
		if i := slices.IndexFunc(fetched, func(w wantedBlock) bool { return w.Ref == ref }); i >= 0 {
			fetched[i].copy = b.copy
		} else {
			fetched = append(fetched, wantedBlock{Ref: ref, copy: b.copy})
		}
	}
	return shelved, fetched
}

// tidy forgets the consumers that have stopped fetching.
func (s *shelf) tidy(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, c := range s.consumers {
		if now.Sub(c.seen) > pinLife {
			s.forget(id)
		}
	}
	for id, l := range s.lanes {
		s.removeLaggards(id, l, func(b laggard) bool { return now.Sub(b.seen) > pinLife })
	}
}
