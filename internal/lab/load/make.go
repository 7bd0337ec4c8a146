package load

import (
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/prefetch"
)

// A producer keeps no bytes. An event is a function of its id and time, so it
// is planned when it falls due, and made each time that it is sent. Bytes that
// waited for their acknowledgement would fill the cache many times over.

// bench is where requests are made. Producers borrow one, so that it is in the cache.
type bench struct {
	source  larkfield.Source
	room    []byte // for one request's records; it grows after one that did not fit
	batches []wire.Batch
	frame   []byte
	acks    *histogram
}

func (r *run) newBench() any {
	return &bench{acks: r.acks.sharedShard()}
}

// plan adds the events that are due. Those that find the buffer full stay due.
func (p *producer) plan(s *slot, until time.Duration, at *bench) {
	// The queues are not in the cache, so a few are asked for before any is used.
	var planned [32]ref
	for n := len(planned); n == len(planned); {
		for n = 0; n < len(planned) && p.buffered < s.maxBuffered(); n++ {
			due, topic, ok := s.take(until)
			if !ok {
				break
			}
			plan := at.source.Plan(p.family.topics[topic].Feed, larkfield.ID{Producer: p.history.ID, N: p.made})
			queue := int32(p.family.firstOf[topic]) + plan.Partition
			prefetch.ForWrite(&p.queues[queue])
			planned[n] = p.hold(held{plan: plan, timestampMs: p.run.timestampMs(due), topic: int32(topic), queue: queue})
			p.made++
		}
		for _, event := range planned[:n] {
			p.enqueue(event)
		}
	}
}

// make writes the batch that starts at an event. The first time, it takes all
// that follows in the queue and fits, and is closed.
func (p *producer) make(first ref, at *bench, room []byte) wire.Batch {
	b, made := &p.held[first], wire.BatchIn(room)
	feed, last := p.family.topics[b.topic].Feed, first
	for event := first; event != none && made.Size() < maxBatchBytes; event = p.held[event].next {
		e := &p.held[event]
		made.Add(at.source.MakePlanned(feed, e.plan, e.timestampMs))
		if last = event; event == b.last {
			break
		}
	}
	if q := &p.queues[b.queue]; b.last == none {
		b.last, b.sequence = last, q.sequence
		q.sequence, q.unsent, q.closed = q.sequence+made.Count, p.held[last].next, q.closed+1
	}
	return made
}
