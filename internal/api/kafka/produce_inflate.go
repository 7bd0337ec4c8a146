package kafka

// What a client sends uncompressed is slowed by its own network. What it compresses a
// thousandfold is not: a quarter of a megabyte a second keeps four cores busy, and
// everybody else waits for a core at each step. So on a broker that has other tenants,
// each may have only so much in flight beyond what ordinary compression explains.

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/quota"
)

const (
	// maxInflatedBytes bounds what one request, and so one batch, decompresses to.
	maxInflatedBytes = 32 << 20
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

// inflate checks a request that has compressed batches, and returns by how much it grew.
func (c *conn) inflate(r *request) (grownBytes int, err error) {
	mine, most := &c.tenant.excess, int64(c.server.inflated.bytes/modestShare)
	r.produce.tenant = c.tenant
	if c.server.tenants.count.Load() == 1 {
		return c.inflateTo(r, maxInflatedBytes)
	}
	if len(mine.turn) == 0 && mine.bytes.Load() < most {
		grownBytes, err = c.inflateTo(r, min(len(r.body)*ordinaryGrowth+trialBytes, maxInflatedBytes))
		if err != errTrial {
			return grownBytes, err
		}
	}

	began := time.Now()
	if err := mine.await(c.reading, most); err != nil {
		return 0, err
	}
	defer mine.endTurn()
	if waited := time.Since(began); waited >= noticedWait {
		c.server.offenders.slowed(c.tenant.name, fairShare, waited)
	}
	// All that waited here were within their quota when they were read.
	if c.muteForDebt(r.who, quota.Produce) {
		c.awaitUnmuted()
		r.who = c.withQuotas(r.who)
	}
	return c.inflateTo(r, maxInflatedBytes)
}

var errTrial = errors.New("the request grows beyond its trial")

// inflateTo leaves the request as it was if it fails with errTrial.
func (c *conn) inflateTo(r *request, maxBytes int) (grownBytes int, err error) {
	p := r.produce
	// The whole is claimed for a trial too, since that bounds how many decoders there are.
	if p.inflated, err = c.claim(c.writing, c.server.inflated, maxInflatedBytes); err != nil {
		return 0, err
	}
	began := r.startWork()
	inflatedBytes, grownBytes, err := p.check(maxBytes)
	r.endWork(began, len(p.Batches))
	if err != nil {
		p.inflated.release()
		return 0, err
	}
	p.inflated.resize(inflatedBytes)
	p.excessBytes = max(0, min(inflatedBytes, grownBytes)-len(r.body)*ordinaryGrowth)
	c.tenant.excess.bytes.Add(int64(p.excessBytes))
	return grownBytes, nil
}

// deflate undoes inflate. A second call does nothing.
func (p *produceCall) deflate() {
	p.inflated.release()
	switch t, bytes := p.tenant, p.excessBytes; {
	case bytes >= hugeExcess:
		time.AfterFunc(time.Duration(bytes)*time.Second/hugeExcess, func() { t.excess.remove(bytes) })
	case bytes > 0:
		t.excess.remove(bytes)
	}
	p.tenant = nil
	p.excessBytes = 0
}

func (p *produceCall) compressed() bool {
	for i := range p.Batches {
		if b := &p.Batches[i]; b.Err == nil && record.Compressed(b.Records) {
			return true
		}
	}
	return false
}

// check parses the batches. It returns the memory that decompressing took and swelling will, and by how
// much they grew. A batch that proved too large grew to the limit before it was refused.
func (p *produceCall) check(maxBytes int) (inflatedBytes, grownBytes int, _ error) {
	trial := maxBytes < maxInflatedBytes
	defer func() { p.sent = emptied(p.sent) }()
	left := maxBytes
	for i := range p.Batches {
		b := &p.Batches[i]
		wire, before := b.Records, inflatedBytes
		if trial {
			p.sent = append(p.sent, wire)
		}
		switch {
		case b.Err != nil:
		case !record.Compressed(wire):
			b.Batch, b.Err = record.Parse(wire, maxInflatedBytes)
		default:
			b.Batch, b.Err = record.Parse(wire, left)
			tooLarge := errors.Is(b.Err, record.ErrTooLarge)
			if tooLarge && trial {
				// Put every batch back as it came, to be parsed again in its tenant's turn.
				b.Err = nil
				for i, wire := range p.sent {
					p.Batches[i].Batch = record.Batch{Records: wire}
				}
				return 0, 0, errTrial
			}
			if tooLarge {
				grownBytes += left
			} else {
				grownBytes += max(0, record.HeaderBytes+len(b.Records)-len(wire))
			}
			if tooLarge && left < maxInflatedBytes {
				b.Err = errInflation
			}
			if b.Err != nil {
				// A request full of bombs gets twice the work of one, and no more.
				b.Records, left = nil, left/2
			}
			inflatedBytes += cap(b.Records)
			left -= len(b.Records)
		}

		// Joining its records to others' can make a batch larger, which takes from the same room.
		switch {
		case b.Err != nil || b.Swell == 0:
		case inflatedBytes-before+b.Swell > maxInflatedBytes:
			b.Err = errSwelling
		case inflatedBytes+b.Swell > maxInflatedBytes:
			b.Err = errInflation
		default:
			inflatedBytes += b.Swell
		}
		if b.Err != nil {
			noteUnsequenced(b, wire)
		}
	}
	return inflatedBytes, grownBytes, nil
}

var errSwelling = fmt.Errorf("%w: it has too many records whose timestamps are far apart", record.ErrTooLarge)
