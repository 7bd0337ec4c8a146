package read

import (
	"math/rand/v2"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
)

// DefaultPartitionBytes is what Java, librdkafka, franz-go, Sarama, kafka-python
// and KafkaJS ask of a partition unless they are told otherwise.
const DefaultPartitionBytes = 1 << 20

// maxJoinedRecords bounds a batch that Join makes. KafkaJS passes a batch's records as the
// arguments of one call, which fails from about 125,000, and an older Sarama takes 131,070.
const maxJoinedRecords = 50_000

// share cuts the wants' batches down to their own limits and to maxBytes in
// all, and returns what they then come to.
//
// When not everything fits, partitions take a batch each in turn, in a random
// order. Any fixed one would starve a partition behind a neighbour with large records.
//
// As in Kafka, one record may be larger than its partition's limit. It need not
// come first, unless it is also larger than what is left of the reply. So may one record of
// each partition that has the default limit: Kafka would send them compressed, and within it.
func share(wants []PartitionFetch, maxBytes int) (total int) {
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
	first := drawFirst(wants)
	for n := range wants {
		if i := (first + n) % len(wants); len(wants[i].Batches) > 0 {
			open = append(open, i)
		}
	}
	if len(open) > 2 {
		rest := open[1:]
		rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	}
	excepted := false // a record has been let past a limit that somebody chose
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
				*batch = clip(*batch, w.Offset, room)
				if len(batch.Built) > room {
					chosen := w.MaxBytes != DefaultPartitionBytes
					if total > 0 && (chosen && excepted || len(batch.Built) > maxBytes-total) {
						return true
					}
					excepted = excepted || chosen
				}
				w.Batches = w.Batches[:1]
			}
			total, bytes[i] = total+len(batch.Built), bytes[i]+len(batch.Built)
			return round+1 == len(w.Batches)
		})
	}
	return total
}

// drawFirst picks a want by the size of its first batch, since large ones are the least likely to fit later.
func drawFirst(wants []PartitionFetch) (first int) {
	total := 0
	for i := range wants {
		if batches := wants[i].Batches; len(batches) > 0 {
			size := len(batches[0].Built)
			total += size
			if rand.IntN(total) < size {
				first = i
			}
		}
	}
	return first
}

// clip rebuilds a batch with as many records from offset as fit, and at least
// one. The broker joined these records, so it is for the broker to meet a limit
// that each of them was well within.
func clip(batch Shifted, offset record.Offset, maxBytes int) Shifted {
	if batch.IsMarker() {
		return batch
	}
	offset = max(offset, batch.First()+batch.Shift)
	builder := record.NewBuilder(nil, 0)
	full := false
	err := record.Scan(batch.Built, func(o record.Offset, r *record.Record) error {
		if o+batch.Shift < offset {
			return nil
		}
		full = builder.Len() > 0 && builder.Len()+mostBytes(r) > maxBytes
		if full {
			return record.Stop
		}
		builder.SkipTo(o + batch.Shift - offset)
		builder.Add(r)
		return nil
	})
	if err != nil {
		return batch
	}
	built, rest, err := record.Cut(builder.Finish())
	if err != nil {
		return batch
	}
	clipped := Shifted{built, offset}
	if !full && len(rest) == 0 {
		// It has the last record, so it keeps any hole that was covered after that.
		clipped.stretchTo(batch.end())
	}
	return clipped
}

// Join makes w's answer obey a smaller limit than it was read with, and keeps as much
// of it as Kafka's rule allows: one batch may pass the limit, if it is the only one.
// The answer does not grow. Join reports whether it had more records than one batch may.
func (w *PartitionFetch) Join(limit int) (crowded bool) {
	size, fitting := 0, 0
	for _, b := range w.Batches {
		size += len(b.Built)
		if size <= limit {
			fitting++
		}
	}
	if fitting == len(w.Batches) || len(w.Batches) == 1 {
		return false
	}
	crowded = w.Next()-w.Offset > maxJoinedRecords
	joined, err := join(w.Batches, size)
	if err != nil || len(joined.Built) <= limit {
		w.Batches = w.Batches[:max(fitting, 1)]
		return crowded
	}
	w.Batches = append(w.Batches[:0], joined)
	return crowded
}

// join returns one batch of at most maxBytes and maxJoinedRecords, with the first records of batches.
func join(batches []Shifted, maxBytes int) (Shifted, error) {
	builder := record.NewBuilder(make([]byte, 0, maxBytes), 0)
	builder.AnySize()
	full, records := false, 0
	for i := 0; i < len(batches) && !full; i++ {
		err := record.Scan(batches[i].Built, func(offset record.Offset, r *record.Record) error {
			full = records == maxJoinedRecords || records > 0 && builder.Len()+mostBytes(r) > maxBytes
			if full {
				return record.Stop
			}
			records++
			builder.SkipTo(offset + batches[i].Shift)
			builder.Add(r)
			return nil
		})
		if err != nil {
			return Shifted{}, err
		}
	}
	// There is a rest if some timestamps or offsets are too far apart to share a batch.
	built, rest, err := record.Cut(builder.Finish())
	joined := Shifted{Built: built}
	if err == nil && !full && len(rest) == 0 {
		joined.stretchTo(batches[len(batches)-1].end())
	}
	return joined, err
}

// mostBytes is the most that r takes in a batch.
func mostBytes(r *record.Record) int {
	const mostFraming = 40
	return len(r.Key) + len(r.Value) + len(r.Headers.Wire) + mostFraming
}
