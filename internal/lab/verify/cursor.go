package verify

import (
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/prefetch"
)

// Cursor follows one reader through one partition. It is for one goroutine.
type Cursor struct {
	Partition *Partition
	// Reader names the reader in violations.
	Reader string
	// Next is the offset that the reader must get next.
	Next int64
}

// Read records that the reader got an event, and returns its producer, or nil
// if nobody sent it.
func (c *Cursor) Read(offset int64, e *larkfield.Event) *Producer {
	one := [...]sighting{c.sight(offset, e)}
	judge(one[:])
	return one[0].producer
}

// Reply is Cursor.Read for many events at once, which lets their cache misses
// overlap. The zero value is ready.
type Reply struct{ sightings []sighting }

// Add checks what can be told from the event alone, and returns what Read would.
// The history may not have the event until Judge.
func (r *Reply) Add(c *Cursor, offset int64, e *larkfield.Event) *Producer {
	s := c.sight(offset, e)
	if r.sightings = append(r.sightings, s); len(r.sightings) == judgedAtOnce {
		r.Judge()
	}
	return s.producer
}

// Judge compares the added events with the history, and empties the reply.
func (r *Reply) Judge() {
	judge(r.sightings)
	r.sightings = r.sightings[:0]
}

// sighting is one event as one reader got it.
type sighting struct {
	cursor   *Cursor
	producer *Producer // nil if nobody sent it
	offset   int64
	id       larkfield.ID

	previous      uint32 // the producer's latest event at an earlier offset
	first, agrees bool   // nobody has read the offset before; its mark is this event's
}

func (c *Cursor) sight(offset int64, e *larkfield.Event) sighting {
	p := c.Partition
	if offset != c.Next && !p.mayLack(c.Next, offset) {
		p.checker.Violate(Dense, "%v: %s got offset %d instead of %d", p, c.Reader, offset, c.Next)
	}
	c.Next = offset + 1

	e.Partition = p.Index
	id, intact := p.Topic.Feed.Seal.Open(e)
	s := sighting{cursor: c, offset: offset, id: id}
	if intact {
		s.producer = p.checker.producer(id.Producer)
	}
	if s.producer == nil {
		p.checker.Violate(SameBytes, "%v: %s got an event at offset %d that nobody sent: time %d, key %q, headers %q, value %q",
			p, c.Reader, offset, e.TimestampMs, e.Key, e.Headers, e.Value)
	}
	return s
}

// judgedAtOnce is about as many misses as a core can have under way.
const judgedAtOnce = 32

func judge(sightings []sighting) {
	for rest := sightings; len(rest) > 1; {
		rest = rest[rest[0].cursor.Partition.expect(rest):]
	}
	for rest := sightings; len(rest) > 0; {
		rest = rest[rest[0].cursor.Partition.enter(rest):]
	}
	for i := range sightings {
		if s := &sightings[i]; s.first && s.producer != nil {
			prefetch.ForWrite(s.producer.fateWord(s.id.N))
		}
	}
	for i := range sightings {
		if sightings[i].producer != nil {
			sightings[i].verdict()
		}
	}
}

// expect prefetches for enter, and returns what that will.
func (p *Partition) expect(sightings []sighting) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; n < len(sightings) && sightings[n].cursor.Partition == p; n++ {
		if s := &sightings[n]; s.offset >= p.readEnd {
			p.lastRead.prefetch(s.id.Producer)
		}
	}
	return n
}

// enter adds the leading sightings that are of p to its history, and returns how many they are.
func (p *Partition) enter(sightings []sighting) (n int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; n < len(sightings) && sightings[n].cursor.Partition == p; n++ {
		s := &sightings[n]
		s.first = s.offset == p.readEnd || s.offset > p.readEnd && p.mayLack(p.readEnd, s.offset)
		if s.first {
			p.readEnd = s.offset + 1
		}
		if s.producer == nil {
			continue
		}
		s.agrees = p.place(s.offset, s.id)
		// Order and uniqueness belong to the log, so only an offset's first reader
		// checks them. Later readers must agree with it.
		if s.first {
			s.previous = p.lastRead.raise(s.id)
		}
	}
	return n
}

func (s *sighting) verdict() {
	p := s.cursor.Partition
	if !s.agrees {
		p.checker.Violate(OneValue, "%v: %s got %v at offset %d, where another event was acknowledged or read", p, s.cursor.Reader, s.id, s.offset)
	}
	if !s.first {
		return
	}
	switch fate := s.producer.addFate(s.id.N, fateRead); {
	case fate&fateRead != 0 && p.MayForgetProducers():
	case fate&fateRead != 0:
		p.checker.Violate(Once, "%v: offset %d holds a second copy of %v", p, s.offset, s.id)
	case fate&fateRefused != 0:
		p.checker.Violate(Refusal, "%v: offset %d holds %v, which was refused", p, s.offset, s.id)
	case s.id.N < s.previous && !s.repeatsLostCopy():
		p.checker.Violate(Ordered, "%v: offset %d holds %v, after that producer's event %d", p, s.offset, s.id, s.previous)
	}
}

// repeatsLostCopy reports whether this is a second copy that the run has accepted,
// though nobody could read the first.
func (s *sighting) repeatsLostCopy() bool {
	p := s.cursor.Partition
	wasInHole := p.checker.config.WasInHole
	return p.MayForgetProducers() && wasInHole != nil && wasInHole(p.Topic.Name, p.Index, s.offset, s.id)
}
