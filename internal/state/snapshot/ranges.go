package snapshot

import (
	"context"
	"strings"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const rangesSuffix = "-ranges.json.gz"

// IsRanges reports whether an object has those of a snapshot of a table.
func IsRanges(table topic.ID, object string) bool {
	return strings.HasPrefix(object, Folder(table)+"metadata/") && strings.HasSuffix(object, rangesSuffix)
}

// RangesAt returns those in an object whose snapshot is not at hand.
func (r Reader) RangesAt(ctx context.Context, object string) (iceberg.Ranges, error) {
	return read(ctx, r, object, iceberg.DecodeRanges)
}

// rangesOf returns the name of a snapshot's ranges, given that of its manifest list.
func rangesOf(list string) string { return strings.TrimSuffix(list, listSuffix) + rangesSuffix }

// NameRanges makes a snapshot's summary name its ranges, and adds them to uploads.
// It does nothing if they have no holes.
func NameRanges(s *iceberg.Snapshot, bucket iceberg.Bucket, list string, ranges iceberg.Ranges, uploads map[string][]byte) {
	holes := ranges.Holes()
	if holes.IsZero() {
		return
	}
	object := rangesOf(list)
	uploads[object] = ranges.Encode()
	s.Summary.Holes = holes.Total()
	s.Summary.RangesURL = bucket.URL(object)
}

// Ranges returns those that a snapshot names, or nil if it has no holes.
func (r Reader) Ranges(ctx context.Context, s *iceberg.Snapshot) (iceberg.Ranges, error) {
	if s.Summary.Holes == 0 {
		return nil, nil
	}
	object, err := r.Bucket.Object(s.Summary.RangesURL)
	if err != nil {
		return nil, asDamage(s.Summary.RangesURL, err)
	}
	return r.readRanges(ctx, object, s.Summary.Rows, s.Summary.Holes)
}

// CurrentRanges is Ranges for a State's current snapshot.
func (r Reader) CurrentRanges(ctx context.Context, s State) (iceberg.Ranges, error) {
	if s.Holes == 0 {
		return nil, nil
	}
	return r.readRanges(ctx, rangesOf(s.List), s.Rows, s.Holes)
}

func (r Reader) readRanges(ctx context.Context, object string, wantRows, wantHoles int64) (iceberg.Ranges, error) {
	return read(ctx, r, object, func(data []byte) (iceberg.Ranges, error) {
		ranges, err := iceberg.DecodeRanges(data)
		if err != nil {
			return nil, err
		}
		var rows int64
		for _, partition := range ranges {
			rows += partition.Rows()
		}
		if holes := ranges.Holes().Total(); rows != wantRows || holes != wantHoles {
			return nil, corrupt("it has %d rows and %d holes, not %d and %d", rows, holes, wantRows, wantHoles)
		}
		return ranges, nil
	})
}
