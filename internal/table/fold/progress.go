package fold

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Late is how long a round may go without proposing a file before its table's lag is at risk. Thrifty rounds get longer.
	Late = Period + 500*time.Millisecond
	// A late round is overdue once it has also taken overdueRatio times what is usual for its band. Before
	// that it will probably end sooner than another compactor could do it.
	overdueRatio = 2
	// A round that takes urgentAfter more than Late leaves its tables ten seconds behind.
	urgentAfter = 2 * time.Second
	// stalledAfter is longer than a batch takes on a machine that is merely full.
	stalledAfter = 3 * Period
	// usualWeight is how many rounds the usual time remembers, roughly.
	usualWeight = 4
)

// A Progress tells others how the folding of one band goes, and lets them end it.
type Progress struct {
	Bytes  atomic.Int64 // of the events that were folded
	Files  atomic.Int64 // that were made of them
	Behind atomic.Bool  // rounds follow one another without a rest, or this one has outlasted its Period
	Tried  atomic.Bool  // a round has ended

	// Warm says that the Folder is known to have cores to spare. It is set before Run.
	Warm bool
	// Rival says that the band's last owner may still propose a file. It is set before Run, and holds for one round.
	Rival atomic.Bool

	mu       sync.Mutex
	loops    map[*band]*loop // the band's own, and those of tables that are set aside
	finished bool
}

// A loop is how one series of rounds keeps time.
type loop struct {
	limit  time.Duration // its Late
	usual  time.Duration // of the rounds that were not late and made files
	since  time.Time     // when its round began or last proposed; zero between rounds
	first  bool          // it has yet to propose
	missed bool          // this round has been late
	misses int           // so have this many before it, in a row

	began    time.Time     // its round
	lastTook time.Duration // the one before
}

// Finish lets no more rounds begin, and reports whether the last has ended.
func (p *Progress) Finish() (ended bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.finished = true
	for _, l := range p.loops {
		if !l.since.IsZero() {
			return false
		}
	}
	return true
}

// A Lateness is how badly a band is behind.
type Lateness int

// Each includes those before it.
const (
	OnTime  Lateness = iota
	Delayed          // a round has gone for Late without a file
	Overdue          // so that another compactor had better do it
	Urgent           // and its tables are late already
	Stalled          // and it has made no file for stalledAfter
)

// Lateness judges the band's rounds.
//
// A band whose last two rounds were late is overdue, so the answer does not change with every round
// under overload. A costly table does not count, since it would be no quicker elsewhere.
func (p *Progress) Lateness() (worst Lateness) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for b, l := range p.loops {
		if !b.isCostly() {
			worst = max(worst, l.lateness())
		}
	}
	return worst
}

func (l *loop) lateness() Lateness {
	overdue := l.misses >= 2 || l.isLate() && time.Since(l.since) > overdueRatio*l.usual
	longest := l.lastTook
	if !l.since.IsZero() {
		longest = max(longest, time.Since(l.began))
	}
	switch {
	case overdue && l.isLate() && time.Since(l.since) > stalledAfter:
		return Stalled
	case overdue && longest > l.limit+urgentAfter:
		return Urgent
	case overdue:
		return Overdue
	case l.isLate():
		return Delayed
	}
	return OnTime
}

func (l *loop) isLate() bool { return !l.since.IsZero() && time.Since(l.since) > l.limit }

// beginRound reports whether one may begin.
func (p *Progress) beginRound(b *band) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.finished {
		return false
	}
	if p.loops == nil {
		p.loops = map[*band]*loop{}
	}
	if p.loops[b] == nil {
		p.loops[b] = &loop{limit: Late - Period + b.pacer.roundLength()}
		if p.Warm {
			p.loops[b].usual = Period // a band that has just moved has two rounds' events, and cold buffers
		}
	}
	p.loops[b].since = time.Now()
	p.loops[b].began = time.Now()
	p.loops[b].first = true
	return true
}

// advance is called when a batch has been proposed.
func (p *Progress) advance(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.loops[b]; l != nil {
		if l.isLate() {
			l.missed = true
		} else if l.first {
			l.usual += (time.Since(l.since) - l.usual) / usualWeight
		}
		l.first = false
		l.since = time.Now()
	}
}

func (p *Progress) endRound(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.loops[b]
	if l.missed || l.isLate() {
		l.misses++
	} else {
		l.misses = 0
	}
	p.Tried.Store(true)
	l.missed = false
	l.lastTook = time.Since(l.began)
	l.since = time.Time{}
}

func (p *Progress) forget(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.loops, b)
}
