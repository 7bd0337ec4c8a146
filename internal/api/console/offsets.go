package console

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// maxRows bounds the picture. With more partitions a row sums up several.
	maxRows = 20
	// maxPieces keeps each of a row's pieces wider than the line between two.
	maxPieces = 50
)

// A row is some neighbouring partitions. Its numbers are sums over them.
type row struct {
	From     int32         `json:"from"`
	To       int32         `json:"to"`
	Start    record.Offset `json:"start"`
	LogStart record.Offset `json:"log_start"` // holes make this more than Start and InTable
	End      record.Offset `json:"end"`
	InTable  record.Offset `json:"in_table"`
	InLog    record.Offset `json:"in_log"`
	Pieces   []piece       `json:"pieces"` // of InTable, oldest first
}

// A piece is a row's events in one table file, or with no Bytes, in several.
type piece struct {
	Events record.Offset `json:"events"`
	Bytes  int64         `json:"bytes,omitempty"`
	// First and End bound its offsets, in a row of one partition.
	First record.Offset `json:"first"`
	End   record.Offset `json:"end"`

	commitMs int64
}

// A picture is a topic's offset index. The stream no longer has what lies before
// starts, so that is left out, though the table may keep it longer.
type picture struct {
	starts, ends index.Offsets
	chains       []index.Chain
}

func (c *Console) drawIndex(r *http.Request, t *topic.Topic) (any, error) {
	from, to, err := partitionRange(r, t)
	if err != nil {
		return nil, err
	}
	s, err := c.recentSurvey(r.Context(), t)
	if err != nil {
		return nil, err
	}
	p := picture{ends: s.ends}
	if p.starts, err = c.index.Starts(r.Context(), s.root); err != nil {
		return nil, err
	}
	if p.chains, err = c.index.Chains(r.Context(), s.root); err != nil {
		return nil, err
	}
	whole := p.row(0, t.Partitions)
	reply := struct {
		InTable   record.Offset `json:"in_table"`
		InLog     record.Offset `json:"in_log"`
		Files     int64         `json:"files"`
		Bytes     int64         `json:"bytes"`
		ExtraRows int64         `json:"extra_rows"`
		Backfill  *backfill     `json:"backfill,omitempty"`
		Rows      []row         `json:"rows"`
	}{InTable: whole.InTable, InLog: whole.InLog, Files: s.root.Iceberg.Files, Bytes: s.root.Iceberg.Bytes, ExtraRows: tableOf(s.root).ExtraRows}
	if reply.Backfill, err = c.backfill(r.Context(), t, s.root); err != nil {
		return nil, err
	}
	for width := rowWidth(to - from); from < to; from += width {
		reply.Rows = append(reply.Rows, p.row(from, min(from+width, to)))
	}
	return reply, nil
}

// A backfill tells which columns old rows have yet to catch up with.
type backfill struct {
	Rows    int64    `json:"rows"`
	Columns []string `json:"columns"`
}

// backfill returns nil if no column is incomplete.
func (c *Console) backfill(ctx context.Context, t *topic.Topic, root *index.Root) (*backfill, error) {
	l, err := c.layout(ctx, t)
	if err != nil {
		return nil, err
	}
	behind, err := c.index.Backfill(ctx, root, l.Layout)
	if err != nil {
		return nil, err
	}
	schema := root.Iceberg.Schema(l.Layout, behind)
	columns := schema.Incomplete()
	if len(columns) == 0 {
		return nil, nil
	}
	return &backfill{Rows: schema.Backfill.Rows, Columns: columns}, nil
}

// rowWidth returns the least round number of partitions that needs no more than maxRows.
func rowWidth(partitions int32) int32 {
	for power := int32(1); ; power *= 10 {
		for _, m := range []int32{1, 2, 5} {
			if m*power*maxRows >= partitions {
				return m * power
			}
		}
	}
}

func (p picture) row(from, to int32) row {
	r := row{From: from, To: to, Pieces: []piece{}}
	for partition := from; partition < to; partition++ {
		r.Start += p.starts.At(partition)
		r.InLog += max(p.ends.At(partition)-p.starts.At(partition), 0)
	}
	var folded record.Offset // events and holes
	for _, chain := range p.chains {
		if chain.FirstPartition >= to || chain.FirstPartition+int32(len(chain.Ends)) <= from {
			continue
		}
		for _, n := range chain.Nodes {
			next := piece{commitMs: n.MinCommit}
			for _, run := range n.Runs {
				if from <= run.Partition && run.Partition < to {
					offsets := max(run.End-max(run.First, p.starts.At(run.Partition)), 0)
					folded += offsets
					next.First = run.End - offsets
					next.End = run.End
					next.Events += min(offsets, record.Offset(run.Rows()))
				}
			}
			if n.IsFile() {
				next.Bytes = n.Size
			}
			if r.InTable += next.Events; next.Events > 0 {
				r.Pieces = append(r.Pieces, next)
			}
		}
	}
	// A survey that was made before the topic grew lacks the new partitions.
	r.InLog = max(r.InLog-folded, 0)
	r.LogStart = r.Start + folded
	r.End = r.LogStart + r.InLog
	slices.SortStableFunc(r.Pieces, func(a, b piece) int { return cmp.Compare(a.commitMs, b.commitMs) })
	r.Pieces = joinSlivers(r.Pieces, r.InTable)
	return r
}

// joinSlivers joins neighbours until none is too small a part of total to be seen.
func joinSlivers(pieces []piece, total record.Offset) []piece {
	joined := pieces[:0]
	left := total
	for _, p := range pieces {
		if last := len(joined) - 1; last >= 0 && (joined[last].Events*maxPieces < total || left*maxPieces < total) {
			joined[last] = piece{Events: joined[last].Events + p.Events, First: min(joined[last].First, p.First), End: max(joined[last].End, p.End)}
		} else {
			joined = append(joined, p)
		}
		left -= p.Events
	}
	return joined
}
