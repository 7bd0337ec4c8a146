package load

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/lab/larkfield"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/lab/wire"
)

// queue is one producer's unacknowledged batches for one partition.
//
// Its batches in flight are all on one connection, and are among the five
// that start at head, because a broker remembers no more. After a failure
// nothing is sent until all are back; then sending starts again from head.
type queue struct {
	head, tail *batch
	sequence   int32 // of the next event
	leader     uint16
	sentTo     uint16
	inFlight   uint8
	listed     bool // in some broker's ready list
	halted     bool // by a failure, until resume
}

type batch struct {
	wire.Batch
	next     *batch
	queue    int32
	sequence int32
	events   []uint32

	closed   bool // sent at least once, so it must never change
	inFlight bool
	acked    bool
	doubtful bool // an attempt may have been written
}

const maxSpareBytes, maxSpares = 2 << 10, 1000

type retry struct {
	queue int32
	at    time.Time
}

func (p *producer) add(index int32, id larkfield.ID, e *larkfield.Event) {
	q := &p.queues[index]
	if q.tail == nil || q.tail.closed || q.tail.Size() >= maxBatchBytes {
		var b *batch
		if n := len(p.spare); n > 0 {
			b, p.spare = p.spare[n-1], p.spare[:n-1]
			b.Reset()
		} else {
			b = new(batch)
		}
		*b = batch{Batch: b.Batch, queue: index, sequence: q.sequence, events: b.events[:0]}
		if q.tail == nil {
			q.head = b
		} else {
			q.tail.next = b
		}
		q.tail = b
	}
	q.tail.Add(e)
	q.tail.events = append(q.tail.events, id.N)
	q.sequence++
	p.buffered++
	p.list(index)
}

// recycle keeps only small batches. Otherwise every spare would in time have
// held the busiest partition's batch, and kept its size.
func (p *producer) recycle(b *batch) {
	if b.Size() <= maxSpareBytes && len(p.spare) < maxSpares {
		p.spare = append(p.spare, b)
	}
}

// sendable returns the batch that may be sent now, if any.
func (q *queue) sendable() *batch {
	if q.halted || q.inFlight > 0 && q.sentTo != q.leader {
		return nil
	}
	for b, n := q.head, 0; b != nil && n < maxInFlight; b, n = b.next, n+1 {
		if !b.inFlight && !b.acked {
			return b
		}
	}
	return nil
}

func (p *producer) list(index int32) {
	if q := &p.queues[index]; !q.listed && q.sendable() != nil {
		q.listed = true
		p.brokers[q.leader].ready = append(p.brokers[q.leader].ready, index)
	}
}

// relist moves waiting queues to their new leaders, so that none is left behind a broker that hangs.
func (p *producer) relist() {
	var waiting []int32
	for _, b := range p.brokers {
		waiting, b.ready = append(waiting, b.ready...), b.ready[:0]
	}
	for _, index := range waiting {
		p.queues[index].listed = false
		p.list(index)
	}
}

// send fills the broker's free places with requests.
func (p *producer) send(ctx context.Context, to *broker) {
	if to.link == nil && to.inFlight > 0 {
		return // or a batch on a new connection could overtake one that is failing with the old
	}
	for len(to.ready) > 0 && to.inFlight < maxInFlight {
		r := to.newRequest()
		size, taken := 0, 0
		for _, index := range to.ready {
			if size >= maxRequestBytes {
				break
			}
			taken++
			q := &p.queues[index]
			if b := q.sendable(); b != nil && q.leader == to.index {
				b.closed, b.inFlight = true, true
				q.inFlight, q.sentTo = q.inFlight+1, to.index
				r.batches, size = append(r.batches, b), size+b.Size()
			}
		}
		for i := range taken {
			p.queues[to.ready[i]].listed = false
			p.list(to.ready[i])
		}
		to.ready = slices.Delete(to.ready, 0, taken)
		if len(r.batches) == 0 {
			to.spare = append(to.spare, r)
			continue
		}
		if len(p.family.topics) > 1 {
			slices.SortFunc(r.batches, func(a, b *batch) int { return int(a.queue - b.queue) })
		}
		p.post(ctx, to, r)
	}
}

// settle applies what came back for a request.
func (p *producer) settle(r *request) {
	to := r.link.broker
	to.inFlight--
	if r.err != nil {
		p.run.trouble("produce", r.err)
		to.drop(r.link)
	}
	events, batches, oldestMs := 0, 0, int64(math.MaxInt64)
	for i, b := range r.batches {
		index := b.queue
		q, partition, item := &p.queues[index], p.family.partitions[index], &r.Items[i]
		b.inFlight = false
		q.inFlight--
		switch {
		case r.err != nil:
			b.doubtful, q.halted = true, true
		case item.Code != 0:
			partition.Failed(item.Code, item.Offset)
			p.refused(q, b, partition, kerr.TypedErrorForCode(item.Code))
			q.halted = true
		default:
			for n, event := range b.events {
				partition.Acked(item.Offset+int64(n), larkfield.ID{Producer: p.history.ID, N: event}, b.FirstMs)
			}
			events, batches, b.acked = events+len(b.events), batches+1, true
			oldestMs = min(oldestMs, b.FirstMs)
			for q.head != nil && q.head.acked {
				p.recycle(q.head)
				q.head = q.head.next
			}
			if q.head == nil {
				q.tail = nil
			}
		}
		if q.halted && q.inFlight == 0 {
			p.retries = append(p.retries, retry{queue: index, at: time.Now().Add(retryBackoff)})
			select {
			case p.wantRoutes <- struct{}{}:
			default:
			}
		}
		p.list(index)
	}
	p.buffered -= events
	p.run.noteAck(oldestMs)
	p.run.acked.Add(int64(events))
	p.run.batches.Add(int64(batches))
	to.spare = append(to.spare, r)
}

// refused decides whether a batch that got an error is tried again.
func (p *producer) refused(q *queue, b *batch, partition *verify.Partition, err *kerr.Error) {
	p.run.trouble("produce", err)
	outOfOrder := err == kerr.OutOfOrderSequenceNumber || err == kerr.UnknownProducerID
	switch {
	case outOfOrder && b != q.head:
		// An earlier batch failed, so this one did leave a gap.
	case err.Retriable:
		b.doubtful = true
	default:
		if outOfOrder {
			p.run.checker.Violate(verify.Sequenced, "%v: producer id %d got %s for sequence %d, with all before it acknowledged",
				partition, p.identity.ID, err.Message, b.sequence)
		}
		if !b.doubtful && err != kerr.UnknownServerError {
			for _, event := range b.events {
				p.run.checker.Refused(larkfield.ID{Producer: p.history.ID, N: event})
			}
		}
		// A stock producer gives up here too, and its application starts another.
		p.broken = true
	}
}

// resume lets halted queues send again once they have backed off.
func (p *producer) resume(now time.Time) {
	for len(p.retries) > 0 && !now.Before(p.retries[0].at) {
		p.queues[p.retries[0].queue].halted = false
		p.list(p.retries[0].queue)
		p.retries = p.retries[1:]
	}
}
