package load

import (
	"time"

	"github.com/tarnhq/tarn/internal/lab/larkfield"
)

// A tray holds events between their making and their batches. Producers share
// trays, so that the buffers are in the cache.
type tray [16]struct {
	source larkfield.Source
	id     larkfield.ID
	event  *larkfield.Event
	queue  int32
}

// make adds the events that are due. Those that find the buffer full stay due.
func (p *producer) make(s *slot, until time.Duration) {
	t := p.run.trays.Get().(*tray)
	defer p.run.trays.Put(t)
	for n := len(t); n == len(t); {
		for n = 0; n < len(t) && p.buffered+n < s.maxBuffered(); n++ {
			due, topic, ok := s.take(until)
			if !ok {
				break
			}
			made := &t[n]
			made.id = larkfield.ID{Producer: p.history.ID, N: p.made}
			made.event = made.source.Make(p.family.topics[topic].Feed, made.id, p.run.timestampMs(due))
			made.queue = int32(p.family.firstOf[topic]) + made.event.Partition
			p.made++
		}
		p.warm(t, n)
		for i := range t[:n] {
			p.add(t[i].queue, t[i].id, t[i].event)
		}
	}
}

// warm reads what adding a tray's first n events will write. None of it is in
// the cache, and in so short a loop the misses overlap.
func (p *producer) warm(t *tray, n int) {
	for i := range t[:n] {
		p.warmed += byte(p.queues[t[i].queue].sequence)
	}
	for _, b := range p.spare[max(0, len(p.spare)-n):] {
		p.warmed += b.Warm() + byte(b.events[0])
	}
}
