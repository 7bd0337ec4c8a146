package sequence

// When a broker becomes a band's sequencer. These are only the decisions: opener.go makes the calls.

import (
	"errors"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
)

const (
	// Brokers that cannot reach each other take a band in turns. Nobody ends a term before minTruce, which is
	// long enough to load the band, store claims and commit them. One that keeps losing the band waits longer.
	minTruce    = 600 * time.Millisecond
	maxTruce    = 2 * time.Second
	truceMemory = 10 * time.Second
	// turnProbes is a turn's length in probes of the catalog, once those are slow. It has to last for several calls in a row.
	turnProbes = 8
	// minNotice is enough for a writer to reach a holder that is well.
	minNotice = 200 * time.Millisecond
	// noticesPerWait makes a notice a part of the wait that has led to it.
	noticesPerWait = 3
	// maxNotice is for a catalog that stays slow, as under overload. Clients wait for longer.
	maxNotice = 20 * time.Second
	// noticeProbes bounds a notice in slow probes, so that a catalog which is only a little slow earns less than that.
	noticeProbes = 2 * turnProbes

	// slowProbe is how long a probe of the catalog may take before the catalog is suspected, and not the sequencer.
	slowProbe = 250 * time.Millisecond
	// After a slow probe, writers that only insist cause no other for restingProbes times as long, up to maxProbeRest.
	// A slow catalog makes all of them overdue, so their probes would keep it slow.
	restingProbes = 4
	maxProbeRest  = 4 * time.Second
	// joinLife is how long a Join is acted on. Its writer repeats it sooner, if it still has a reason.
	joinLife = time.Second
	// inspectEvery is how often a band with a damaged entry is read again.
	inspectEvery = time.Second

	// A band goes back to a broker that has failed it only after a wait, which doubles each time.
	minReturnWait = 10 * time.Second
	maxReturnWait = 2 * time.Minute
	contestMemory = 2 * maxReturnWait
)

// A takeover answers the Joins that find no tenure, and remembers what outlasts one.
// It takes messages and ticks, and returns what its band is to do. It never waits, and calls nothing.
//
//	idle ── tick ──► probing ── sighted ──► opening ── opened ──► idle, beside a tenure
//	  ▲                 │ sighted, failed      │ failed
//	  └─────────────────┴──────────────────────┘
//
// Invariant: a Join leaves joins only with a reply, unless its Link has closed or has brought another.
type takeover struct {
	self  int32
	phase phase
	joins []waitingJoin // one for each session at most

	knownHead        lane.Position // as of the last probe
	datedTerm        lane.Position // the last whose age was looked at
	termBegan        time.Time
	notice           notice
	lastInsisted     time.Time
	waited           time.Duration // by the writer that insists
	waitBegan        time.Time
	truce            penalty
	lastSlowProbe    time.Time
	restsUntil       time.Time // see restingProbes
	lastPauseRequest time.Time
	damaged          time.Time // when the band was last read, if that found damage
	replaced         int32     // the broker that the band was last taken from, while returnWait lasts
	returnWait       penalty
	lastContested    time.Time
}

// A phase says which call is under way.
type phase int

const (
	idle phase = iota
	probing
	opening
)

// An action is a call that a takeover asks for. Its outcome must be given to sighted, opened or failed.
type action int

const (
	doNothing action = iota
	doProbe
	doInspect // probe, but first see that all of the band can be read
	doOpen
	doPauseAndOpen
)

// A notice is a holder's last chance to serve a writer that insists. That writer may never have been sent to it.
type notice struct {
	holder  int32
	given   time.Time // zero if there is none
	length  time.Duration
	races   int           // how many openers have been tried against it since
	slowest time.Duration // of the probes since
}

// allowFor takes the time of a probe. One that has waited out an outage adds little, but each slow one adds as much again.
func (n *notice) allowFor(probe time.Duration) {
	n.slowest = max(n.slowest, probe)
	if probe < slowProbe {
		n.length = max(n.length, turnProbes*probe)
	} else {
		n.prolong(turnProbes * slowProbe)
	}
}

// prolong never shortens the notice, which a long wait may have made longer than its probes would.
func (n *notice) prolong(by time.Duration) {
	n.length = max(n.length, min(n.length+by, noticeProbes*n.slowest, maxNotice))
}

type waitingJoin struct {
	*Join
	from    *session
	at      time.Time
	insists bool
}

// A sighting is what a probe of the catalog has found.
type sighting struct {
	era    cluster.Era
	newest *lane.BandEntry // nil if the band has no entry
	age    time.Duration   // of its term, by the time of day, unless that is the datedTerm
	took   time.Duration
	commit time.Duration // how long this broker's own have lately taken
}

// holderAfter returns the broker whose term is open after an entry, which may be nil.
func holderAfter(e *lane.BandEntry) int32 {
	if e == nil {
		return Nobody
	}
	return e.Broker
}

// join takes a Join or an Insist. The next tick acts on it.
func (k *takeover) join(from *session, join *Join, insists bool) {
	if insists {
		// Between a producer's tries the holder has nothing to serve, so its notice stands still.
		if pause := time.Since(k.lastInsisted); pause > joinLife && !k.notice.given.IsZero() {
			k.notice.given = k.notice.given.Add(min(pause, time.Since(k.notice.given)))
		}
		k.lastInsisted = time.Now()
	}
	k.leave(from)
	k.joins = append(k.joins, waitingJoin{join, from, time.Now(), insists})
}

// noteWait is for an Insist that is about to join.
func (k *takeover) noteWait(insist *Insist) {
	if !insist.Began.Equal(k.waitBegan) {
		k.notice = notice{} // it was for a wait that has ended
	}
	k.waited = insist.Waited
	k.waitBegan = insist.Began
}

// leave forgets a session's Join.
func (k *takeover) leave(from *session) {
	k.joins = slices.DeleteFunc(k.joins, func(j waitingJoin) bool { return j.from == from })
}

// tick begins to find out who the sequencer is, if any writer wants to know.
func (k *takeover) tick() action {
	if k.phase != idle {
		return doNothing
	}
	resting := time.Since(k.damaged) < inspectEvery
	k.putOff(func(j waitingJoin) bool { return resting || time.Since(j.at) > joinLife })
	onlyInsist := !slices.ContainsFunc(k.joins, func(j waitingJoin) bool { return !j.insists || j.Replace != Nobody })
	if len(k.joins) == 0 || onlyInsist && time.Now().Before(k.restsUntil) {
		return doNothing
	}
	k.phase = probing
	if !k.damaged.IsZero() {
		return doInspect // or each try would add an opener, and nobody would trim them
	}
	return doProbe
}

// sighted answers the waiting Joins, or has a term opened for them.
func (k *takeover) sighted(seen sighting, hinted int32) action {
	k.phase = idle
	if seen.newest != nil {
		k.knownHead = seen.newest.Position
	}
	holder := holderAfter(seen.newest)
	complains := func(j waitingJoin) bool { return j.Replace != Nobody || j.insists }
	switch {
	case len(k.joins) == 0:
	case holder == k.self && hinted != k.self && !slices.ContainsFunc(k.joins, complains):
		// This broker has restarted or resigned, and would only have to hand the band over.
		k.redirect(hinted, func(*Join) int32 { return k.self })
	case holder == k.self || holder == Nobody:
		k.phase = opening
		return doOpen
	case k.accuses(holder) && k.hasHadItsTurn(seen) && !k.truce.lasts() && !k.blamesCatalog(seen):
		k.phase = opening
		return k.race()
	default:
		if seen.took >= slowProbe {
			rest := min(restingProbes*seen.took, maxProbeRest)
			k.restsUntil = time.Now().Add(rest)
			// No slow probe prolongs the notice meanwhile. It must not run out, and leave one lucky probe to decide.
			k.notice.prolong(rest)
		}
		k.putOff(naming(holder))
		// A complaint goes along, or a holder that has resigned would send the writer back to whoever failed it.
		k.redirect(holder, func(j *Join) int32 { return j.Replace })
	}
	return doNothing
}

// failed takes the error of a probe or an opener. After a lost race the Joins stay, so the next tick probes again.
func (k *takeover) failed(err error) {
	k.phase = idle
	if errors.Is(err, errLostRace) {
		return
	}
	if errors.Is(err, errDamagedBand) {
		k.damaged = time.Now()
	}
	k.putOff(func(waitingJoin) bool { return true })
}

// opened is for a tenure that begins. It returns the Joins to welcome.
func (k *takeover) opened(hinted int32) []waitingJoin {
	if hinted != k.self && k.accuses(hinted) {
		k.replaced = hinted
		k.returnWait.impose(minReturnWait, maxReturnWait, contestMemory)
		k.lastContested = time.Now()
	}
	welcome := k.joins
	k.joins = nil
	k.phase = idle
	k.notice = notice{}
	k.damaged = time.Time{}
	return welcome
}

// keepsFrom reports whether it is too soon to hand the band to a broker.
func (k *takeover) keepsFrom(broker int32) bool { return broker == k.replaced && k.returnWait.lasts() }

// isForgettable reports whether a new takeover would do as well.
func (k *takeover) isForgettable() bool {
	return k.phase == idle && min(time.Since(k.lastContested), time.Since(k.damaged)) >= contestMemory
}

func naming(broker int32) func(waitingJoin) bool {
	return func(j waitingJoin) bool { return j.Replace == broker }
}

func (k *takeover) insists() bool {
	return slices.ContainsFunc(k.joins, func(j waitingJoin) bool { return j.insists })
}

// accuses reports whether a waiting Join would have a broker replaced.
func (k *takeover) accuses(broker int32) bool {
	return k.insists() || slices.ContainsFunc(k.joins, naming(broker))
}

// callTruce is for a broker that has lost the band, or has a reason to leave it alone.
func (k *takeover) callTruce() {
	k.lastContested = time.Now()
	k.truce.impose(minTruce, maxTruce, truceMemory)
}

// hasHadItsTurn reports whether the holder has had the time to serve its writers.
// Unless a writer names it, it also gets a notice.
func (k *takeover) hasHadItsTurn(seen sighting) bool {
	holder := seen.newest.Broker
	k.lastContested = time.Now()
	if seen.newest.Term != k.datedTerm {
		k.datedTerm = seen.newest.Term
		k.termBegan = time.Now().Add(-max(seen.age, 0)) // so a wrong clock cannot prolong a turn
	}
	if k.notice.given.IsZero() || k.notice.holder != holder {
		// A long wait is a sign of load too, since even an overloaded catalog answers a probe or two at once.
		length := min(max(k.waited/noticesPerWait, minNotice), maxTruce)
		k.notice = notice{holder: holder, given: time.Now(), length: length}
	}
	k.notice.allowFor(seen.took)

	// One lucky probe does not cut a turn short, and one that has waited out an outage prolongs it little.
	turn := max(minTruce, turnProbes*seen.took, min(turnProbes*max(k.notice.slowest, 2*seen.commit), minTenure))
	if time.Since(k.truce.until) < truceMemory {
		turn = max(turn, k.truce.length)
	}
	warned := slices.ContainsFunc(k.joins, naming(holder)) || time.Since(k.notice.given) >= k.notice.length
	return warned && time.Since(k.termBegan) >= turn
}

// race says how to go for the holder's next position.
func (k *takeover) race() action {
	if !k.insists() {
		return doOpen
	}
	k.notice.races++
	if k.notice.races <= pauseAfterRaces || time.Since(k.lastPauseRequest) < pauseSpacing*k.pauseLength() {
		return doOpen
	}
	k.lastPauseRequest = time.Now()
	return doPauseAndOpen
}

// pauseLength is enough for the holder to hear a pause request, and for a probe and an opener after that.
func (k *takeover) pauseLength() time.Duration {
	return min(max(turnProbes*k.notice.slowest, minPause), maxPause)
}

// blamesCatalog gives the sequencer time to get going again, if the catalog has just been away.
// It does so only once in a while, since a catalog may be slow for good.
func (k *takeover) blamesCatalog(seen sighting) bool {
	if seen.took < slowProbe || time.Since(k.lastSlowProbe) < truceMemory+seen.took {
		return false
	}
	k.lastSlowProbe = time.Now()
	k.callTruce()
	return true
}

// putOff tells some of the waiting writers to ask again.
func (k *takeover) putOff(which func(waitingJoin) bool) {
	k.joins = slices.DeleteFunc(k.joins, func(j waitingJoin) bool {
		chosen := which(j)
		if chosen {
			j.from.reply(&Deferred{Band: j.Band})
		}
		return chosen
	})
}

func (k *takeover) redirect(to int32, replace func(*Join) int32) {
	for _, j := range k.joins {
		j.from.reply(&Redirect{Band: j.Band, To: to, Replace: replace(j.Join)})
	}
	k.joins = nil
}
