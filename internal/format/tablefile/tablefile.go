// Package tablefile writes, reads and merges table files: Parquet files that
// SQL engines read as rows, and Tarn as the events that were produced.
//
// A file describes itself. Its Footer, a small index that lies before Parquet's
// own, holds the columns and tells which bytes hold which offsets.
// See docs/internals/formats/tablefile.md.
package tablefile

import (
	"errors"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Layout gives a topic's columns. The zero Layout keeps values whole.
type Layout = shred.Layout

// A Range is some of a file's bytes.
type Range struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// Of returns r's bytes in a whole file.
func (r Range) Of(file []byte) []byte { return file[r.Offset : r.Offset+r.Length] }

func (r Range) end() int64 { return r.Offset + r.Length }

// Options say how a file is laid out.
type Options struct {
	// FirstForm writes a file as the first release did: without sums, and with a row group for each page group.
	// It gains nothing, and is off since engines read such files slowly. Turn it on only to test what
	// reads them. See journal/page-groups.md.
	FirstForm bool
	// Light is for a file that a merge will soon replace. It skips the compression that gains least,
	// and goes by what the Writer's earlier files showed of each column. The format is the same.
	Light bool
	// Blooms names the columns that get bloom filters. A dot parts a struct from its field.
	Blooms []string
}

// A Run is the offsets of one partition from First up to, but without, End.
// Each of them is a row, or is counted in Holes.
type Run struct {
	Partition    int32         `json:"partition"`
	First        record.Offset `json:"first"`
	End          record.Offset `json:"end"`
	MaxTimestamp int64         `json:"max_timestamp"` // of its rows, or hole.NoRows
	Bytes        int64         `json:"bytes"`         // of its keys, values and headers
	Holes        hole.Counts   `json:"holes,omitzero"`
	// Sum adds up a hash of each event as it was produced. Only a Footer has it,
	// and not that of a file which was written without sums.
	Sum uint64 `json:"-"`
}

// Rows returns the number of events in r.
func (r Run) Rows() int { return int(int64(r.End-r.First) - r.Holes.Total()) }

// Emptied returns r with each of its rows turned into a hole.
func (r Run) Emptied(cause hole.Cause) Run {
	r.Holes = r.Holes.Plus(hole.Count(cause, int64(r.Rows())))
	r.MaxTimestamp = hole.NoRows
	r.Bytes = 0
	r.Sum = 0
	return r
}

// appendRun adds r to runs, joining it to the last if they share a partition.
func appendRun(runs []Run, r Run) []Run {
	if len(runs) == 0 || runs[len(runs)-1].Partition != r.Partition {
		return append(runs, r)
	}
	last := &runs[len(runs)-1]
	last.End = r.End
	last.MaxTimestamp = max(last.MaxTimestamp, r.MaxTimestamp)
	last.Bytes += r.Bytes
	last.Sum += r.Sum
	if !r.Holes.IsZero() {
		last.Holes = last.Holes.Plus(r.Holes)
	}
	return runs
}

// follows reports whether r may come straight after last in a file.
func (r Run) follows(last Run) bool {
	return r.Partition > last.Partition || r.Partition == last.Partition && r.First == last.End
}

// Counts divides a file's rows by how their values are kept.
type Counts struct {
	Typed int64 `json:"typed"` // in typed columns alone
	Raw   int64 `json:"raw"`   // whole: there is no schema, or no shape gives the same bytes
	Unfit int64 `json:"unfit"` // whole, because it does not fit its schema

	// Extra counts the rows, of any of those kinds, that have a _kafka_extra.
	Extra int64 `json:"extra,omitempty"`
}

// Info is what manifests and the offset index need to know about a file.
//
// Offsets that are all holes make no file. Their Info has Runs, and no Size.
type Info struct {
	Layout    int            `json:"layout"` // the Layout's Version
	Size      int64          `json:"size"`
	Rows      int64          `json:"rows"`
	Footer    Range          `json:"footer"` // what ParseFooter takes
	Splits    []int64        `json:"splits"` // where each row group begins
	Stats     []column.Stats `json:"stats"`
	Runs      []Run          `json:"runs"`       // one for each partition
	MinCommit int64          `json:"min_commit"` // in milliseconds
	MaxCommit int64          `json:"max_commit"`
	Counts    Counts         `json:"counts"`
	Refilled  int            `json:"refilled,omitempty"` // the Layout's; it is not in the file

	// Only the writer of a file knows these.
	Checksum  uint32 `json:"-"` // the CRC-32C of the bytes that were read back
	BadShapes int64  `json:"-"` // rows that are kept whole because their shape failed its audit
	OverBound int64  `json:"-"` // rows that are kept whole because they have too many entries for their size
}

// Holes returns those of all partitions.
func (i *Info) Holes() (holes hole.Counts) {
	for _, run := range i.Runs {
		holes = holes.Plus(run.Holes)
	}
	return holes
}

// The leaves of column.Own, in order. Those that shapes render from follow them:
// _kafka_extra, if the layout has it, and the typed ones.
const (
	partitionLeaf = iota
	offsetLeaf
	timestampLeaf
	commitTimeLeaf
	keyLeaf
	headerKeyLeaf
	headerValueLeaf
	headerRawKeyLeaf
	valueLeaf
	errorLeaf
	shapeLeaf
	rawTimestampLeaf
	ownLeaves
)

// A page group is what a reader must fetch and decode to get one event.
const (
	minGroupBytes = 2 << 20 // of events; below this, a suggested cut is ignored
	maxGroupBytes = 6 << 20 // exceeded by one event at most

	// rowOverhead counts towards the bounds above, so that they also hold for
	// events that are nearly empty.
	rowOverhead = 48
	// maxGroupEntries bounds rows that are far larger in columns than as events.
	maxGroupEntries = 4 << 20
	// valueBytes of text count as one such entry.
	valueBytes = 8
	// maxGroupHeaders take about maxGroupBytes in columns even if they are empty, which
	// is eight times their size in events. A fold reserves memory by the latter.
	maxGroupHeaders = maxGroupBytes / 16
)

// WriteBytes is the most that writing a file holds of it, beside what it has given out.
const WriteBytes = maxRowGroupBytes

// New columns make old rows larger: each is null in every row, or in every element
// of its list. These bound what a merge or a rewrite takes on for that.
const (
	maxAddedNulls = 128 << 20 // held at once
	maxChunks     = 1 << 20   // page groups times columns; each takes up to 500 bytes until the file ends
)

// ErrTooWide means that old rows would take too much memory under a newer layout.
var ErrTooWide = errors.New("its rows would take too much memory with the table's newer columns")
