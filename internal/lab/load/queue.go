package load

import (
	"context"
	"iter"
	"slices"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/prefetch"
)

// queue is one producer's unacknowledged events for one partition: the batches
// that have been sent, and then the events that have not.
//
// Its batches in flight are all on one connection, and are among the five
// that start at head, because a broker remembers no more. After a failure
// nothing is sent until all are back; then sending starts again from head.
type queue struct {
	head, unsent, tail ref
	sequence           int32 // of the next batch to be closed
	leader             uint16
	sentTo             uint16
	closed, inFlight   uint8   // batches
	listed             bool    // in some broker's ready list
	halted             bool    // by a failure, until resume
	_                  [8]byte // to half a cache line
}

// ref is a place in producer.held. With pointers, the collector would have
// millions of queues to scan.
type ref int32

const none ref = 0

// held is an unacknowledged event.
type held struct {
	plan         larkfield.Plan
	timestampMs  int64
	topic, queue int32 // by the family's numbering
	next         ref

	// The rest is about the batch that starts with this event. It has a last
	// event once it has been sent, and must then never change.
	last     ref
	sequence int32
	inFlight bool
	acked    bool
	doubtful bool // an attempt may have been written
	_        [8]byte
}

func (p *producer) hold(e held) ref {
	p.buffered++
	if n := len(p.free); n > 0 {
		event := p.free[n-1]
		p.held[event], p.free = e, p.free[:n-1]
		return event
	}
	p.held = append(p.held, e)
	return ref(len(p.held) - 1)
}

func (p *producer) enqueue(event ref) {
	index := p.held[event].queue
	q := &p.queues[index]
	if q.tail == none {
		q.head = event
	} else {
		p.held[q.tail].next = event
	}
	if q.tail = event; q.unsent == none {
		q.unsent = event
	}
	p.list(index)
}

// batch yields the events of a closed batch.
func (p *producer) batch(first ref) iter.Seq[ref] {
	return func(yield func(ref) bool) {
		for event := first; yield(event) && event != p.held[first].last; {
			event = p.held[event].next
		}
	}
}

func (p *producer) afterBatch(first ref) ref { return p.held[p.held[first].last].next }

// release forgets the acknowledged batches at the queue's head.
func (p *producer) release(q *queue) {
	for ; q.head != none && p.held[q.head].acked; q.head = p.afterBatch(q.head) {
		q.closed--
		for event := range p.batch(q.head) {
			p.free = append(p.free, event)
		}
	}
	if q.head == none {
		q.tail = none
	}
}

// sendable returns the first event of the batch that may be sent now, if any.
func (p *producer) sendable(q *queue) ref {
	if q.halted || q.inFlight > 0 && q.sentTo != q.leader {
		return none
	}
	if q.inFlight == q.closed && q.closed < maxInFlight {
		return q.unsent // the usual answer, without a look at older events, which have left the cache
	}
	for first, n := q.head, 0; first != none && n < maxInFlight; first, n = p.afterBatch(first), n+1 {
		if b := &p.held[first]; !b.inFlight && !b.acked {
			return first
		}
	}
	return none
}

func (p *producer) list(index int32) {
	if q := &p.queues[index]; !q.listed && p.sendable(q) != none {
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

// prefetchReady is for queues that have waited for a free place since an earlier tick.
func (p *producer) prefetchReady(to *broker) {
	const most = 64
	ready := to.ready[:min(len(to.ready), most)]
	for _, index := range ready {
		prefetch.ForWrite(&p.queues[index])
	}
	for _, index := range ready {
		prefetch.ForWrite(&p.held[p.queues[index].unsent])
	}
}

// send fills the broker's free places with requests.
func (p *producer) send(ctx context.Context, to *broker, at *bench) {
	if p.broken || to.link == nil && to.inFlight > 0 {
		return // or a batch on a new connection could overtake one that is failing with the old
	}
	for len(to.ready) > 0 && to.inFlight < maxInFlight {
		p.prefetchReady(to)
		r := to.newRequest()
		size, taken := 0, 0
		at.batches = at.batches[:0]
		for _, index := range to.ready {
			if size >= maxRequestBytes {
				break
			}
			taken++
			q := &p.queues[index]
			if first := p.sendable(q); first != none && q.leader == to.index {
				made := p.make(first, at, at.room[min(size, len(at.room)):])
				p.held[first].inFlight = true
				q.inFlight, q.sentTo = q.inFlight+1, to.index
				r.batches = append(r.batches, sent{first: first, queue: index, made: int32(len(at.batches))})
				at.batches, size = append(at.batches, made), size+made.Size()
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
			slices.SortFunc(r.batches, func(a, b sent) int { return int(a.queue - b.queue) })
		}
		p.post(ctx, to, r, at)
		if size > len(at.room) {
			at.room = make([]byte, 2*size)
		}
	}
}
