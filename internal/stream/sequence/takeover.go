package sequence

// How a broker becomes a band's sequencer, and stops being it.

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// Brokers that cannot reach each other take a band in turns. Nobody ends a term before minTruce, which is
	// long enough to load the band, store claims and commit them. One that keeps losing the band waits longer.
	minTruce    = 600 * time.Millisecond
	maxTruce    = 2 * time.Second
	truceMemory = 10 * time.Second

	// slowLook is how long a look at the catalog may take before the catalog is suspected, and not the sequencer.
	slowLook = 250 * time.Millisecond
	// joinLife is how long a Join is acted on. Its writer repeats it sooner, if it still has a reason.
	joinLife = time.Second

	// handoverAfter is how long routing must have hinted at another broker, since brokers learn of it at different times.
	handoverAfter = time.Second
	// minTenure keeps a band from being handed on while routing flaps, or brokers take it in turns.
	minTenure = 2 * maxTruce
	// maxHandoverWait bounds the wait for open claims. Their writers offer them again.
	maxHandoverWait = 400 * time.Millisecond
	// A band goes back to a broker that has failed it only after a wait, which doubles each time.
	minReturnWait = 10 * time.Second
	maxReturnWait = 2 * time.Minute
	contestMemory = 2 * maxReturnWait

	// lastTerm is that of a band whose topics are all deleted. It has no entries, and nobody can end it.
	lastTerm = lane.Position(math.MaxInt64)
)

var errLostRace = errors.New("another entry took the position")

// A takeover is the part of a band that outlasts a tenure.
type takeover struct {
	joins   []waitingJoin // one for each session at most
	seeking bool          // a look at the catalog, or an opener, is under way

	youngTerm     lane.Position // the last whose age was looked at
	youngUntil    time.Time
	truce         penalty
	lastSlowLook  time.Time
	replaced      int32 // the broker that the band was last taken from, while returnWait lasts
	returnWait    penalty
	lastContested time.Time
}

type waitingJoin struct {
	*Join
	from *session
	at   time.Time
}

// A sighting is what a look at the catalog has found.
type sighting struct {
	era      cluster.Era
	newest   *lane.BandEntry // nil if the band has no entry
	openedMs int64           // when its term began; zero if that is long ago
	took     time.Duration
}

// holderAfter returns the broker whose term is open after an entry, which may be nil.
func holderAfter(e *lane.BandEntry) int32 {
	if e == nil {
		return Nobody
	}
	return e.Broker
}

func (b *band) join(from *session, join *Join) {
	if b.tenure != nil {
		b.tenure.welcome(from, join.Writer)
		return
	}
	b.joins = slices.DeleteFunc(b.joins, func(j waitingJoin) bool { return j.from == from })
	b.joins = append(b.joins, waitingJoin{join, from, time.Now()})
}

// seekTenure finds out who the sequencer is, if any writer wants to know.
func (b *band) seekTenure(ctx context.Context) {
	if b.seeking {
		return
	}
	b.joins = slices.DeleteFunc(b.joins, func(j waitingJoin) bool { return time.Since(j.at) > joinLife })
	if len(b.joins) == 0 {
		return
	}
	b.seeking = true
	b.s.tasks.Go(func() {
		seen, err := b.look(ctx)
		b.post(func() {
			b.seeking = false
			if err != nil {
				b.failJoins(err)
				return
			}
			b.decide(ctx, seen)
		})
	})
}

func (b *band) look(ctx context.Context) (seen sighting, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	began := time.Now()
	seen.era, err = b.s.cfg.Cluster.Era(ctx)
	if err != nil {
		return sighting{}, err
	}
	view, err := b.s.cfg.Catalog.Read(ctx, catalog.Latest, b.id.NewestEntry())
	if err != nil {
		return sighting{}, err
	}
	seen.took = time.Since(began)
	if view.First(0).Revision == 0 {
		return seen, nil
	}
	seen.newest, err = lane.DecodeBandItem(view.First(0))
	if err != nil {
		return sighting{}, err
	}
	item, err := catalog.Get(ctx, b.s.cfg.Catalog, b.id.Key(seen.newest.Term))
	if opener, absent := lane.DecodeBandItem(item); absent == nil {
		seen.openedMs = opener.TimeMs
	}
	return seen, err
}

// decide answers the waiting Joins, or begins to open a term for them.
func (b *band) decide(ctx context.Context, seen sighting) {
	self, holder := b.s.cfg.Broker, holderAfter(seen.newest)
	replaces := func(broker int32) bool {
		return slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return j.Replace == broker })
	}
	complains := slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return j.Replace != Nobody })
	switch {
	case len(b.joins) == 0:
	case holder == self && !complains && b.hinted() != self:
		// This broker has restarted or resigned, and would only have to hand the band over.
		b.redirectJoins(b.hinted(), self)
	case holder == self || holder == Nobody:
		b.open(ctx, seen)
	case !replaces(holder):
		b.redirectJoins(holder, Nobody)
	case b.isYoung(seen) || b.truce.lasts() || b.blamesCatalog(seen):
		b.joins = nil
	default:
		b.open(ctx, seen)
	}
}

func (b *band) callTruce() {
	b.lastContested = time.Now()
	b.truce.impose(minTruce, maxTruce, truceMemory)
}

// isYoung reports whether the newest term has yet to have its turn. A wrong clock cannot prolong that.
func (b *band) isYoung(seen sighting) bool {
	if seen.newest.Term != b.youngTerm {
		age := max(b.s.cfg.Now().Sub(time.UnixMilli(seen.openedMs)), 0)
		turn := minTruce
		if time.Since(b.truce.until) < truceMemory {
			turn = b.truce.length
		}
		b.youngTerm = seen.newest.Term
		b.youngUntil = time.Now().Add(turn - age)
		b.lastContested = time.Now()
	}
	return time.Now().Before(b.youngUntil)
}

// blamesCatalog gives the sequencer time to get going again, if the catalog has just been away.
// It does so only once in a while, since a catalog may be slow for good.
func (b *band) blamesCatalog(seen sighting) bool {
	if seen.took < slowLook || time.Since(b.lastSlowLook) < truceMemory+seen.took {
		return false
	}
	b.lastSlowLook = time.Now()
	b.callTruce()
	return true
}

func (b *band) redirectJoins(to, replace int32) {
	for _, j := range b.joins {
		j.from.reply(&Redirect{Band: b.id, To: to, Replace: replace})
	}
	b.joins = nil
}

// failJoins leaves it to the writers to ask again, unless the band is dead.
func (b *band) failJoins(err error) {
	if errors.Is(err, topic.ErrNotFound) {
		b.beginTenure(newLastTenure(b))
		return
	}
	b.joins = nil
	if !errors.Is(err, context.Canceled) && !errors.Is(err, cluster.ErrEraOver) {
		b.s.warn("cannot become a band's sequencer; will retry", "band", b.id, "error", err)
	}
}

func (b *band) open(ctx context.Context, seen sighting) {
	b.seeking = true
	b.s.tasks.Go(func() {
		opened, err := b.commitOpener(ctx, seen)
		b.post(func() {
			b.seeking = false
			switch {
			case errors.Is(err, errLostRace):
				b.s.metrics.conflicts.Inc() // the Joins are still there, so the band looks again
			case err != nil:
				b.failJoins(err)
			default:
				b.s.metrics.terms.WithLabelValues(reasonTakeover).Inc()
				b.beginTenure(newTenure(ctx, b, seen.era, opened))
			}
		})
	})
}

// commitOpener begins a term, and returns the band as the catalog then has it.
// An opener whose outcome is unknown is given up: the next one takes the next position.
func (b *band) commitOpener(ctx context.Context, seen sighting) (*lane.BandLog, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	now := b.s.cfg.Now()
	if now.IsZero() {
		return nil, errors.New("the clocks do not agree on the time of day")
	}
	opener := b.id.Opener(seen.newest, b.s.cfg.Broker, now.UnixMilli())
	first := step{band: b.id, era: seen.era, head: opener.Position - 1, entries: [][]byte{opener.Encode()}, oldest: cluster.NoObjects}
	result := b.s.committer.commitOne(ctx, first)
	for retry := (backoff.Backoff{Min: minRetry, Max: maxRetry}); errors.Is(result.err, catalog.ErrConflict) && retry.Wait(ctx) == nil; {
		result = b.s.committer.commitOne(ctx, first)
	}
	if result.err != nil {
		return nil, result.err
	}
	if !result.applied {
		return nil, errLostRace
	}

	// Reading only now keeps the race for the position short.
	stored, err := b.s.log.ReadBand(ctx, b.id)
	if err != nil {
		return nil, err
	}
	if len(stored.Entries) == 0 || stored.Newest().Position != opener.Position {
		return nil, errLostRace
	}
	return stored, b.awaitRepairs(ctx, stored)
}

// awaitRepairs waits until the transcript has every entry that no claim can prove. A restore would stop before it.
func (b *band) awaitRepairs(ctx context.Context, stored *lane.BandLog) error {
	if b.s.cfg.Transcript == nil {
		return nil
	}
	for _, e := range slices.Backward(stored.Entries) {
		if e.Broker == Nobody {
			return b.s.cfg.Transcript.AwaitRevision(ctx, e.Revision)
		}
	}
	return nil
}

func (b *band) beginTenure(t *tenure) {
	b.tenure = t
	b.s.tenures.Add(1)
	hinted := b.hinted()
	if hinted != b.s.cfg.Broker && slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return j.Replace == hinted }) {
		b.replaced = hinted
		b.returnWait.impose(minReturnWait, maxReturnWait, contestMemory)
		b.lastContested = time.Now()
	}
	for _, j := range b.joins {
		t.welcome(j.from, j.Writer)
	}
	b.joins = nil
}

// endTenure forgets all that the tenure had, if there is one, and sends its writers to a broker.
func (b *band) endTenure(to, replace int32) {
	t := b.tenure
	if t == nil {
		return
	}
	b.tenure = nil
	t.release()
	for _, m := range t.members {
		m.session.reply(&Redirect{Band: b.id, To: to, Replace: replace})
	}
	b.s.tenures.Add(-1)
}

// startOver is the one remedy for whatever makes a tenure's memory doubtful. Its writers join again.
func (t *tenure) startOver() { t.b.endTenure(t.s.cfg.Broker, Nobody) }

// yield ends a tenure that has found another's entry in its way. That may be unreadable, and nil.
func (t *tenure) yield(found *lane.BandEntry) {
	t.s.metrics.conflicts.Inc()
	winner := holderAfter(found)
	if winner == Nobody || winner == t.s.cfg.Broker {
		t.startOver()
		return
	}
	t.b.callTruce()
	t.b.endTenure(winner, Nobody)
}

// A handover gives a band to the broker that routing hints at. The sequencer stops claiming, commits
// what is open, and sends the writers on. It is never the other broker that begins, so there is no fight.
type handover struct {
	hintedSince time.Time // zero while routing hints at this broker
	resigning   time.Time // since when no claim has been issued
}

func (t *tenure) considerHandover() {
	self, hinted := t.s.cfg.Broker, t.b.hinted()
	if hinted == self || hinted == t.b.replaced && t.b.returnWait.lasts() {
		t.handover = handover{}
		return
	}
	if t.hintedSince.IsZero() {
		t.hintedSince = time.Now()
	}
	tooSoon := time.Since(t.hintedSince) < handoverAfter || time.Since(t.began) < minTenure
	if tooSoon && !t.s.draining.Load() {
		return
	}
	if t.resigning.IsZero() {
		t.resigning = time.Now()
	}
	if len(t.open) == 0 || time.Since(t.resigning) >= maxHandoverWait {
		t.s.metrics.handovers.Inc()
		t.b.endTenure(hinted, self)
	}
}
