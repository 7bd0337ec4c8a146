package record

import (
	"errors"
	"fmt"
)

// A Built is one batch that a Builder wrote.
type Built []byte

// Cut splits the first batch off a Builder's output.
func Cut(batches []byte) (Built, []byte, error) {
	if len(batches) >= HeaderBytes {
		size := int64(be.Uint32(batches[atLength:])) + atLeaderEpoch
		if size >= HeaderBytes && size <= int64(len(batches)) {
			return Built(batches[:size:size]), batches[size:], nil
		}
	}
	return nil, nil, fmt.Errorf("%w: a batch is cut short", ErrCorrupt)
}

// First returns the offset of the batch's first record.
func (b Built) First() Offset { return Offset(be.Uint64(b)) }

// End returns the offset after the batch's last record.
func (b Built) End() Offset { return b.First() + Offset(be.Uint32(b[atCount:])) }

// MaxTimestamp returns the batch's largest timestamp.
func (b Built) MaxTimestamp() int64 { return int64(be.Uint64(b[atMaxTimestamp:])) }

// AppendShifted appends the batch with every offset raised by shift. Kafka's
// checksum leaves the first offset out, so nothing else has to change.
func (b Built) AppendShifted(dst []byte, shift Offset) []byte {
	return append(be.AppendUint64(dst, uint64(b.First()+shift)), b[atLength:]...)
}

// Stop ends a Scan early, without an error.
var Stop = errors.New("stop scanning") //lint:ignore ST1012 a signal, like fs.SkipAll

// Scan calls visit for each record in a Builder's output. The Record is reused
// between calls, and its slices alias batches. Checksums are not verified.
func Scan(batches []byte, visit func(Offset, *Record) error) error {
	var r Record
	for len(batches) > 0 {
		batch, rest, err := Cut(batches)
		if err != nil {
			return err
		}
		base, at := int64(be.Uint64(batch[atBaseTimestamp:])), HeaderBytes
		for offset := batch.First(); offset < batch.End(); offset++ {
			if _, at = recordAt(batch, at, &r); at < 0 {
				return fmt.Errorf("%w: malformed record at offset %d", ErrCorrupt, offset)
			}
			r.Timestamp += base
			if err := visit(offset, &r); err == Stop {
				return nil
			} else if err != nil {
				return err
			}
		}
		batches = rest
	}
	return nil
}
