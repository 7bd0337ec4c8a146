package kafka

// The type of a timestamp is not stored: a consumer is told the one that the topic has now,
// unless it is from before the topic got LogAppendTime. Each record keeps the time that it was stored with.

import (
	"time"

	"github.com/tarnhq/tarn/internal/stream/read"
)

// markAppendTimes cuts the batches of LogAppendTime topics anew, into one for each timestamp. Their
// headers may make the reply grow by what needs no claim of memory, within the consumer's limits.
func (f *fetchCall) markAppendTimes() {
	spare := min(f.limits.MaxBytes-f.foundBytes(), smallReplyBytes)
	for i := range f.wants {
		w := &f.wants[i]
		if w.Err != nil || len(w.Batches) == 0 || !w.Topic.Config.UsesAppendTime() {
			continue
		}
		found := read.SizeOf(w.Batches)
		growth := max(0, min(spare, w.MaxBytes-found))
		w.Batches, w.Err = asAppendTime(w, found+growth)
		spare -= read.SizeOf(w.Batches) - found
	}
}

// asAppendTime returns as many of w's records as fit maxBytes, and at least one batch.
func asAppendTime(w *read.PartitionFetch, maxBytes int) (marked []read.Shifted, _ error) {
	size, sinceMs := 0, w.Topic.AppendTimeMs
	if sinceMs > time.Now().UnixMilli() {
		sinceMs = 0 // the broker that changed the topic had a wrong clock
	}
	for _, stored := range w.Batches {
		batches, err := stored.AsAppendTime(w.Offset-stored.Shift, sinceMs)
		if err != nil {
			return nil, err
		}
		for _, batch := range batches {
			size += len(batch)
			if size > maxBytes && len(marked) > 0 {
				return marked, nil
			}
			marked = append(marked, read.Shifted{Built: batch, Shift: stored.Shift})
		}
	}
	return marked, nil
}
