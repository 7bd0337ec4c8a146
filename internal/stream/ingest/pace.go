package ingest

import "time"

// Each PUT costs the same however little it holds, so the time between flushes is
// a matter of money. A broker has an allowance of PUTs: its share of a small one
// for the whole cluster, plus one that follows its traffic. So the bill follows the
// traffic and not the number of brokers. journal/flush-pace.md has the numbers.
const (
	// clusterPutsPerSecond lets a small cluster be as quick as a large one.
	clusterPutsPerSecond = 40
	// DefaultPutsPerGiB gives a broker with 60,000 events/s ten twinned flushes a second.
	DefaultPutsPerGiB = 512

	// rateMemory is how long a change of traffic takes to show.
	rateMemory = time.Second

	// A store that answers within fastPut is a small part of an event's wait, so
	// the allowance goes to more flushes and not to twins.
	fastPut = 30 * time.Millisecond
	// usualPut is what S3 takes, and slowPut is the most that the pace takes notice of.
	usualPut = 100 * time.Millisecond
	slowPut  = 400 * time.Millisecond
	// medianStep is the share by which each PUT moves the estimate of their median.
	medianStep = 0.03

	// burstTime is how long an idle broker waits for the rest of a burst.
	burstTime = 5 * time.Millisecond
)

// A pace decides how often a broker flushes, and whether its PUTs get twins.
// It does no I/O and reads no clock.
type pace struct {
	shortest, longest time.Duration // between flushes
	putsPerGiB        float64

	catalog        congestion
	medianPut      time.Duration
	bytesPerSecond float64
	last           time.Time     // when the last flush was cut
	interval       time.Duration // that pays for the last flush
}

func newPace(cfg *Config) pace {
	return pace{shortest: cfg.MinFlushAfter, longest: cfg.FlushAfter, putsPerGiB: float64(cfg.PutsPerGiB), medianPut: usualPut}
}

// flushed takes in a flush, and reports whether its PUTs get twins. writers is
// how many brokers share the cluster's allowance.
func (p *pace) flushed(now time.Time, bytes, segments, writers int, overloaded bool) (twins bool) {
	elapsed := now.Sub(p.last)
	p.last = now
	kept := max(0, 1-float64(elapsed)/float64(rateMemory))
	p.bytesPerSecond = kept*p.bytesPerSecond + float64(bytes)/max(elapsed, rateMemory).Seconds()

	allowance := clusterPutsPerSecond/float64(max(writers, 1)) + p.putsPerGiB*p.bytesPerSecond/(1<<30)
	// A twin shortens the slowest waits more than a second flush does, so it is bought first.
	affordable := allowance*p.longest.Seconds() >= 2
	// To an overloaded broker, a twin costs the room of as many events again.
	twins = affordable && p.medianPut >= fastPut && !overloaded
	switch {
	case twins:
		p.interval = time.Duration(float64(2*segments) / allowance * float64(time.Second))
	case p.medianPut < fastPut:
		p.interval = time.Duration(float64(segments) / allowance * float64(time.Second))
	default:
		p.interval = p.longest
	}
	return twins
}

// uploaded takes in the time of one PUT.
func (p *pace) uploaded(took time.Duration) {
	step := max(time.Duration(float64(p.medianPut)*medianStep), time.Microsecond)
	if took > p.medianPut {
		p.medianPut = min(p.medianPut+step, slowPut)
	} else {
		p.medianPut = max(p.medianPut-step, fastPut/2)
	}
}

// A backlog is what waits for the next flush.
type backlog struct {
	since time.Time
	// idle: nothing was being uploaded at that time. Its producers then probably wait for
	// each answer before they send more, and no more would come if the flush waited.
	idle bool
	full bool // it makes a whole segment
}

// worthwhileGap is the time between flushes below which events would gain little,
// beside their wait for the store. It is a PUT's time, up to the usual one. When PUTs
// take over twice that, the store or this machine is overloaded, and fewer flushes relieve both.
func (p *pace) worthwhileGap() time.Duration {
	return max(min(p.medianPut, usualPut), p.medianPut/2)
}

// due returns when b should be flushed.
func (p *pace) due(b backlog) time.Time {
	soonest := min(max(p.worthwhileGap(), p.shortest), p.longest)
	gap := min(max(p.interval, soonest), p.longest)
	switch {
	case b.idle:
		gap = p.shortest
	case b.full:
		gap = soonest
	}
	due := p.last.Add(max(gap, p.catalog.gap()))
	if burstEnds := b.since.Add(burstTime); due.Before(burstEnds) {
		return burstEnds
	}
	return due
}
