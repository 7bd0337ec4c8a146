package fold

import (
	"sync"
	"sync/atomic"
	"time"
)

// Overdue is how long a round may go without proposing a file before another compactor had better do it.
// With rounds that long, a table lags by about 10 s. Thrifty rounds get longer.
const Overdue = Period + 500*time.Millisecond

// A Progress tells others how the folding of one band goes, and lets them end it.
type Progress struct {
	Bytes  atomic.Int64 // of the events that were folded
	Behind atomic.Bool  // rounds follow one another without a rest, or this one has outlasted its Period

	mu       sync.Mutex
	loops    map[*band]*loop // the band's own, and those of tables that are set aside
	finished bool
}

// A loop is how one series of rounds keeps time.
type loop struct {
	limit  time.Duration // its Overdue
	since  time.Time     // when its round began or last proposed; zero between rounds
	missed bool          // this round has been overdue
	misses int           // so have this many before it, in a row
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

// IsOverdue reports whether a round is Overdue, or the last two were. So the answer does not change with
// every round under overload. A costly table does not count, since it would be no quicker elsewhere.
func (p *Progress) IsOverdue() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for b, l := range p.loops {
		if !b.isCostly() && (l.misses >= 2 || l.isOverdue()) {
			return true
		}
	}
	return false
}

func (l *loop) isOverdue() bool { return !l.since.IsZero() && time.Since(l.since) > l.limit }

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
		p.loops[b] = &loop{limit: Overdue - Period + b.pacer.roundLength()}
	}
	p.loops[b].since = time.Now()
	return true
}

// advance is called when a batch has been proposed.
func (p *Progress) advance(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.loops[b]; l != nil {
		l.missed = l.missed || l.isOverdue()
		l.since = time.Now()
	}
}

func (p *Progress) endRound(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.loops[b]
	if l.missed || l.isOverdue() {
		l.misses++
	} else {
		l.misses = 0
	}
	l.missed = false
	l.since = time.Time{}
}

func (p *Progress) forget(b *band) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.loops, b)
}
