package model

import (
	"cmp"
	"slices"
)

const (
	lanes         = 2
	copies        = 2
	endMarks      = 2
	maxSequencers = 3
	maxOpeners    = 4
	maxClaims     = 5
	maxEntries    = maxOpeners + maxClaims + 1
	maxOffsets    = 4
)

// A batch has one event.
type batch int8

const (
	noBatch batch = iota
	first         // of an idempotent producer, in lane 0
	second        // its next
	plain         // of a producer with no id, in lane 1, which sends it only once
	hole          // an offset that a repair has skipped, in lane 0
)

func (b batch) String() string { return [...]string{"nothing", "first", "second", "plain", "hole"}[b] }

// offers are what the writers upload: each is one segment, with a batch for each lane or none. Each has a writer
// of its own. The last is the producer's retry, so either it or the first adds nothing to lane 0.
var offers = [...][lanes]batch{{first, plain}, {second, noBatch}, {first, noBatch}}

type kind int8

const (
	absent kind = iota
	opener
	claimed
	repaired
)

// An entry is one position of the band.
type entry struct {
	kind                      kind
	position, term, base, era int8
	// of is the offer of a claim, and tells an opener from others for its position.
	of, copy int8
	starts   [lanes]int8
	adds     [lanes]batch
}

// A log has position p at index p-1.
type log struct {
	head    int8
	entries [maxEntries]entry
}

func (l *log) all() []entry { return l.entries[:l.head] }

func (l *log) append(e entry) {
	l.entries[l.head] = e
	l.head++
}

func (l *log) upTo(head int8) log {
	prefix := log{head: head}
	copy(prefix.entries[:], l.entries[:head])
	return prefix
}

// last returns the newest position of one of some kinds, or zero.
func (l *log) last(kinds ...kind) int8 {
	position := l.head
	for position > 0 && !slices.Contains(kinds, l.entries[position-1].kind) {
		position--
	}
	return position
}

// A band is what a sequencer needs to know of some entries.
type band struct {
	head    int8
	ends    [lanes]int8
	newest  batch // of the idempotent producer
	offered [len(offers)]bool
}

func (b *band) apply(e entry) {
	b.head++
	for lane, added := range e.adds {
		if added != noBatch {
			b.ends[lane]++
		}
	}
	if e.kind == claimed {
		b.offered[e.of] = true
		b.newest = max(b.newest, e.adds[0])
	}
}

func (l *log) band() (b band) {
	for _, e := range l.all() {
		b.apply(e)
	}
	return b
}

// sequence leaves out a duplicate, and a batch that is out of order.
func (b *band) sequence(offer int8) entry {
	e := entry{kind: claimed, position: b.head + 1, of: offer, starts: b.ends, adds: offers[offer]}
	if e.adds[0] != b.newest+1 {
		e.adds[0] = noBatch
	}
	return e
}

// An object is one name in the bucket.
type object struct {
	landed, swept bool
	counted       bool // its writer takes it for stored
}

func (o object) listed() bool { return o.landed && !o.swept }

// A segment holds the blocks of an offer.
type segment struct {
	copies [copies]object
	old    bool // it is below the horizon
}

// A claim travels in its offer's segment, or else in a late one of its own.
type claim struct {
	entry
	carried bool
	late    object
	lateOld bool
	sent    bool // its commit is under way, and names sentCopy
	// sentCopy is apart from the entry, since the stored claim names no copy.
	sentCopy int8
}

type sequencer struct {
	opener    entry // absent unless it has sent one
	known     int8  // the last position that it knows to be committed
	repair    int8  // the position of one before its opener
	tentative band
}

// A catalog is the keys of the real one that bear on the band.
type catalog struct {
	log
	era     int8
	rolling bool
	horizon bool
}

// A backup is an earlier state of the catalog. Its entries are those of the catalog up to head.
type backup struct {
	head, era        int8
	rolling, horizon bool
}

func (c *catalog) backup() backup { return backup{c.head, c.era, c.rolling, c.horizon} }

// A listing is the claims whose trailers were found, and the copies of each offer's segment.
type listing struct {
	claims [maxClaims]bool
	copies [len(offers)][copies]bool
}

// events has the batch at each offset of each lane.
type events [lanes][maxOffsets]batch

type state struct {
	catalog    catalog
	logObject  backup // the catalog log's newest
	sequencers [maxSequencers]sequencer
	segments   [len(offers)]segment

	openers              [maxOpeners]entry // those that are under way
	claims               [maxClaims]claim
	openersMade, claimed int8

	// Clients have been shown these, or told that plain was not written.
	shown   events
	refused bool

	restore restoreState
	eras    eraState
}

func (s *state) list() (l listing) {
	for offer, segment := range s.segments {
		for i, o := range segment.copies {
			l.copies[offer][i] = o.listed()
		}
	}
	for i, c := range s.claims[:s.claimed] {
		l.claims[i] = c.late.listed() || c.carried && slices.Contains(l.copies[c.of][:], true)
	}
	return l
}

// settle does what follows from any step, and merges states that differ in nothing that counts.
func (s *state) settle() {
	// Whatever a node may read counts as acknowledged, and as consumed.
	if !s.eras.unverified && !s.eras.sealed {
		for _, e := range s.catalog.all() {
			s.show(e)
		}
	}
	slices.SortFunc(s.sequencers[:], func(a, b sequencer) int {
		return cmp.Or(cmp.Compare(b.opener.kind, a.opener.kind), cmp.Compare(a.opener.of, b.opener.of))
	})
}

func (s *state) show(e entry) {
	for lane, added := range e.adds {
		if shown := &s.shown[lane][e.starts[lane]]; *shown == noBatch && added != hole {
			*shown = added
		}
	}
}
