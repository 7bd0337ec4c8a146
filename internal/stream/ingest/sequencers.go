package ingest

// Finding each band's sequencer, and having a silent one replaced. sequence/protocol.go has the rules.
//
// None of this bears on safety. An offer may be sent anywhere, any number of times.

import (
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

const (
	// silenceCheckEvery is how often the links of unsettled offers are looked at.
	silenceCheckEvery = 50 * time.Millisecond
	// joinEvery is how often a Join without an answer is repeated.
	joinEvery = 100 * time.Millisecond
	// maxHops is how many redirects and closed links are followed at once, in each joinEvery.
	maxHops = 4
	// welcomeLife is how old a band's head may be when a quiet writer next offers.
	welcomeLife = time.Second
	// reopenEvery is how often a band without offers is joined after a handover, until it has a sequencer or is idle.
	reopenEvery = 2 * time.Second
	// idleLife is how long an unused band or link is kept, at least.
	idleLife = time.Minute
)

// sequencers is a Writer's side of its talk with all of them. No method waits while it holds mu.
type sequencers struct {
	cfg     *Config
	name    string // of this process
	metrics *metrics
	busy    chan struct{} // a band may have begun to wait

	mu       sync.Mutex
	bands    map[lane.Band]*band
	links    map[int32]*link
	takes    map[uint64]chan<- sequence.Tip // that await their Taken, by id
	lastTake uint64
	posted   []*link // those with requests that unlock will send
}

// A band is what a Writer knows of one.
type band struct {
	id      lane.Band
	offers  []*offer  // that are unsettled, in the order of their flushes
	offered time.Time // when the last was made

	link  *link // of the Welcome in force, or nil
	term  lane.Position
	head  lane.Position
	heard time.Time // when head was last told

	// Without a link, Joins go to the broker next, or to the hinted one if that is Nobody.
	next, replace int32
	joined        time.Time
	hops          int // since joined
	// unopened says that it was handed over soon after an offer, and has had no Welcome since.
	unopened bool
	reopened time.Time // when a Join was last sent for that reason

	wait wait
}

func (b *band) noteHead(head lane.Position) {
	b.head = max(b.head, head)
	b.heard = time.Now()
}

// A link is the connection to one broker's sequencer, and its sequence.Receiver.
type link struct {
	sequence.Link
	s      *sequencers
	broker int32
	used   time.Time
	outbox []sequence.Request
}

func newSequencers(cfg *Config, m *metrics) *sequencers {
	return &sequencers{
		cfg: cfg, name: cfg.Cluster.NewName(), metrics: m, busy: make(chan struct{}, 1),
		bands: map[lane.Band]*band{}, links: map[int32]*link{}, takes: map[uint64]chan<- sequence.Tip{},
	}
}

// post has a request sent when mu is released, so that all of a segment's go in one call.
func (s *sequencers) post(to *link, r sequence.Request) {
	if len(to.outbox) == 0 {
		s.posted = append(s.posted, to)
	}
	to.outbox = append(to.outbox, r)
}

// unlock sends what was posted, and releases mu.
func (s *sequencers) unlock() {
	for _, l := range s.posted {
		l.Send(l.outbox...)
		l.outbox = nil
		l.used = time.Now()
	}
	s.posted = s.posted[:0]
	s.mu.Unlock()
}

func (s *sequencers) band(id lane.Band) *band {
	if s.bands[id] == nil {
		s.bands[id] = &band{id: id, next: sequence.Nobody, replace: sequence.Nobody, wait: wait{began: time.Now()}}
	}
	return s.bands[id]
}

func (s *sequencers) linkTo(broker int32) *link {
	if s.links[broker] == nil {
		l := &link{s: s, broker: broker}
		l.Link = s.cfg.Sequencers.Dial(broker, l)
		s.links[broker] = l
	}
	return s.links[broker]
}

// run looks after the links until ctx ends.
func (s *sequencers) run(ctx context.Context) {
	var follower sync.WaitGroup
	defer follower.Wait()
	follower.Go(func() { s.followRights(ctx) })
	for {
		wait, busy := idleLife, s.busy
		if s.seekAll() {
			wait = silenceCheckEvery
			busy = nil
		}
		select {
		case <-time.After(wait):
		case <-busy:
		case <-ctx.Done():
			return
		}
	}
}

// close ends all links, once every offer is settled.
func (s *sequencers) close() {
	s.mu.Lock()
	defer s.unlock()
	for _, l := range s.links {
		s.drop(l)
	}
}

// seekAll also forgets what is idle. It reports whether any band has an offer, or waits to be opened.
func (s *sequencers) seekAll() (waiting bool) {
	s.mu.Lock()
	defer s.unlock()
	s.countWaits()
	for id, b := range s.bands {
		switch {
		case len(b.offers) > 0:
			waiting = true
			s.seek(b)
		case b.unopened && b.link == nil && time.Since(b.offered) < idleLife:
			waiting = true
			s.reopen(b)
		case min(time.Since(b.heard), time.Since(b.joined)) > idleLife:
			delete(s.bands, id)
		}
	}
	for _, l := range s.links {
		if len(l.outbox) == 0 && time.Since(l.used) > idleLife {
			s.drop(l)
		}
	}
	return waiting
}

// reopen asks for a sequencer, for a band that has no offers. A broker opens a band only when a writer joins it. So if the
// last offers came just before a handover, nobody would make the band's closing checkpoint, and its entries and trailers would stay.
func (s *sequencers) reopen(b *band) {
	if time.Since(b.reopened) < reopenEvery {
		return
	}
	b.reopened = time.Now()
	if b.next == sequence.Nobody {
		b.next = s.cfg.Hint(b.id)
	}
	s.join(b, b.next, b.replace)
}

// seek asks for a sequencer, if b has none that answers. b has unsettled offers.
func (s *sequencers) seek(b *band) {
	if s.isServed(b) || time.Since(b.joined) < joinEvery {
		return
	}
	b.joined = time.Now()
	b.hops = 0
	if b.next == sequence.Nobody {
		b.next = s.cfg.Hint(b.id)
	}
	// A broker that answers no ping would not answer a Join either. So this broker's
	// own sequencer is asked to replace it.
	if asked := s.linkTo(b.next); asked.Silent() {
		s.join(b, s.cfg.Broker, asked.broker)
		return
	}
	s.join(b, b.next, b.replace)
	// The other broker may answer pings and still commit nothing, so the writer also insists at its own.
	if b.next != s.cfg.Broker && s.isOverdue(b) {
		s.join(b, s.cfg.Broker, sequence.Nobody)
	}
}

// isServed reports whether b has a sequencer, and no reason to look for another.
func (s *sequencers) isServed(b *band) bool {
	return b.link != nil && !b.link.Silent() && !s.isOverdue(b)
}

func (s *sequencers) join(b *band, broker, replace int32) {
	join := sequence.Join{Band: b.id, Writer: s.name, Replace: replace}
	if broker == s.cfg.Broker && s.isOverdue(b) {
		s.post(s.linkTo(broker), &sequence.Insist{Join: join, Waited: b.wait.length, Began: b.wait.began})
	} else {
		s.post(s.linkTo(broker), &join)
	}
}

// turnTo makes a broker the next to be asked, and asks it now if offers wait.
func (s *sequencers) turnTo(b *band, broker, replace int32) {
	b.next = broker
	b.replace = replace
	// Brokers that disagree for a moment may point at each other.
	if len(b.offers) > 0 && b.hops < maxHops {
		b.hops++
		s.join(b, broker, replace)
	}
}

// Receive implements sequence.Receiver.
func (l *link) Receive(reply sequence.Reply) {
	s := l.s
	if landed, is := reply.(*sequence.Landed); is {
		for _, b := range landed.Blocks {
			s.cfg.Tail.Landed(b.Lane, segment.Ref{Segment: landed.Object, Offset: b.Offset, Length: b.Length}, b.Bytes)
		}
		return
	}
	s.mu.Lock()
	defer s.unlock()
	// The link has been dropped, and its bands have turned elsewhere.
	if s.links[l.broker] != l {
		return
	}
	switch m := reply.(type) {
	case *sequence.Welcome:
		s.takeWelcome(l, m)
	case *sequence.Redirect:
		s.takeRedirect(l, m)
	case *sequence.Stalled:
		// A sequencer without the catalog does not learn that it has been replaced.
		if b := s.band(m.Band); len(b.offers) > 0 && l == b.link {
			b.wait.stalled = true
			s.seek(b)
		}
	case *sequence.Claim:
		s.takeClaim(m)
	case *sequence.Deferred:
		s.takeDeferral(m)
	case *sequence.Result:
		s.takeResult(m)
	case *sequence.Taken:
		s.noteTaken(m)
	}
}

func (s *sequencers) takeWelcome(from *link, w *sequence.Welcome) {
	b := s.band(w.Band)
	// Without a link even an old term will do. Its sequencer learns better at its first commit, and says so.
	if b.link != nil && w.Term <= b.term {
		if from == b.link || from.broker != s.cfg.Broker || s.isServed(b) {
			return
		}
		// This broker was asked to take over, and believes that it has the band still. Only an offer will teach it.
		// The other may keep the band, and must not wait for the Reports that it will miss.
		s.drop(b.link)
	}
	b.wait.noteWelcome(from.broker)
	b.link = from
	b.unopened = false
	b.reopened = time.Time{}
	b.term = w.Term
	b.noteHead(w.Head)
	b.next = from.broker
	b.replace = sequence.Nobody
	b.hops = 0
	// The new sequencer knows none of this writer's open offers. Sending all again is
	// safe, since it looks for each among the committed entries first.
	s.sendAll(b)
}

func (s *sequencers) takeRedirect(from *link, r *sequence.Redirect) {
	b := s.band(r.Band)
	if b.link == from {
		b.link = nil
	}
	// With a link, this answers a request to replace that one. It is news if a third broker has done so.
	if b.link == nil || r.To != b.link.broker {
		s.turnTo(b, r.To, r.Replace)
		handedOver := r.Replace == from.broker && r.To != from.broker
		if handedOver && time.Since(b.offered) < sequence.QuietAfter {
			b.unopened = true
			nudge(s.busy)
			if len(b.offers) == 0 {
				s.reopen(b)
			}
		}
		return
	}
	b.next = r.To
	b.replace = sequence.Nobody
}

// Closed implements sequence.Receiver.
func (l *link) Closed() {
	l.s.mu.Lock()
	defer l.s.unlock()
	if l.s.links[l.broker] == l {
		l.s.drop(l)
	}
}

// drop ends a link, and has this broker take over the bands that were waiting for it.
func (s *sequencers) drop(l *link) {
	delete(s.links, l.broker)
	l.Close()
	for _, b := range s.bands {
		if b.link != l && b.next != l.broker {
			continue
		}
		worked := b.link == l
		if worked {
			b.link = nil
		}
		switch {
		case len(b.offers) == 0:
			s.turnTo(b, sequence.Nobody, sequence.Nobody)
		case worked:
			// Maybe only the connection broke. A dead broker refuses the next one at once.
			s.turnTo(b, l.broker, sequence.Nobody)
		default:
			s.turnTo(b, s.cfg.Broker, l.broker)
		}
	}
}
