package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// A Policy says what is too slow, and how patient to be. Its methods do no I/O and read no clock.
//
//	          slow for Confirm           Hold is over          well for Clear
//	Healthy ───────────────────► Avoided ───────────► Retesting ─────────────► Returning ──► Healthy
//	                                ▲ ▲      still slow   │                        │   (share doubles
//	                                │ └───────────────────┘                        │    each Step)
//	                                └────────────── slow again: a longer Hold ─────┘
type Policy struct {
	// Signals that nodes measure for themselves come first. See Compare.
	Signals []Signal

	// Confirm is how long a node must be slow before it is avoided.
	Confirm time.Duration
	// Hold is how long it is avoided the first time. Each relapse multiplies that
	// by four, up to MaxHold, which bounds the moves that a flapping node causes.
	Hold, MaxHold time.Duration
	// Clear is how long it must then be well. If nothing can be learnt about it, it
	// returns after four times that. If it is still slow, it waits twice as long for
	// the next retest, up to eight times Hold.
	Clear time.Duration
	// Step is how long it stays at each share on its way back.
	Step time.Duration
	// Forget is how long a node must be healthy, or away, for its past not to count.
	Forget time.Duration
}

// NewPolicy returns the usual timing for some signals.
func NewPolicy(signals ...Signal) Policy {
	return Policy{
		Signals: signals,
		Confirm: time.Second,
		Hold:    15 * time.Second,
		MaxHold: 30 * time.Minute,
		Clear:   4 * time.Second,
		Step:    10 * time.Second,
		Forget:  time.Hour,
	}
}

const (
	// FullShare is that of a healthy node, in percent.
	FullShare  = 100
	firstShare = 25

	// For blamesLoad, a node is slow for slowTime after it was last found so, and for lostWorkTime after it was avoided.
	slowTime     = 3 * time.Second
	lostWorkTime = time.Minute

	// catchUpTime is how long a node may be slow after it has taken over work.
	catchUpTime = 20 * time.Second

	// A signal has an outage while every node measures at least outageDelay. The calls that it held
	// up stay in their readings for a few seconds more, and leave each node's at another moment.
	// So until afterOutage has passed, a node is excused for that signal. Outages may follow each
	// other without end, so the excuse covers no more than maxExcused of being slow in all of them.
	// It is renewed for a node that is quick for provenWell between two. That is longer than outageDelay,
	// for which a slow node looks no worse than its peers as the next outage begins.
	outageDelay = time.Second
	afterOutage = 6 * time.Second
	maxExcused  = 5 * time.Second
	provenWell  = 1500 * time.Millisecond
	// A judge that has just begun may have missed an outage. For afterOutage it excuses
	// delays from leftoverDelay, which are those of calls that got no answer at all.
	leftoverDelay = 2 * outageDelay

	// A cluster is restless while nodes in restlessPlaces places have been slow, and well again by
	// themselves, within restlessTime. Delays then come and go with the load, and among hundreds
	// of nodes some are always slow for a second. Each verdict would add to that load, so a node must
	// be slow for restlessConfirms times Confirm, unless it is at plainSeverity times its limit.
	restlessPlaces   = 4
	restlessTime     = 30 * time.Second
	restlessConfirms = 6
	plainSeverity    = 8
	// With overloadedPlaces unsteady or avoided, the whole cluster is short of something. A node that is slow
	// by itself then probably has more work than others, which would do the same to the next node.
	// However slow it is, it must be so for the longer, the more such places there are.
	overloadedPlaces = 8

	// MaxRetests is how many nodes are retested at once. They have no work to be judged by, so each makes probes.
	MaxRetests = 5

	holdGrowth = 4
	// blindClears is how many times Policy.Clear a retest waits for evidence.
	blindClears = 4
	// maxFailures bounds how often failed retests double the wait for the next.
	maxFailures = 3
)

// A Phase is where a node stands.
type Phase string

const (
	Healthy   Phase = ""
	Avoided   Phase = "avoided"
	Retesting Phase = "retesting" // still avoided; the caller should gather samples of it
	Returning Phase = "returning"
)

// A Verdict is what all nodes need to know about one. The zero Verdict is a healthy node's.
type Verdict struct {
	Phase Phase `json:"phase,omitempty"`
	// Percent is the share of a returning node. Use Share.
	Percent int `json:"percent,omitempty"`
	// Strikes counts the times that work has been taken from it.
	Strikes int `json:"strikes,omitempty"`
	// Failures counts the retests that it has failed since, up to a few.
	Failures int `json:"failures,omitempty"`

	// These are from the finding that it was last avoided for.
	Signal  string `json:"signal,omitempty"`
	DelayMs int64  `json:"delay_ms,omitempty"`
	PeersMs int64  `json:"peers_ms,omitempty"`
}

// Share returns how much of a healthy node's work this one should have, in percent.
func (v Verdict) Share() int {
	switch v.Phase {
	case Avoided, Retesting:
		return 0
	case Returning:
		return min(max(v.Percent, 1), FullShare)
	}
	return FullShare
}

// Reason says why the node was avoided.
func (v Verdict) Reason() string {
	return fmt.Sprintf("%s: %d ms, against %d ms for its peers", v.Signal, v.DelayMs, v.PeersMs)
}

// Verdicts are by node. A node that has none is healthy.
type Verdicts map[string]Verdict

// A State is what a judge remembers. The zero State finds everybody healthy.
//
// Only the Verdicts are worth storing. The times are by this judge's own clock, so
// no two clocks are ever compared, and a new judge merely waits a little longer.
type State struct {
	Verdicts Verdicts
	timers   map[string]timers
	outages  map[string]time.Time // when each signal last had one, if that was within afterOutage
	// watching is since when this judge would have seen an outage. It is zero before its first look.
	watching time.Time
}

// AfterQuiet returns the State of a judge that knows that nobody has been slow lately. The zero
// State does not know, and is slower to blame a node for what an outage may have left.
func AfterQuiet(now time.Time) State { return State{watching: now.Add(-afterOutage)} }

type timers struct {
	entered   time.Time // its present verdict
	slowSince time.Time // zero unless it was slow at the last look
	wellSince time.Time // the same, for being compared and not slow
	lastSlow  time.Time
	recovered time.Time // when it was last well just after being slow, with no work taken from it
	lastBusy  time.Time
	gotWork   time.Time // zero unless this judge has seen it go from idle to busy
	seen      time.Time // when it was last among the nodes

	excused    bool          // it is slow, and an outage may be the reason
	excusedFor time.Duration // how long that has been so, since there was last no outage to remember
	calmSince  time.Time     // zero unless it is well, after an outage and not during one
}

// Excused reports whether it is too soon after an outage to tell if a node is as slow as it looks.
// The caller should go on gathering samples of it.
func (s State) Excused(name string) bool { return s.timers[name].excused }

// Adopt returns s with the verdicts that some judge has stored.
func (s State) Adopt(stored Verdicts, now time.Time) State {
	next := State{Verdicts: stored, timers: maps.Clone(s.timers), outages: s.outages, watching: s.watching}
	for name, t := range next.timers {
		if stored[name] != s.Verdicts[name] {
			t.entered = now
			t.wellSince = time.Time{}
			next.timers[name] = t
		}
	}
	return next
}

// Pending returns s with what next has seen, but without its verdicts. It is for
// a judge that does not know yet whether they have been stored.
func (s State) Pending(next State) State {
	pending := State{Verdicts: s.Verdicts, timers: maps.Clone(next.timers), outages: next.outages, watching: next.watching}
	for name, t := range pending.timers {
		t.entered = cmp.Or(s.timers[name].entered, t.entered)
		pending.timers[name] = t
	}
	return pending
}

// MaxAvoided is how many of so many nodes may be avoided at once. The others then
// have at most half as much work again, except that one of two may do it all.
func MaxAvoided(nodes int) int {
	if nodes < 2 {
		return 0
	}
	return max(nodes/3, 1)
}

// Judge returns the state that follows s, which it leaves as it is. Nodes are those
// that could be given work now, and samples are the latest that there are. Call it
// several times in each Confirm while there are samples.
func (p Policy) Judge(s State, now time.Time, nodes []Node, samples []Sample) State {
	// What an avoided node sees of others is not to be trusted.
	samples = slices.DeleteFunc(slices.Clone(samples), func(sample Sample) bool { return s.Verdicts[sample.Observer].Share() == 0 })
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		nodes[i].retesting = s.Verdicts[node.Name].Phase == Retesting
	}
	slow, compared := p.Compare(nodes, samples)

	next := State{
		Verdicts: Verdicts{}, timers: map[string]timers{},
		outages: p.noteOutages(s.outages, now, samples), watching: cmp.Or(s.watching, now),
	}
	justBegun := now.Sub(next.watching) < afterOutage
	inOutage := slices.ContainsFunc(slices.Collect(maps.Values(next.outages)), now.Equal)
	mayRetest := p.nextRetests(s, now, nodes)
	unsteady := countPlaces(nodes, func(name string) bool { return now.Sub(s.timers[name].recovered) < restlessTime })
	avoided := countPlaces(nodes, func(name string) bool { return s.Verdicts[name].Phase != Healthy })
	var accused []string
	for _, node := range nodes {
		finding, isSlow := slow[node.Name]
		t := s.timers[node.Name].observe(now, isSlow, compared[node.Name])
		if !s.timers[node.Name].slowSince.IsZero() && !t.wellSince.IsZero() && s.Verdicts[node.Name].Share() > 0 {
			t.recovered = now
		}
		if node.Busy {
			t.noteWork(now, s.timers[node.Name])
		}
		if len(next.outages) > 0 || justBegun {
			_, hadOutage := next.outages[finding.Signal]
			mayHaveHadOne := justBegun && finding.Delay >= leftoverDelay
			if !inOutage && !t.wellSince.IsZero() {
				t.calmSince = cmp.Or(s.timers[node.Name].calmSince, now)
			}
			t.noteExcuse(now, s.timers[node.Name], isSlow && (hadOutage || mayHaveHadOne))
		}
		lasting := isSlow && now.Sub(t.slowSince) >= p.confirmTime(finding, unsteady, avoided, machineIsSlow(node, nodes, slow)) && !t.catchingUp(now)
		confirmed := lasting && !t.excused

		before := s.Verdicts[node.Name]
		if lasting && before.Share() > 0 {
			accused = append(accused, node.Name)
		}
		after := p.advance(before, t, now, slices.Contains(mayRetest, node.Name))
		if confirmed && before.Phase == Retesting {
			after = avoid(finding, before.Strikes) // no strike, since no work moves
			after.Failures = min(before.Failures+1, maxFailures)
		}
		next.timers[node.Name] = t
		next.set(node.Name, before, after, now)
	}
	if next.blamesLoad(nodes, now) {
		accused = slices.DeleteFunc(accused, func(name string) bool { return next.timers[name].lastBusy.Equal(now) })
	}
	next.fitLimit(nodes, accused, slow, now)

	// A node that is away keeps its verdict, or dropping out would be a pardon.
	for name, verdict := range s.Verdicts {
		if _, present := next.timers[name]; present {
			continue
		}
		if seen := cmp.Or(s.timers[name].seen, now); now.Sub(seen) < p.Forget {
			next.Verdicts[name] = verdict
			next.timers[name] = timers{entered: s.timers[name].entered, seen: seen}
		}
	}
	return next
}

// machineIsSlow reports whether a node's neighbours bear it out: most nodes of its machine are slow, and at least two.
func machineIsSlow(of Node, nodes []Node, slow map[string]Finding) bool {
	all, slowOnes := 0, 0
	for _, node := range nodes {
		if of.Machine == "" || node.Machine != of.Machine {
			continue
		}
		all++
		if _, isSlow := slow[node.Name]; isSlow {
			slowOnes++
		}
	}
	return slowOnes >= 2 && 2*slowOnes > all
}

// confirmTime returns how long a finding must last, given in how many places nodes are unsteady and avoided.
func (p Policy) confirmTime(f Finding, unsteady, avoided int, wholeMachine bool) time.Duration {
	switch troubled := unsteady + avoided; {
	case unsteady >= restlessPlaces && troubled >= overloadedPlaces && !wholeMachine:
		return p.Confirm * restlessConfirms * time.Duration(troubled) / restlessPlaces
	case unsteady >= restlessPlaces && f.Severity < plainSeverity:
		return p.Confirm * restlessConfirms
	}
	return p.Confirm
}

// countPlaces counts machines, so that a sick one's nodes do not excuse each other. If there is only one, it counts nodes.
func countPlaces(nodes []Node, counts func(name string) bool) int {
	oneMachine := !slices.ContainsFunc(nodes, func(node Node) bool { return node.Machine != nodes[0].Machine })
	places := map[string]bool{}
	for _, node := range nodes {
		if !counts(node.Name) {
			continue
		}
		if oneMachine || node.Machine == "" {
			places[node.Name] = true
		} else {
			places[node.Machine] = true
		}
	}
	return len(places)
}

// nextRetests returns the nodes whose hold is over and for which there is a place, those that have waited longest first.
func (p Policy) nextRetests(s State, now time.Time, nodes []Node) []string {
	room := MaxRetests
	var due []string
	for _, node := range nodes {
		verdict, entered := s.Verdicts[node.Name], cmp.Or(s.timers[node.Name].entered, now)
		switch {
		case verdict.Phase == Retesting:
			room--
		case verdict.Phase == Avoided && now.Sub(entered) >= p.hold(verdict):
			due = append(due, node.Name)
		}
	}
	slices.SortFunc(due, func(a, b string) int {
		return cmp.Or(s.timers[a].entered.Compare(s.timers[b].entered), cmp.Compare(a, b))
	})
	return due[:min(len(due), max(room, 0))]
}

// noteOutages returns the outages that samples show, and those of before that are still recent.
func (p Policy) noteOutages(before map[string]time.Time, now time.Time, samples []Sample) map[string]time.Time {
	outages := map[string]time.Time{}
	for _, signal := range p.Signals {
		var delays []time.Duration
		for _, sample := range samples {
			if sample.Signal == signal.Name && sample.Observer == "" && !sample.Suspect {
				delays = append(delays, sample.Delay)
			}
		}
		if len(delays) >= 2 && slices.Min(delays) >= outageDelay {
			outages[signal.Name] = now
		} else if last := before[signal.Name]; now.Sub(last) < afterOutage {
			outages[signal.Name] = last
		}
	}
	return outages
}

// blamesLoad reports whether nearly every node that has work, or has lately lost it, is slow.
// They are then slower than the idle ones because of that work, which would do the same to any other.
func (s State) blamesLoad(nodes []Node, now time.Time) bool {
	slow, well := 0, 0
	for _, node := range nodes {
		t := s.timers[node.Name]
		lostWork := s.Verdicts[node.Name].Phase != Healthy && now.Sub(t.lastBusy) < lostWorkTime
		switch {
		case lostWork && !node.Busy, node.Busy && now.Sub(t.lastSlow) < slowTime:
			slow++
		case node.Busy:
			well++
		}
	}
	return slow >= 2 && slow > 2*well
}

func (t *timers) noteWork(now time.Time, before timers) {
	t.lastBusy = now
	if before.seen.After(before.lastBusy) {
		t.gotWork = now
	}
}

func (t *timers) noteExcuse(now time.Time, before timers, slowAfterOutage bool) {
	t.excusedFor = before.excusedFor
	if before.excused {
		t.excusedFor += now.Sub(before.seen)
	}
	if !t.calmSince.IsZero() && now.Sub(t.calmSince) >= provenWell {
		t.excusedFor = 0
	}
	t.excused = slowAfterOutage && t.excusedFor < maxExcused
}

// catchingUp reports whether a node has become slow only since it took over another's work. That comes
// with a backlog, which would follow it to the next node and grow.
func (t timers) catchingUp(now time.Time) bool {
	return now.Sub(t.gotWork) < catchUpTime && t.slowSince.After(t.gotWork)
}

func (t timers) observe(now time.Time, slow, compared bool) timers {
	next := timers{entered: cmp.Or(t.entered, now), lastSlow: t.lastSlow, recovered: t.recovered, lastBusy: t.lastBusy, gotWork: t.gotWork, seen: now}
	if slow {
		next.lastSlow = now
		next.slowSince = cmp.Or(t.slowSince, now)
	} else if compared {
		next.wellSince = cmp.Or(t.wellSince, now)
	}
	return next
}

// advance moves a node one phase on its way back, if that is due.
func (p Policy) advance(v Verdict, t timers, now time.Time, mayRetest bool) Verdict {
	age := now.Sub(t.entered)
	switch v.Phase {
	case Avoided:
		if mayRetest {
			v.Phase = Retesting
		}
	case Retesting:
		passed := !t.wellSince.IsZero() && min(age, now.Sub(t.wellSince)) >= p.Clear
		overdue := age >= blindClears*p.Clear
		switch {
		case passed, overdue && t.lastSlow.Before(t.entered):
			v.Phase = Returning
			v.Percent = firstShare
		case overdue: // it is slow now and then
			v.Phase = Avoided
			v.Failures = min(v.Failures+1, maxFailures)
		}
	case Returning:
		if age >= p.Step && t.slowSince.IsZero() {
			v.Percent = 2 * v.Share()
		}
		if v.Percent >= FullShare {
			v = Verdict{Strikes: v.Strikes}
		}
	default:
		if age >= p.Forget {
			v = Verdict{}
		}
	}
	return v
}

func (p Policy) hold(v Verdict) time.Duration {
	if v.Failures > 0 {
		return p.Hold << min(v.Failures, maxFailures)
	}
	hold := p.Hold
	for strikes := v.Strikes; strikes > 1 && hold < p.MaxHold; strikes-- {
		hold *= holdGrowth
	}
	return min(hold, p.MaxHold)
}

func avoid(f Finding, strikes int) Verdict {
	return Verdict{Phase: Avoided, Strikes: strikes, Signal: f.Signal, DelayMs: f.Delay.Milliseconds(), PeersMs: f.Peers.Milliseconds()}
}

func (s State) set(name string, before, after Verdict, now time.Time) {
	if after != (Verdict{}) {
		s.Verdicts[name] = after
	}
	if after != before {
		t := s.timers[name]
		t.entered = now
		s.timers[name] = t
	}
}

// fitLimit avoids the slowest of the accused, as far as MaxAvoided allows. If too many
// are avoided already, because others have gone, the least slow of them return.
func (s State) fitLimit(nodes []Node, accused []string, slow map[string]Finding, now time.Time) {
	var avoided []string
	for _, node := range nodes {
		if s.Verdicts[node.Name].Share() == 0 {
			avoided = append(avoided, node.Name)
		}
	}
	room := MaxAvoided(len(nodes)) - len(avoided)

	slices.SortFunc(accused, func(a, b string) int { return cmp.Or(compareSeverity(slow[b], slow[a]), cmp.Compare(a, b)) })
	for _, name := range accused[:min(max(room, 0), len(accused))] {
		if s.Excused(name) {
			continue // its place is kept, or a less slow node would take it
		}
		before := s.Verdicts[name]
		s.set(name, before, avoid(slow[name], before.Strikes+1), now)
	}

	slices.SortFunc(avoided, func(a, b string) int {
		return cmp.Or(cmp.Compare(s.Verdicts[a].DelayMs, s.Verdicts[b].DelayMs), cmp.Compare(a, b))
	})
	for _, name := range avoided[:max(-room, 0)] {
		before := s.Verdicts[name]
		after := before
		after.Phase = Returning
		after.Percent = firstShare
		s.set(name, before, after, now)
	}
}

func compareSeverity(a, b Finding) int {
	return cmp.Or(cmp.Compare(a.Severity, b.Severity), cmp.Compare(a.Delay, b.Delay))
}
