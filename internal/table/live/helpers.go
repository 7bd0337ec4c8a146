package live

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

const (
	// partsPerHelper is how many of one load's parts a broker has at once, on average.
	partsPerHelper = 4
	// maxRunningParts bounds one load's connections to other brokers.
	maxRunningParts = 512
	// maxTries is how many brokers may get one part. The last is this one.
	maxTries = 3

	// A part goes to the broker with the least load: the parts that it has from this
	// one, plus these. So writers get parts only when the spares have plenty.
	otherZoneLoad = 2
	besideLoad    = 6
	noisyLoad     = 7
	writerLoad    = 8
	restingLoad   = 32
	// restTime is how long a broker that failed, or was too slow, comes last.
	restTime = 5 * time.Second

	// A part also goes to a second broker if it takes longer than these add up to.
	baseTimeout     = time.Second
	timeoutPerMiB   = 60 * time.Millisecond
	timeoutPerEntry = 500 * time.Microsecond
	// While all parts take longer than that, the store or the whole cluster is slow, and folding each twice would make it
	// slower. A part is then overdue only at overdueFactor times what the last few took, up to maxSlowness times baseTimeout.
	overdueFactor  = 2
	slownessMemory = 4
	maxSlowness    = 8
)

// A Helper is a broker that can fold parts of union reads.
type Helper struct {
	// Address is for Config.Call. It is empty for this broker.
	Address string
	// Writes is set if it takes producers' events, which come first.
	Writes bool
	// BesideAWriter is set if another broker on its machine does.
	BesideAWriter bool
	OtherZone     bool
	// Noisy is set if it stalls, or its machine does.
	Noisy bool
	// Machine is the same for brokers that share processors. It may be empty.
	Machine string
}

// A roster remembers how other brokers have been doing. It is only a hint.
type roster struct {
	seed maphash.Seed

	mu      sync.Mutex
	running map[string]int       // parts, by address
	resting map[string]time.Time // until when
	// slowness is the moving mean of the time in which parts were folded, as a multiple of their timeout.
	slowness float64
}

func (r *roster) noteFolded(p *part, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.slowness += (min(took.Seconds()/p.timeout().Seconds(), maxSlowness) - r.slowness) / slownessMemory
}

// timeout returns how long one broker may have a part before the next gets it too.
func (r *roster) timeout(p *part) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	usual := p.timeout()
	lately := time.Duration(overdueFactor * r.slowness * float64(usual))
	return max(usual, min(lately, maxSlowness*baseTimeout))
}

// take picks the best of helpers for a part, leaving out those that have had it, and those with a load over maxLoad.
// It returns false if none is left. Otherwise the caller must call release.
func (r *roster) take(helpers []Helper, p *part, tried []string, maxLoad int) (best string, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(r.resting, func(_ string, until time.Time) bool { return now.After(until) })
	onMachine := map[string]int{}
	for _, h := range helpers {
		if h.Machine != "" {
			onMachine[h.Machine] += r.running[h.Address]
		}
	}
	var leastLoad, leastCrowd int
	var bestRank uint64
	for _, h := range helpers {
		load, crowd := r.load(h), onMachine[h.Machine]
		if slices.Contains(tried, h.Address) || load > maxLoad {
			continue
		}
		// Among equals a table keeps to one broker, which has a writer for its layout.
		rank := maphash.Comparable(r.seed, [2]any{p.Topic, h.Address})
		if !ok || cmp.Or(cmp.Compare(load, leastLoad), cmp.Compare(crowd, leastCrowd), cmp.Compare(bestRank, rank)) < 0 {
			best, leastLoad, leastCrowd, bestRank, ok = h.Address, load, crowd, rank, true
		}
	}
	if ok {
		r.running[best]++
	}
	return best, ok
}

func (r *roster) load(h Helper) int {
	load := r.running[h.Address]
	if h.OtherZone {
		load += otherZoneLoad
	}
	if h.Writes {
		load += writerLoad
	} else if h.BesideAWriter {
		load += besideLoad
	}
	if h.Noisy {
		load += noisyLoad
	}
	if _, rests := r.resting[h.Address]; rests {
		load += restingLoad
	}
	return load
}

func (r *roster) release(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running[address]--
	if r.running[address] == 0 {
		delete(r.running, address)
	}
}

func (r *roster) rest(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.resting[address] = time.Now().Add(restTime)
}

// helpers always includes this broker. One that the routing lacks is the last resort.
func (l *Loader) helpers() []Helper {
	var helpers []Helper
	if l.cfg.Helpers != nil {
		helpers = l.cfg.Helpers()
	}
	if !slices.ContainsFunc(helpers, func(h Helper) bool { return h.Address == "" }) {
		helpers = append(slices.Clip(helpers), Helper{Writes: true, OtherZone: true})
	}
	return helpers
}

func (p *part) timeout() time.Duration {
	return baseTimeout + time.Duration(min(p.bytes, maxPartBytes)>>20)*timeoutPerMiB + time.Duration(p.entries)*timeoutPerEntry
}

// delegate has a part folded by some broker. If that fails, is slow, or has not answered when straggling is closed,
// it asks the next, and takes the first result. Only this broker's own error is returned: another's
// may mean no more than that it is dead, cut off or of another release.
func (l *Loader) delegate(ctx context.Context, p *part, straggling <-chan struct{}) (*result, error) {
	type outcome struct {
		address string
		*result
		err error
	}
	outcomes := make(chan outcome, maxTries)
	ctx, cancel := context.WithCancel(ctx)
	var tries sync.WaitGroup
	defer tries.Wait()
	defer cancel()

	var tried []string
	overdue := time.NewTimer(l.roster.timeout(p))
	defer overdue.Stop()
	tryWithin := func(maxLoad int) {
		helpers := l.helpers()
		if len(tried) == maxTries-1 && !slices.Contains(tried, "") {
			helpers = []Helper{{}}
		}
		if len(tried) == maxTries {
			return
		}
		address, ok := l.roster.take(helpers, p, tried, maxLoad)
		if !ok {
			return
		}
		tried = append(tried, address)
		overdue.Reset(l.roster.timeout(p))
		tries.Go(func() {
			defer l.roster.release(address)
			began := time.Now()
			r, err := l.ask(ctx, address, p)
			if err == nil {
				l.roster.noteFolded(p, time.Since(began))
			}
			outcomes <- outcome{address, r, err}
		})
	}
	tryNext := func() { tryWithin(math.MaxInt) }

	for tryNext(); ; {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-overdue.C:
			l.parts.WithLabelValues("overdue").Inc()
			tryNext()
		case <-straggling:
			straggling = nil
			if len(tried) == 1 {
				l.parts.WithLabelValues("straggling").Inc()
				tryWithin(otherZoneLoad) // a spare with next to nothing to do
			}
		case o := <-outcomes:
			switch {
			case o.err == nil:
				for _, slower := range tried[:slices.Index(tried, o.address)] {
					l.roster.rest(slower)
				}
				return o.result, nil
			case o.address == "" || ctx.Err() != nil:
				return nil, o.err
			}
			l.parts.WithLabelValues("failed").Inc()
			l.failureLog.Do(func() {
				l.cfg.Logger.Info("another broker could not fold its part of a union read; asking the next", "broker", o.address, "error", o.err)
			})
			l.roster.rest(o.address)
			tryNext()
		}
	}
}

func (l *Loader) ask(ctx context.Context, address string, p *part) (*result, error) {
	if address == "" {
		l.parts.WithLabelValues("kept").Inc()
		return l.foldPart(ctx, p, nil)
	}
	l.parts.WithLabelValues("sent").Inc()
	reply, err := l.cfg.Call(ctx, address, partFormat.Marshal(p))
	if err != nil {
		return nil, err
	}
	r, err := decodeResult(p.Topic, reply)
	if err != nil {
		return nil, fmt.Errorf("its reply: %w", err)
	}
	return r, nil
}
