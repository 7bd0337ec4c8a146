package read

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
)

// share cuts the wants' batches down to their own limits and to maxBytes in
// all, and returns what they then come to.
//
// When not everything fits, partitions take a batch each in turn, from a random
// one. Filling them in order would starve the last, for clients that always
// ask in the same order.
func share(wants []Want, maxBytes int) (total int) {
	fits := true
	for i := range wants {
		bytes := 0
		for _, b := range wants[i].Batches {
			bytes += len(b.Built)
		}
		total, fits = total+bytes, fits && bytes <= wants[i].MaxBytes
	}
	if fits && total <= maxBytes {
		return total
	}

	total = 0
	var open []int
	for i := range rotated(len(wants)) {
		if len(wants[i].Batches) > 0 {
			open = append(open, i)
		}
	}
	bytes := make([]int, len(wants))
	for round := 0; len(open) > 0; round++ {
		open = slices.DeleteFunc(open, func(i int) bool {
			w := &wants[i]
			batch, room := &w.Batches[round], min(w.MaxBytes-bytes[i], maxBytes-total)
			if len(batch.Built) > room {
				w.Batches = w.Batches[:round]
				if round > 0 || total > 0 && room <= record.HeaderBytes {
					return true
				}
				if *batch = clip(*batch, w.Offset, room); len(batch.Built) > room && total > 0 {
					return true
				}
				w.Batches = w.Batches[:1]
			}
			total, bytes[i] = total+len(batch.Built), bytes[i]+len(batch.Built)
			return round+1 == len(w.Batches)
		})
	}
	return total
}

// clip rebuilds a batch with as many records from offset as fit, and at least
// one. The broker joined these records, so it is for the broker to meet a limit
// that each of them was well within.
func clip(batch Shifted, offset record.Offset, maxBytes int) Shifted {
	const mostFraming = 40
	offset = max(offset, batch.First()+batch.Shift)
	builder := record.NewBuilder(nil, 0)
	err := record.Scan(batch.Built, func(o record.Offset, r *record.Record) error {
		if o+batch.Shift < offset {
			return nil
		}
		if builder.Len() > 0 && builder.Len()+len(r.Key)+len(r.Value)+len(r.Headers.Wire)+mostFraming > maxBytes {
			return record.Stop
		}
		builder.Add(r)
		return nil
	})
	if err != nil {
		return batch
	}
	if clipped, _, err := record.Cut(builder.Finish()); err == nil {
		return Shifted{clipped, offset}
	}
	return batch
}
