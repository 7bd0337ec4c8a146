package ingest

import (
	"cmp"
	"time"
)

// Each PUT costs the same however little it holds, so the time between flushes is
// a matter of money. A broker has an allowance of PUTs: its share of a small one
// for the whole cluster, plus one that follows its traffic. So the bill follows the
// traffic and not the number of brokers. journal/flush-pace.md has the numbers.
const (
	// The cluster's allowance lets a small one be as quick as a large one. It is putsPerBatch, a PUT for each bytesPerPut,
	// and one for each stalledBytesPerPut in requests that stall, within these bounds, which are $65 and $520 a month on S3.
	leastClusterPuts   = 5
	mostClusterPuts    = 40
	putsPerBatch       = 0.2
	bytesPerPut        = 128 << 10
	stalledBytesPerPut = 4 << 10
	// maxSavedPuts is how much of its allowance a broker can save, for twins and flushes at once.
	maxSavedPuts = 200
	// DefaultPutsPerGiB gives a broker with 30,000 events/s ten twinned flushes a second. A busier one needs no more.
	DefaultPutsPerGiB = 1200

	// New topics start on many writers, none of which can afford much until the routing has narrowed. So a broker whose
	// bytes earn busyPuts a second has a reserve, which fills in a day. Half of it pays for three minutes at the
	// full pace, and the other half for ten more of twins.
	busyPuts    = 2
	reservePuts = 6000

	// rateMemory is how long a change of traffic takes to show.
	rateMemory = time.Second

	// A store that answers within fastPut is a low-latency bucket. It is a small part of an event's wait, so the
	// allowance goes to more flushes and not to twins. A segment in three such buckets costs fastPrice of a usual PUT.
	fastPut   = 30 * time.Millisecond
	fastPrice = 0.68
	// Whoever pays for such buckets wants their speed. With fastAllowances times as much, 20,000 events/s buy the full pace.
	fastAllowances = 4
)

// All waits are shares of the median PUT's time, so they follow the store's speed.
const (
	// usualPut is what S3 takes. The pace takes no notice of what is beyond the other two.
	quickestPut = 5 * time.Millisecond
	usualPut    = 100 * time.Millisecond
	slowPut     = 400 * time.Millisecond
	// medianStep is the share by which each PUT moves the estimate of their median. The first few move it more.
	medianStep = 0.03

	// Each flush also costs the catalog a commit. So however quick the store is, flushes are
	// leastSteadyGap apart, or leastGap for a broker that has nothing else under way.
	// Five requests in flight, 5 ms apart, must last for two flushes. See journal/log-latency.md.
	leastSteadyGap = 12 * time.Millisecond
	leastGap       = 10 * time.Millisecond

	// An idle broker waits a burstsPerPut-th of a PUT for the rest of a burst.
	burstsPerPut = 20
	// Stalled producers have a returnsPerPut-th of a PUT after their answers, or leastReturnTime, to send again together.
	returnsPerPut   = 5
	leastReturnTime = 5 * time.Millisecond
	// They set the time of flushes if the requests that stall have leadingShare of the bytes. That is one
	// request in five of most. A smaller share would make many wait less evenly, for the sake of few.
	leadingShare = 0.05

	// minClaimPatience is the least that a PUT waits for its claims.
	minClaimPatience = 20 * time.Millisecond
)

// With manyWriters, flushes take more of a cluster's processors than events do. So each of them flushes
// less often while it is starved: a wait for company is shorter than the waits for processors that it saves.
const manyWriters = 12

// A pace decides how often a broker flushes, and whether its PUTs get twins.
// It does no I/O and reads no clock.
//
// A stalled producer (see Request.Stalls) is as fast as its answers are, so a flush comes early for it.
// The time is borrowed from the next flushes, and so costs no PUTs. See journal/stalled-producers.md.
type pace struct {
	least, longest time.Duration // between flushes; the first may be zero
	putsPerGiB     float64

	catalog   congestion
	medianPut time.Duration
	puts      int // that have been timed

	bytesPerSecond        float64
	stalledBytesPerSecond float64
	batchesPerSecond      float64
	saved, reserve        float64 // PUTs
	starvedGap            time.Duration

	last     time.Time     // when the last flush was cut
	interval time.Duration // that pays for the last flush
	borrowed time.Duration // by early flushes; at most one gap
	stalled  int           // producers in the last flush

	answered  time.Time // when producers last were
	returning int       // how many of them were stalled
}

func newPace(cfg *Config) pace {
	return pace{
		least: cfg.MinFlushAfter, longest: cfg.FlushAfter, putsPerGiB: float64(cfg.PutsPerGiB),
		medianPut: usualPut, saved: maxSavedPuts, reserve: reservePuts,
	}
}

// stalls counts the requests that stall.
type stalls struct{ requests, bytes int }

// flushed is what a pace is told of a flush.
type flushed struct {
	at                       time.Time
	bytes, batches, segments int
	stalls                   stalls
	writers                  int // that share the cluster's allowance
	overloaded               bool
	starved                  bool // see manyWriters
}

// flushed takes in a flush, and reports whether its PUTs get twins.
func (p *pace) flushed(f flushed) (twins bool) {
	elapsed := f.at.Sub(p.last)
	p.last = f.at
	p.starvedGap = 0
	if f.starved {
		p.starvedGap = p.longest * 3 / 2
		f.overloaded = true
	}
	p.stalled = f.stalls.requests
	gap := p.steadyGap()
	p.borrowed = min(max(p.borrowed+gap-elapsed, 0), gap)

	allowance, busy := p.earn(f, elapsed)
	puts := float64(f.segments)
	if p.medianPut < fastPut {
		puts *= fastPrice
		allowance *= fastAllowances
		if busy && p.reserve > 0 && !f.overloaded {
			allowance = p.topUp(allowance, puts)
		}
		p.spend(puts, allowance)
		return false
	}

	// A twin shortens the slowest waits more than a second flush does, so it is bought first.
	// Half of the savings are left for flushes at once.
	steady := allowance*p.longest.Seconds() >= 2
	affordable := steady || p.saved > maxSavedPuts/2
	switch {
	case f.overloaded:
		// To an overloaded broker, a twin costs the room of as many events again.
	case busy && p.reserve > reservePuts/2:
		twins = true
		allowance = p.topUp(allowance, 2*puts)
	case affordable:
		twins = true
	case busy && p.reserve >= 1:
		twins = true
		p.reserve -= puts
	}
	if twins {
		p.spend(2*puts, allowance)
		return true
	}
	p.spend(puts, allowance)
	p.interval = p.longest
	return false
}

// earn takes in a flush's traffic, and returns the allowance in PUTs a second.
func (p *pace) earn(f flushed, elapsed time.Duration) (allowance float64, busy bool) {
	kept := max(0, 1-float64(elapsed)/float64(rateMemory))
	span := max(elapsed, rateMemory).Seconds()
	p.bytesPerSecond = kept*p.bytesPerSecond + float64(f.bytes)/span
	p.stalledBytesPerSecond = kept*p.stalledBytesPerSecond + float64(f.stalls.bytes)/span
	p.batchesPerSecond = kept*p.batchesPerSecond + float64(f.batches)/span

	writers := float64(max(f.writers, 1))
	wanted := putsPerBatch*p.batchesPerSecond + p.bytesPerSecond/bytesPerPut + p.stalledBytesPerSecond/stalledBytesPerPut
	share := min(max(wanted, leastClusterPuts/writers), mostClusterPuts/writers)
	earned := p.putsPerGiB * p.bytesPerSecond / (1 << 30)
	allowance = share + earned
	p.reserve = min(p.reserve+reservePuts*elapsed.Hours()/24, reservePuts)
	p.saved = min(p.saved+allowance*elapsed.Seconds(), maxSavedPuts)
	return allowance, earned >= busyPuts
}

// topUp takes from the reserve what an allowance lacks for a flush at the full pace, and returns the sum.
func (p *pace) topUp(allowance, puts float64) float64 {
	gap := p.soonest().Seconds()
	lacking := max(puts-allowance*gap, 0)
	p.reserve -= lacking
	return allowance + lacking/gap
}

func (p *pace) spend(puts, allowance float64) {
	p.saved = max(p.saved-puts, 0)
	p.interval = time.Duration(puts / allowance * float64(time.Second))
}

// claimPatience is how long a PUT waits for its claims. One that it goes without costs another PUT, and gains
// its own band nothing. But the segment's other bands wait too. On a starved broker PUTs take longer, and so does this.
func (p *pace) claimPatience() time.Duration { return max(p.medianPut*3/4, minClaimPatience) }

// uploaded takes in the time of one PUT.
func (p *pace) uploaded(took time.Duration) {
	p.puts++
	step := time.Duration(float64(p.medianPut) * max(medianStep, 1/float64(p.puts+1)))
	took = min(max(took, quickestPut), slowPut)
	p.medianPut = min(max(took, p.medianPut-step), p.medianPut+step)
}

// A backlog is what waits for the next flush.
type backlog struct {
	since   time.Time
	idle    bool // nothing was being uploaded at that time
	full    bool // it makes a whole segment
	stalled int  // producers
}

// shortest is the least time between two flushes.
func (p *pace) shortest() time.Duration {
	return min(cmp.Or(p.least, max(min(p.medianPut, usualPut)/2, leastGap)), p.longest)
}

// soonest is the time between flushes below which events would gain little,
// beside their wait for the store. It is a PUT's time, up to the usual one. When PUTs
// take over twice that, the store or this machine is overloaded, and fewer flushes relieve both.
func (p *pace) soonest() time.Duration {
	return min(max(min(p.medianPut, usualPut), p.medianPut/2, leastSteadyGap, p.least), p.longest)
}

// steadyGap is the time between flushes that the allowance pays for.
func (p *pace) steadyGap() time.Duration { return min(max(p.interval, p.soonest()), p.longest) }

// due returns when b should be flushed.
func (p *pace) due(b backlog) time.Time {
	// On a fast store an answer takes longer than a gap. To wait for some producers would only stall the others.
	regular := p.medianPut < fastPut && p.interval <= p.soonest() && !b.idle
	led := !regular && p.stalledBytesPerSecond > leadingShare*p.bytesPerSecond
	hurried := led && b.stalled > 0

	gap := p.steadyGap()
	switch {
	case b.idle && (hurried || p.saved >= 1):
		// Beyond the savings this is not paid for, but it is at most one flush in a PUT's time.
		gap = p.shortest()
	case b.full:
		gap = p.soonest()
	case hurried:
		gap = max(p.borrowed, p.shortest())
	case led && p.stalled > 0:
		// They are about to return, and would just miss a flush that came on time.
		gap = min(2*gap, p.longest)
	case b.idle && p.interval >= p.longest:
		// A trickle has spent the savings. Its first event waits for company as long as any may.
		gap = b.since.Sub(p.last) + p.longest
	}
	due := p.last.Add(max(gap, p.starvedGap, p.catalog.gap()))

	complete := b.since.Add(p.medianPut / burstsPerPut)
	switch {
	case led && b.stalled < p.returning:
		complete = later(complete, p.answered.Add(max(p.medianPut/returnsPerPut, leastReturnTime)))
	case hurried:
		complete = b.since
	}
	return later(due, complete)
}

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}
