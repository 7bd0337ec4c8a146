package kafka

// Decompressing and parsing the batches of a Produce, within the room that package admission gives.

import (
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// inflate checks a request that has compressed batches, and returns by how much it grew.
func (c *conn) inflate(r *request) (grownBytes int, err error) {
	if maxBytes, ok := c.admission.MayInflate(len(r.body)); ok {
		grownBytes, err = c.inflateTo(r, maxBytes)
		if !errors.Is(err, errTrial) {
			return grownBytes, err
		}
	}

	if err := c.admission.AwaitInflation(c.reading); err != nil {
		return 0, err
	}
	defer c.admission.EndInflation()
	// All that waited here were within their quota when they were read.
	if c.admission.MuteForDebt(r.who.quotas, quota.Produce) {
		c.admission.AwaitUnmuted(c.reading)
		r.who = c.withQuotas(r.who)
	}
	return c.inflateTo(r, admission.MaxInflatedBytes)
}

var errTrial = errors.New("the request grows beyond its trial")

// inflateTo leaves the request as it was if it fails with errTrial.
func (c *conn) inflateTo(r *request, maxBytes int) (grownBytes int, err error) {
	p := r.produce
	// The whole is reserved for a trial too, since that bounds how many decoders there are.
	if p.inflated, err = c.admission.Reserve(c.writing, admission.Inflated, admission.MaxInflatedBytes); err != nil {
		return 0, err
	}
	began := r.startWork()
	inflatedBytes, grownBytes, err := p.check(maxBytes)
	r.endWork(began, len(p.Batches))
	if err != nil {
		p.inflated.Release()
		return 0, err
	}
	p.inflated.Resize(inflatedBytes)
	p.excess = c.admission.NoteInflated(len(r.body), min(inflatedBytes, grownBytes))
	return grownBytes, nil
}

// deflate undoes inflate. A second call does nothing.
func (p *produceCall) deflate() {
	p.inflated.Release()
	p.excess.Release()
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
	trial := maxBytes < admission.MaxInflatedBytes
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
			b.Batch, b.Err = record.Parse(wire, admission.MaxInflatedBytes)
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
			if tooLarge && left < admission.MaxInflatedBytes {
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
		case inflatedBytes-before+b.Swell > admission.MaxInflatedBytes:
			b.Err = errSwelling
		case inflatedBytes+b.Swell > admission.MaxInflatedBytes:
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
