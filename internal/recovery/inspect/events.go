package inspect

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A Visitor is shown an object's events in order. It may be nil.
type Visitor func(partition int32, offset record.Offset, r *record.Record)

// latest holds each partition's largest timestamp.
type latest map[int32]int64

// noting returns a Visitor that fills l, and then calls visit.
func (l latest) noting(visit Visitor) Visitor {
	return func(partition int32, offset record.Offset, r *record.Record) {
		if largest, ok := l[partition]; !ok || r.Timestamp > largest {
			l[partition] = r.Timestamp
		}
		if visit != nil {
			visit(partition, offset, r)
		}
	}
}

// BlockRange returns where in its segment an entry's block lies.
func BlockRange(e *lane.Entry) objstore.Range {
	return objstore.Range{Offset: e.Block.Offset, Length: e.Block.Length}
}

// Block checks a share's records in an entry's block against the entry, which
// must not be a hole.
func Block(data []byte, share topic.Share, e *lane.Entry, visit Visitor) error {
	block, err := segment.Decode(data, nil)
	if err != nil {
		return err
	}
	timestamps := latest{}
	visit = timestamps.noting(visit)
	for partition, slot := range share.Partitions() {
		run := e.Runs[slot]
		batches, err := e.Batches(block, slot)
		if err != nil {
			return err
		}
		err = record.Scan(batches, func(i record.Offset, r *record.Record) error {
			visit(partition, run.First+i, r)
			return nil
		})
		if err != nil {
			return err
		}
		if run.End > run.First && timestamps[partition] != run.MaxTimestamp {
			return fmt.Errorf("partition %d has other timestamps than entry %d of lane %d says", partition, e.Position, e.Lane)
		}
	}
	return nil
}

// File checks a whole table file against its index node, which must have an object.
// It returns what the rows say of the file.
func File(data []byte, n *index.Node, visit Visitor) (tablefile.Info, error) {
	timestamps := latest{}
	visit = timestamps.noting(visit)
	info, err := tablefile.SurveyEvents(data, func(e *tablefile.Event) error {
		visit(e.Partition, e.Offset, &e.Record)
		return nil
	})
	if err != nil {
		return info, err
	}
	found := info
	found.Runs = slices.Clone(info.Runs)
	for i, run := range found.Runs {
		largest, hasRows := timestamps[run.Partition]
		if !hasRows {
			largest = hole.NoRows
		}
		found.Runs[i].MaxTimestamp = largest
	}
	return info, against(&found, n)
}

// Bytes finds any damage since a file was written. It renders only one whose checksums do not cover all its bytes.
// It does not show that this release reads the file rightly.
func Bytes(data []byte, n *index.Node) error {
	info, sealed, err := tablefile.CheckSeal(data)
	if err != nil {
		return err
	}
	if sealed {
		return against(&info, n)
	}
	_, err = File(data, n, nil)
	return err
}

// against holds what a file has against what the index says of it.
func against(info *tablefile.Info, n *index.Node) error {
	sameRun := func(have tablefile.Run, want index.Run) bool {
		return want == index.Run{Partition: have.Partition, First: have.First, End: have.End, MaxTimestamp: have.MaxTimestamp, Holes: have.Holes}
	}
	sameTimes := info.MinCommit == n.MinCommit && info.MaxCommit == n.MaxCommit
	if !n.Holes().IsZero() {
		// The node's times cover its holes too.
		sameTimes = n.MinCommit <= info.MinCommit && info.MaxCommit <= n.MaxCommit
	}
	if !slices.EqualFunc(info.Runs, n.Runs, sameRun) || objstore.Range(info.Footer) != n.Footer || !sameTimes {
		return errors.New("it holds other offsets, holes or times than the index says")
	}
	return nil
}

// Stats checks what engines prune and split by: a file's manifest entry against
// what File returned. A manifest may leave any of it out.
func Stats(listed *iceberg.DataFile, info *tablefile.Info) error {
	if len(listed.Splits) > 0 && !slices.Equal(listed.Splits, info.Splits) {
		return errors.New("its row groups are not where its manifest says")
	}
	for _, said := range listed.Stats {
		var is column.Stats
		if i := slices.IndexFunc(info.Stats, func(s column.Stats) bool { return s.ID == said.ID }); i >= 0 {
			is = info.Stats[i]
		}
		wrongCounts := said.Values > 0 && (said.Values != is.Values || said.Nulls != is.Nulls || said.NaNs != is.NaNs)
		wrongLower := said.Lower != nil && !bytes.Equal(said.Lower, is.Lower)
		wrongUpper := said.Upper != nil && !bytes.Equal(said.Upper, is.Upper)
		if wrongCounts || wrongLower || wrongUpper {
			return fmt.Errorf("its manifest has wrong statistics for column %d", said.ID)
		}
	}
	return nil
}
