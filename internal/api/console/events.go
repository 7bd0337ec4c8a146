package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// maxTailed partitions are followed at once. All of a large topic's would have
	// this broker read every other broker's segments.
	maxTailed = lane.Slots
	// eventsShown is about the most in one answer. A person reads no faster.
	eventsShown = 20
	// tailBytes bounds what one fetch takes of one partition.
	tailBytes = 256 << 10
	// tailPatience is how long the other partitions' events wait for a slow one's.
	tailPatience = 3 * time.Second
)

// A tail is the newest events of some partitions. It keeps no state in the
// broker: the page sends After back, to whichever one answers next.
type tail struct {
	From    int32           `json:"from"`
	To      int32           `json:"to"`
	After   []record.Offset `json:"after"`   // for each partition
	Sampled bool            `json:"sampled"` // some events since the last After were passed over
	Events  []event         `json:"events"`  // newest first
}

func (c *Console) tailEvents(r *http.Request, t *topic.Topic) (any, error) {
	ctx := r.Context()
	reply, err := c.parseTail(r, t)
	if err != nil {
		return nil, err
	}
	seeks := make([]read.Seek, len(reply.After))
	for i := range seeks {
		seeks[i] = read.Seek{Topic: t, Partition: reply.From + int32(i), Timestamp: read.Latest}
	}
	c.cfg.Reader.ListOffsets(ctx, seeks)
	var wants []read.PartitionFetch
	for i, s := range seeks {
		if s.Err != nil {
			return nil, s.Err
		}
		// A topic that was made again may end before After.
		if reply.After[i] = min(reply.After[i], s.Offset); reply.After[i] < s.Offset {
			wants = append(wants, read.PartitionFetch{Topic: t, Partition: s.Partition, MaxBytes: tailBytes})
		}
	}
	if len(wants) == 0 {
		return reply, nil
	}
	for i := range wants {
		at := wants[i].Partition - reply.From
		wants[i].Offset = max(reply.After[at], seeks[at].Offset-record.Offset(eventsShown/len(wants)))
		reply.Sampled = reply.Sampled || wants[i].Offset > reply.After[at]
	}
	// The layout is read after the ends, so it has the schemas of all these events,
	// unless one is younger than layoutLife.
	l, err := c.layout(ctx, t)
	if err != nil {
		return nil, err
	}
	d, err := newDecoder(l)
	if err != nil {
		return nil, err
	}
	end := func(partition int32) record.Offset { return seeks[partition-reply.From].Offset }
	err = c.fetch(ctx, wants, end, func(partition int32, offset record.Offset, r *record.Record) {
		reply.Events, reply.After[partition-reply.From] = append(reply.Events, d.event(partition, offset, r)), offset+1
	})
	slices.SortFunc(reply.Events, func(a, b event) int {
		return cmp.Or(cmp.Compare(b.Timestamp, a.Timestamp), cmp.Compare(b.Offset, a.Offset))
	})
	return reply, err
}

func (c *Console) parseTail(r *http.Request, t *topic.Topic) (*tail, error) {
	from, to, err := partitionRange(r, t)
	if err != nil {
		return nil, err
	}
	if to-from > maxTailed && !r.URL.Query().Has("from") {
		s, err := c.recentSurvey(r.Context(), t)
		if err != nil {
			return nil, err
		}
		from = min(s.lively, to-1)
	}
	to = min(to, from+maxTailed)
	reply := &tail{From: from, To: to, After: make([]record.Offset, to-from), Events: []event{}}
	if !r.URL.Query().Has("after") {
		return reply, nil
	}
	after := strings.Split(r.URL.Query().Get("after"), ",")
	for i, text := range after {
		offset, err := strconv.ParseUint(text, 10, 63)
		if err != nil || len(after) != len(reply.After) {
			return nil, fmt.Errorf("%w: after must have an offset for each of the %d partitions", errBadRequest, len(reply.After))
		}
		reply.After[i] = record.Offset(offset)
	}
	return reply, nil
}

// fetch visits each want's events up to its end, for as long as tailPatience allows.
func (c *Console) fetch(ctx context.Context, wants []read.PartitionFetch, end func(int32) record.Offset, visit func(int32, record.Offset, *record.Record)) error {
	for began := time.Now(); len(wants) > 0 && time.Since(began) < tailPatience && ctx.Err() == nil; {
		c.cfg.Reader.Fetch(ctx, wants, read.Limits{MinBytes: 1, MaxBytes: len(wants) * tailBytes, MaxWait: tailPatience / 10})
		for i := range wants {
			w := &wants[i]
			if errors.Is(w.Err, read.ErrOutOfRange) && w.Offset < w.LogStartOffset {
				w.Offset, w.Err = w.LogStartOffset, nil
			}
			for _, batch := range w.Batches {
				w.Err = cmp.Or(w.Err, record.Scan(batch.Built, func(offset record.Offset, r *record.Record) error {
					if offset += batch.Shift; w.Offset <= offset && offset < end(w.Partition) {
						visit(w.Partition, offset, r)
						w.Offset = offset + 1
					}
					return nil
				}))
				// A batch may also cover a hole after its last event.
				w.Offset = max(w.Offset, min(batch.End()+batch.Shift, end(w.Partition)))
			}
			if w.Err != nil {
				return w.Err
			}
		}
		wants = slices.DeleteFunc(wants, func(w read.PartitionFetch) bool { return w.Offset >= end(w.Partition) })
	}
	return nil
}
