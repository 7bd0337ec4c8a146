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
	maxTruce    = 3 * time.Second
	truceMemory = 10 * time.Second

	// turnLooks is a turn's length in looks at the catalog, once those are slow. It has to last for several calls in a row.
	turnLooks = 8
	// takeoverTimeout is long, since a slow catalog would never get through work that keeps beginning anew.
	// Writers do not wait for it: they are told that this broker has Stalled.
	takeoverTimeout = 30 * time.Second
	// stillFor is how long a band must be seen to stand still before a sequencer that has Stalled is replaced.
	stillFor = 100 * time.Millisecond
	// slowLook is how long a look at the catalog may take before the catalog is suspected, and not the sequencer.
	slowLook = 250 * time.Millisecond
	// joinLife is how long a Join is acted on. Its writer repeats it sooner, if it still has a reason.
	joinLife = time.Second

	// handoverAfter is how long routing must have hinted at another broker, since brokers learn of it at different times.
	handoverAfter = time.Second
	// minTenure keeps a band from being handed on while routing flaps, or brokers take it in turns.
	minTenure = 4 * time.Second
	// maxHandoverWait bounds the wait for open claims. Their writers offer them again.
	maxHandoverWait = 400 * time.Millisecond
	// A band goes back to a broker that has failed it only after a wait, which doubles each time.
	minReturnWait = 10 * time.Second
	maxReturnWait = 2 * time.Minute
	contestMemory = 2 * maxReturnWait

	// lastTerm is that of a band whose topics are all deleted. It has no entries, and nobody can end it.
	lastTerm = lane.Position(math.MaxInt64)
)

// A lostRaceError names the broker whose entry took an opener's position, or Nobody.
type lostRaceError struct{ to int32 }

func (lostRaceError) Error() string { return "another entry took the position" }

// A takeover is the part of a band that outlasts a tenure.
type takeover struct {
	joins   []waitingJoin // one for each session at most
	seeking bool          // a look at the catalog, or an opener, is under way

	youngTerm     lane.Position // the last whose age was looked at
	youngSince    time.Time
	truce         penalty
	hadCompany    bool // see tenure.yield
	lastSlowLook  time.Time
	replaced      int32 // the broker that the band was last taken from, while returnWait lasts
	returnWait    penalty
	lastContested time.Time

	knocker
}

type waitingJoin struct {
	*Join
	from *session
	at   time.Time
	// unanswered is since when its writer has had no reply, to this Join and to those that it repeats.
	unanswered time.Time
}

// A sighting is what a look at the catalog has found.
type sighting struct {
	era      cluster.Era
	newest   *lane.BandEntry // nil if the band has no entry
	openedMs int64           // when its term began; zero if that is long ago, or known already
	took     time.Duration
	moving   bool // it was watched for stillFor, and got another entry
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
	i := slices.IndexFunc(b.joins, func(j waitingJoin) bool { return j.from == from })
	if i < 0 {
		b.joins = append(b.joins, waitingJoin{Join: join, from: from, at: time.Now(), unanswered: time.Now()})
		return
	}
	b.joins[i].Join = join
	b.joins[i].at = time.Now()
}

// reportStalledJoins lets writers try elsewhere. This broker answers their pings, so nothing else would.
func (b *band) reportStalledJoins() {
	for i := range b.joins {
		j := &b.joins[i]
		if time.Since(j.unanswered) >= 2*b.s.committer.patience() {
			j.unanswered = time.Now()
			b.reportStall(j.from)
		}
	}
}

func (b *band) reportStall(to *session) {
	to.reply(&Stalled{Band: b.id})
	b.s.metrics.stalls.Inc()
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
	onlyStalled := b.onlyStalled()
	dated := b.youngTerm
	b.s.tasks.Go(func() {
		seen, err := b.look(ctx, dated)
		if err == nil && onlyStalled {
			seen, err = b.lookAgain(ctx, seen, dated)
		}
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

func (b *band) onlyStalled() bool {
	return !slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return !j.Stalled })
}

// look takes the term whose age is known already.
func (b *band) look(ctx context.Context, dated lane.Position) (seen sighting, err error) {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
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
	// Writers wait for each call, so the opener is read only if it is news.
	if seen.newest.Term == dated {
		return seen, nil
	}
	if seen.newest.Term == seen.newest.Position {
		seen.openedMs = seen.newest.TimeMs
		return seen, nil
	}
	item, err := catalog.Get(ctx, b.s.cfg.Catalog, b.id.Key(seen.newest.Term))
	if opener, absent := lane.DecodeBandItem(item); absent == nil {
		seen.openedMs = opener.TimeMs
	}
	return seen, err
}

// lookAgain finds out whether a stall is over. One of the whole catalog stalls all sequencers, and must replace none.
func (b *band) lookAgain(ctx context.Context, first sighting, dated lane.Position) (sighting, error) {
	if err := backoff.Sleep(ctx, stillFor); err != nil {
		return sighting{}, err
	}
	seen, err := b.look(ctx, dated)
	seen.took = max(seen.took, first.took)
	seen.moving = seen.newest != nil && (first.newest == nil || seen.newest.Position > first.newest.Position)
	return seen, err
}

// decide answers the waiting Joins, or begins to open a term for them.
func (b *band) decide(ctx context.Context, seen sighting) {
	self, holder := b.s.cfg.Broker, holderAfter(seen.newest)
	complains := slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return j.Replace != Nobody })
	switch {
	case len(b.joins) == 0:
	case holder == self && !complains && b.hinted() != self:
		// This broker has restarted or resigned, and would only have to hand the band over.
		b.redirectJoins(b.hinted(), func(*Join) int32 { return self })
	case holder == self || holder == Nobody:
		b.open(ctx, seen)
	case !b.replaces(holder):
		// The complaint goes along, or a holder that has resigned would send the writer back to whoever failed it.
		b.redirectJoins(holder, func(j *Join) int32 { return j.Replace })
	case seen.moving && b.onlyStalled() || b.awaitsTurn(seen) || b.blamesCatalog(seen):
		b.joins = nil
	default:
		b.open(ctx, seen)
	}
}

// replaces reports whether a waiting Join asks to replace a broker.
func (b *band) replaces(broker int32) bool {
	return slices.ContainsFunc(b.joins, func(j waitingJoin) bool { return j.Replace == broker })
}

func (b *band) callTruce() {
	b.lastContested = time.Now()
	b.truce.impose(minTruce, maxTruce, truceMemory)
}

// awaitsTurn reports whether it is too soon to take the band from its holder.
func (b *band) awaitsTurn(seen sighting) bool {
	if b.hadCompany {
		return b.isYoung(seen) && seen.newest.Kind != lane.KindClaim
	}
	return b.isYoung(seen) || b.truce.lasts()
}

// isYoung reports whether the newest term has yet to have its turn. A wrong clock cannot prolong that.
func (b *band) isYoung(seen sighting) bool {
	if seen.newest.Term != b.youngTerm {
		age := max(b.s.cfg.Now().Sub(time.UnixMilli(seen.openedMs)), 0)
		b.youngTerm = seen.newest.Term
		b.youngSince = time.Now().Add(-age)
		b.lastContested = time.Now()
	}
	turn := minTruce
	if time.Since(b.truce.until) < truceMemory {
		turn = b.truce.length
	}
	if seen.newest.Kind != lane.KindClaim && b.s.hasJustHeardAKnock() {
		turn = max(turn, knockAfter) // whoever had to knock may be slow, and would wait long for another turn
	}
	return time.Since(b.youngSince) < max(turn, turnLooks*seen.took)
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

func (b *band) redirectJoins(to int32, replace func(*Join) int32) {
	for _, j := range b.joins {
		j.from.reply(&Redirect{Band: b.id, To: to, Replace: replace(j.Join)})
	}
	b.joins = nil
}

// failJoins leaves it to the writers to ask again, unless the band is dead.
func (b *band) failJoins(err error) {
	if errors.Is(err, topic.ErrNotFound) {
		b.beginTenure(newLastTenure(b))
		return
	}
	if !errors.Is(err, context.Canceled) && !errors.Is(err, cluster.ErrEraOver) {
		b.s.warn("cannot become a band's sequencer; will retry", "band", b.id, "error", err)
		for _, j := range b.joins {
			b.reportStall(j.from)
		}
	}
	b.joins = nil
}

func (b *band) open(ctx context.Context, seen sighting) {
	b.seeking = true
	b.s.tasks.Go(func() {
		opened, err := b.commitOpener(ctx, seen)
		b.post(func() {
			b.seeking = false
			race, lost := errors.AsType[lostRaceError](err)
			switch {
			case lost:
				b.loseRace(ctx, race.to)
			case err != nil:
				b.failJoins(err)
			default:
				b.s.metrics.terms.WithLabelValues(reasonTakeover).Inc()
				b.beginTenure(newTenure(ctx, b, seen.era, opened))
			}
		})
	})
}

func (b *band) loseRace(ctx context.Context, winner int32) {
	b.s.metrics.conflicts.Inc()
	switch {
	case winner == Nobody || winner == b.s.cfg.Broker:
		// The Joins are still there, so the band looks again.
	case b.replaces(winner):
		b.noteLostRace(ctx, winner)
	default:
		b.redirectJoins(winner, func(j *Join) int32 { return j.Replace })
	}
}

// commitOpener begins a term, and returns the band as the catalog then has it.
// An opener whose outcome is unknown is given up: the next one takes the next position.
func (b *band) commitOpener(ctx context.Context, seen sighting) (*lane.BandLog, error) {
	ctx, cancel := context.WithTimeout(ctx, takeoverTimeout)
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
		var winner *lane.BandEntry
		if n := len(result.found); n > 0 {
			winner, _ = lane.DecodeBandEntry(result.found[n-1].Value) // the next look reports damage
		}
		return nil, lostRaceError{holderAfter(winner)}
	}

	// Reading only now keeps the race for the position short.
	stored, err := b.s.log.ReadBand(ctx, b.id)
	if err != nil {
		return nil, err
	}
	if len(stored.Entries) == 0 || stored.Newest().Position != opener.Position {
		return nil, lostRaceError{Nobody}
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
	b.hadCompany = false
	b.stopKnocking()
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
	// If several writers have only just joined this tenure, the winner is probably cut off from them all.
	// It then gets one commit, and not a whole turn.
	t.b.hadCompany = len(t.members) > 1 && time.Since(t.began) < truceMemory
	t.b.callTruce()
	if t.b.hadCompany && t.s.isSilent(winner) {
		t.b.endTenure(t.s.cfg.Broker, winner) // this broker's own writer may have no reason to ask for it
		return
	}
	t.b.endTenure(winner, Nobody)
}

// A handover gives a band to the broker that routing hints at. The sequencer stops claiming, commits
// what is open, and sends the writers on. It is never the other broker that begins, so there is no fight.
type handover struct {
	hintedSince time.Time // zero while routing hints at this broker
	resigning   time.Time // since when no claim has been issued
}

func (s *Sequencer) isSilent(broker int32) bool {
	return s.cfg.IsSilent != nil && s.cfg.IsSilent(broker)
}

func (t *tenure) considerHandover() {
	self, hinted := t.s.cfg.Broker, t.b.hinted()
	if hinted == self || hinted == t.b.replaced && t.b.returnWait.lasts() || t.s.isSilent(hinted) {
		t.handover = handover{}
		return
	}
	if t.hintedSince.IsZero() {
		t.hintedSince = time.Now()
	}
	tooSoon := time.Since(t.hintedSince) < handoverAfter || time.Since(t.began) < minTenure
	// Writers who have just waited for a cut must not wait for a handover too.
	justCut := t.resigning.IsZero() && len(t.slowCuts) > 0 && time.Since(t.slowCuts[len(t.slowCuts)-1]) < minTruce
	if (tooSoon || justCut) && !t.s.draining.Load() {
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
