package iceberg

import (
	"errors"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleRanges = Ranges{
	{Partition: 0, First: 5, End: 400, Holes: hole.Count(hole.LostObject, 3).Plus(hole.Count(hole.Compacted, 200))},
	{Partition: 2, First: 9, End: 9},
	{Partition: 3, End: 1 << 40},
}

func TestStoredRangesStayReadable(t *testing.T) {
	for _, stored := range [][]byte{sampleRanges.Encode(), golden.File(t, "ranges-v1.json.gz", sampleRanges.Encode())} {
		if got, err := DecodeRanges(stored); err != nil || !slices.Equal(got, sampleRanges) {
			t.Errorf("got %v, %v", got, err)
		}
	}
}

func TestDamagedRangesAreNeverMisread(t *testing.T) {
	stored := sampleRanges.Encode()
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := DecodeRanges(damaged); !errors.Is(err, envelope.ErrCorrupt) && !slices.Equal(got, sampleRanges) {
			t.Errorf("with bit %d changed: %v, %v", bit, got, err)
		}
		if _, err := DecodeRanges(stored[:bit/8]); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("cut to %d bytes: %v", bit/8, err)
		}
	}
}

func FuzzRanges(f *testing.F) {
	f.Add(sampleRanges.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		ranges, err := DecodeRanges(data)
		if err != nil {
			return
		}
		if again, err := DecodeRanges(ranges.Encode()); err != nil || !slices.Equal(again, ranges) {
			t.Errorf("%v became %v, %v", ranges, again, err)
		}
	})
}
