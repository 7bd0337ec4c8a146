package ingest

import (
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
)

var errOtherRecords = errors.New("it has other records than producers sent")

// appendDigests is for a block that has just been built, and whose batches are still in the processor's cache.
func (k *block) appendDigests(digests []record.Digest) []record.Digest {
	for _, b := range k.batches {
		digests = append(digests, b.Digest)
	}
	return digests
}

// readBack decodes the block that build made, and checks that it holds the
// records that passed their producers' checksums. Since then they have waited in
// memory, and been copied and compressed. The result does not alias encoded.
func (k *block) readBack(encoded []byte, digests []record.Digest) (*segment.Block, error) {
	decoded, err := segment.DecodeCopy(encoded)
	if err != nil {
		return nil, err
	}
	rest := k.Batches
	for slot := range lane.Slot(lane.Slots) {
		var digest record.Digest // of the records of rest[0] so far
		var count int32
		var next record.Offset
		err := record.Scan(decoded.Slot(int(slot)), func(offset record.Offset, r *record.Record) error {
			if len(rest) == 0 || rest[0].Slot != slot || offset != next {
				return errOtherRecords
			}
			digest.Add(r)
			count++
			next++
			if count < rest[0].Count {
				return nil
			}
			if digest != digests[0] {
				return errOtherRecords
			}
			digest = 0
			count = 0
			rest = rest[1:]
			digests = digests[1:]
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("slot %d: %w", slot, err)
		}
	}
	if len(rest) > 0 {
		return nil, errOtherRecords
	}
	return decoded, nil
}

// mismatch reports a segment that is not what producers sent, and returns the
// reason for them. They send it again.
func (w *Writer) mismatch(err error) error {
	w.metrics.mismatches.Inc()
	w.cfg.Logger.Error("checksum mismatch: a segment is refused; this is bad memory or a bug", "error", err)
	return fmt.Errorf("the broker damaged the batch: %w", err)
}
