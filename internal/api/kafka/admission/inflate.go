package admission

// What a client sends uncompressed is slowed by its own network. What it compresses a
// thousandfold is not: a quarter of a megabyte a second keeps four cores busy, and
// everybody else waits for a core at each step. So on a broker that has other tenants,
// each may have only so much in flight beyond what ordinary compression explains.
//
// What a request grows to is known only once it is decompressed. So it is first tried up to a small size
// (MayInflate). Only if that is not enough does it wait for its tenant's turn (AwaitInflation).

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// MaxInflatedBytes bounds what one request, and so one batch, decompresses to.
	MaxInflatedBytes = 32 << 20
	// ordinaryGrowth is the ratio of compression up to which there is no excess.
	ordinaryGrowth = 16
	// trialBytes is the excess to which a request is decompressed before it must take its turn.
	trialBytes = 1 << 20

	// A batch cannot be split between segments, so a huge one is a long upload, for which
	// all behind it in its lane wait. An excess from hugeExcess on therefore goes on counting
	// after its request, for a second for each hugeExcess, so that the lane is mostly free.
	hugeExcess = 8 << 20
)

// An excess is what a tenant's requests in flight have grown to beyond ordinaryGrowth.
type excess struct {
	bytes atomic.Int64
	turn  chan struct{} // for the one request that is next to add much to it
	fell  chan struct{}
}

func (e *excess) remove(bytes int) {
	e.bytes.Add(-int64(bytes))
	select {
	case e.fell <- struct{}{}:
	default:
	}
}

// await returns with the turn, once the excess is below most.
func (e *excess) await(ctx context.Context, most int64) error {
	select {
	case e.turn <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	for e.bytes.Load() >= most {
		select {
		case <-e.fell:
		case <-ctx.Done():
			e.endTurn()
			return ctx.Err()
		}
	}
	return nil
}

func (e *excess) endTurn() { <-e.turn }

// MayInflate returns how far a request may be decompressed at once. If it may not
// be at all, or turns out to need more, it must go through AwaitInflation.
func (c *Conn) MayInflate(wireBytes int) (maxBytes int, ok bool) {
	if c.controller.tenants.count.Load() == 1 {
		return MaxInflatedBytes, true // there is nobody to be fair to
	}
	mine := &c.tenant.excess
	if len(mine.turn) > 0 || mine.bytes.Load() >= c.controller.mostExcess() {
		return 0, false
	}
	return min(wireBytes*ordinaryGrowth+trialBytes, MaxInflatedBytes), true
}

// AwaitInflation waits until a request may be decompressed to MaxInflatedBytes. It fails only when ctx ends.
// Otherwise call EndInflation, after NoteInflated, so that the tenant's next request sees this one's excess.
func (c *Conn) AwaitInflation(ctx context.Context) error {
	began := time.Now()
	if err := c.tenant.excess.await(ctx, c.controller.mostExcess()); err != nil {
		return err
	}
	if waited := time.Since(began); waited >= noticedWait {
		c.reportSlowed(waited)
	}
	return nil
}

// EndInflation passes the turn on to the tenant's next request.
func (c *Conn) EndInflation() { c.tenant.excess.endTurn() }

func (a *Controller) mostExcess() int64 { return int64(a.budgets[Inflated].bytes / modestShare) }

// An Inflation is one request's part of its tenant's excess. The zero Inflation holds nothing.
type Inflation struct {
	of    *excess
	bytes int
}

// NoteInflated counts a request that has been decompressed against its tenant, until Release.
func (c *Conn) NoteInflated(wireBytes, grownBytes int) Inflation {
	bytes := max(0, grownBytes-wireBytes*ordinaryGrowth)
	c.tenant.excess.bytes.Add(int64(bytes))
	return Inflation{&c.tenant.excess, bytes}
}

// Release says that the request is no longer in flight. A second call does nothing.
func (i *Inflation) Release() {
	switch of, bytes := i.of, i.bytes; {
	case bytes >= hugeExcess:
		time.AfterFunc(time.Duration(bytes)*time.Second/hugeExcess, func() { of.remove(bytes) })
	case bytes > 0:
		of.remove(bytes)
	}
	*i = Inflation{}
}
