package load

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/lab/prefetch"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// stretch is a fetcher's positions in one topic, by partition.
type stretch struct {
	first     int32
	positions []*position // with gaps
}

func stretchesOf(positions []*position) map[string]*stretch {
	byTopic := map[string]*stretch{}
	for _, at := range positions {
		p := at.cursor.Partition
		if byTopic[p.Topic.Name] == nil {
			byTopic[p.Topic.Name] = &stretch{first: p.Index}
		}
		byTopic[p.Topic.Name].first = min(byTopic[p.Topic.Name].first, p.Index)
	}
	for _, at := range positions {
		s := byTopic[at.cursor.Partition.Topic.Name]
		i := int(at.cursor.Partition.Index - s.first)
		s.positions = append(s.positions, make([]*position, max(0, i+1-len(s.positions)))...)
		s.positions[i] = at
	}
	return byTopic
}

// at returns nil for a partition that the fetcher does not read. So does a nil stretch.
func (s *stretch) at(partition int32) *position {
	if s == nil || partition < s.first || int(partition-s.first) >= len(s.positions) {
		return nil
	}
	return s.positions[partition-s.first]
}

// arrival is one partition's records in a reply.
type arrival struct {
	at  *position
	got *wire.Fetched
}

func (f *fetcher) receive(topic string, some []wire.Fetched) {
	defer func(began time.Time) { f.effort.checking += time.Since(began) }(time.Now())
	positions := f.byTopic[topic]
	for i := range some {
		got := &some[i]
		if got.Code == 0 && len(got.Batches) == 0 && got.Replica < 0 {
			continue
		}
		switch at := positions.at(got.Partition); {
		case at == nil:
			f.run.checker.Violate(verify.WellFormed, "%s sent %s/%d unasked", f.address, topic, got.Partition)
		case got.Code == kerr.OffsetOutOfRange.Code:
			f.expired = append(f.expired, at)
		case got.Code != 0:
			f.refusal = kerr.ErrorForCode(got.Code)
		case got.Replica >= 0:
			at.replica.Store(new(got.Replica))
			f.redirected = true
		default:
			f.arrivals = append(f.arrivals, arrival{at, got})
		}
	}
	f.deliverAll()
}

// noteLatencies counts events as consumed when their whole reply has come, because a stock consumer hands over none before.
func (f *fetcher) noteLatencies() {
	nowMs := f.run.team.now().UnixMilli()
	for _, sentMs := range f.sentMs {
		f.sink.latency.add(nowMs-sentMs, 1)
		if nowMs-sentMs > maxLatencyP99.Milliseconds() {
			f.run.late.add(sentMs)
		}
	}
	for _, sentMs := range f.stockSentMs {
		f.sink.stockLatency.add(nowMs-sentMs, 1)
	}
	f.sentMs, f.stockSentMs = f.sentMs[:0], f.stockSentMs[:0]
}

// deliverAll has the arrivals judged, and only then lets others see how far it has read.
func (f *fetcher) deliverAll() {
	for i, a := range f.arrivals {
		// A position leads to its partition, and that to its marks: three misses, each started in time.
		ahead := f.arrivals[i:]
		if len(ahead) > 2 {
			prefetch.ForWrite(ahead[2].at)
		}
		if len(ahead) > 1 {
			prefetch.ForWrite(ahead[1].at.place)
			ahead[1].at.cursor.Partition.PrefetchForReader()
		}
		a.at.cursor.Partition.PrefetchMark(a.at.cursor.Next)
		f.deliver(a.at, a.got)
	}
	f.reply.Judge()
	for _, a := range f.arrivals {
		a.at.publish()
	}
	f.arrivals = f.arrivals[:0]
}

func (f *fetcher) deliver(at *position, got *wire.Fetched) {
	asked := at.cursor.Next
	// What the group had before a rebalance is checked again, but counted once.
	fresh, events := asked, int64(0)
	if at.place != nil {
		fresh = at.place.reached.Load()
	}
	err := f.scanner.Scan(got.Batches, func(offset int64, e *larkfield.Event) {
		if offset < asked && at.cursor.Next == asked {
			return // the first batch may start early
		}
		producer := f.reply.Add(&at.cursor, offset, e)
		if offset < fresh || producer == nil {
			return
		}
		events++
		if f.sink.latency != nil {
			f.sentMs = append(f.sentMs, e.TimestampMs)
			if producer.Stock.Load() {
				f.stockSentMs = append(f.stockSentMs, e.TimestampMs)
			}
		}
	})
	if err != nil {
		f.run.checker.Violate(verify.WellFormed, "%v from %s: %v", at.cursor.Partition, f.address, err)
	}
	if err == nil && f.scanner.End > at.cursor.Next {
		f.reply.Judge()
		at.cursor.Pass(f.scanner.End)
	}
	if at.cursor.Next > max(asked, got.HighWatermark) {
		f.run.checker.Violate(verify.EndOffset, "%v: %s sent offset %d with a high watermark of %d",
			at.cursor.Partition, f.address, at.cursor.Next-1, got.HighWatermark)
	}
	f.sink.events.Add(events)
}

func (at *position) publish() {
	at.next.Store(at.cursor.Next)
	if at.place != nil && at.cursor.Next > at.place.reached.Load() {
		at.place.reached.Store(at.cursor.Next)
	}
}
