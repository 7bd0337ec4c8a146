package kafka

// A consumer is told the timestamp type that each event was written with, whatever its topic has now.

import (
	"slices"

	"github.com/tarnhq/tarn/internal/stream/read"
)

// markAppendTimes cuts the batches that brokers stamped anew, into one for each timestamp. Their
// headers may make the reply grow by what needs no reservation of memory, within the consumer's limits.
func (f *fetchCall) markAppendTimes() {
	spare := min(f.limits.MaxBytes-f.foundBytes(), smallReplyBytes)
	for i := range f.wants {
		w := &f.wants[i]
		if w.Err != nil || len(w.Batches) == 0 {
			continue
		}
		// The batches are asked too, since this broker may not have heard of a change yet.
		if !w.Topic.BeganWithAppendTime() && !slices.ContainsFunc(w.Batches, read.Shifted.HasOtherTimestampType) {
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
	size := 0
	for _, stored := range w.Batches {
		batches, err := stored.WithTimestampTypes(w.Offset-stored.Shift, w.Topic.IsAppendTime)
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
