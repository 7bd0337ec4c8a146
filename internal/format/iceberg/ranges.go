package iceberg

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"

	"github.com/klauspost/compress/gzip"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

const (
	rangesVersion = 1
	// maxRangesBytes is the unpacked size of several hundred thousand partitions'.
	maxRangesBytes = 64 << 20
)

// A Range is the offsets that a snapshot covers in one partition, from First up
// to, but without, End. Each is a row of the snapshot, or is counted in Holes.
type Range struct {
	Partition int32         `json:"partition"`
	First     record.Offset `json:"first"`
	End       record.Offset `json:"end"`
	Holes     hole.Counts   `json:"holes,omitzero"`
}

// Rows returns the number of events in r.
func (r Range) Rows() int64 { return int64(r.End-r.First) - r.Holes.Total() }

// Ranges are a snapshot's, by partition. A snapshot names them only if it has
// holes. Otherwise its lowest and highest offsets say the same.
type Ranges []Range

// Holes returns those of all partitions.
func (ranges Ranges) Holes() (holes hole.Counts) {
	for _, r := range ranges {
		holes = holes.Plus(r.Holes)
	}
	return holes
}

// Cover returns ranges, which the caller owns, with some more offsets of a partition.
// They may be given in any order, but in the end must leave no gap.
func (ranges Ranges) Cover(more Range) Ranges {
	i, found := slices.BinarySearchFunc(ranges, more.Partition, func(r Range, p int32) int { return cmp.Compare(r.Partition, p) })
	if !found {
		return slices.Insert(ranges, i, more)
	}
	r := &ranges[i]
	r.First = min(r.First, more.First)
	r.End = max(r.End, more.End)
	r.Holes = r.Holes.Plus(more.Holes)
	return ranges
}

// storedRanges is gzipped JSON, and not an envelope, so that SQL engines can read
// it. Its checksum is gzip's.
type storedRanges struct {
	Version    int    `json:"version"`
	Partitions Ranges `json:"partitions"`
}

// Encode returns the object that a snapshot's summary names.
func (ranges Ranges) Encode() []byte {
	var out bytes.Buffer
	w, _ := gzip.NewWriterLevel(&out, gzip.BestSpeed)                // fails only for a bad level
	_, _ = w.Write(mustMarshal(storedRanges{rangesVersion, ranges})) // a Buffer takes anything
	_ = w.Close()
	return out.Bytes()
}

// DecodeRanges reverses Encode.
func DecodeRanges(data []byte) (Ranges, error) {
	r, err := gzip.NewReader(bytes.NewReader(data))
	if err != nil {
		return nil, corrupt("ranges", err)
	}
	text, err := io.ReadAll(io.LimitReader(r, maxRangesBytes))
	if err != nil {
		return nil, corrupt("ranges", err)
	}
	var stored storedRanges
	if err := json.Unmarshal(text, &stored); err != nil {
		return nil, corrupt("ranges", err)
	}
	if stored.Version != rangesVersion {
		return nil, fmt.Errorf("ranges of version %d: %w", stored.Version, envelope.ErrVersion)
	}
	return stored.Partitions, nil
}
