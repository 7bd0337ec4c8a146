package tablefile

// No value may stop a table. A file that fails to read back once has probably met bad memory, and
// is written again. One that fails twice in the same way has met a mistake of the shredder, and
// would fail for ever. So the rows that it fails on are then not shredded.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	// maxWritings bounds how often one file is written.
	maxWritings = 8
	// maxNarrowRounds is how often a Quarantine takes only some rows, before it takes them all.
	maxNarrowRounds = 2

	notReadBack = "its columns did not read back as they were written, so the value is kept whole; this is a bug in Tarn"
)

// A place is where an event lies in its topic.
type place struct {
	partition int32
	offset    record.Offset
}

// A mismatchError is the ErrMismatch of a file that was read back.
type mismatchError struct {
	cause string
	rows  []place // that may be to blame, or nil if any may be
}

func (e *mismatchError) Error() string {
	return fmt.Sprintf("%v: a new table file does not read back as it was written: %s", ErrMismatch, e.cause)
}

func (e *mismatchError) Unwrap() error { return ErrMismatch }

func (e *mismatchError) repeats(last *mismatchError) bool {
	return last != nil && e.cause == last.cause && slices.Equal(e.rows, last.rows)
}

// A Quarantine follows the attempts to write one file, and has the rows that are to be kept whole,
// with an error. The zero Quarantine has none.
type Quarantine struct {
	last     *mismatchError
	writings int
	rounds   int
	rows     map[place]bool
	all      bool
}

// Retry is told how a writing has ended, and reports whether the file is to be written again.
func (q *Quarantine) Retry(err error) bool {
	var failure *mismatchError
	if !errors.As(err, &failure) {
		return false
	}
	q.writings++
	if !failure.repeats(q.last) {
		q.last = failure
		return q.writings < maxWritings
	}
	if q.all {
		return false // the shredder is not to blame
	}

	q.last = nil
	q.rounds++
	q.all = failure.rows == nil || q.rounds > maxNarrowRounds
	if q.rows == nil {
		q.rows = map[place]bool{}
	}
	for _, row := range failure.rows {
		q.rows[row] = true
	}
	return q.writings < maxWritings
}

// has may be called on nil.
func (q *Quarantine) has(row place) bool { return q != nil && (q.all || q.rows[row]) }

// SetQuarantine has some rows of this file kept whole. It must come before the first event.
func (w *Writer) SetQuarantine(q *Quarantine) { w.quarantine = q }

// keepWhole stands in for the shredder. A row that is written again keeps the cells that it has.
func (w *Writer) keepWhole() shred.Row {
	row := shred.Row{Unfit: []byte(notReadBack)}
	if w.rewriter != nil {
		row.Entries = w.rewriter.keepCells()
		w.rewriter.gained++
		return row
	}
	for i := ownLeaves; i < len(w.file.vectors); i++ {
		w.file.vectors[i].AddLevels(0, 0)
		row.Entries++
	}
	return row
}

// oddRows returns the rows of the open page group that have other cells in one column than were read back.
// Without read it returns them all.
func (f *file) oddRows(written, read *column.Vector) (rows []place) {
	partitions, offsets := f.vectors[partitionLeaf].Numbers, f.vectors[offsetLeaf].Numbers
	// A merge holds its values elsewhere, and shreds nothing.
	if len(partitions) != f.groupRows || len(offsets) != f.groupRows {
		return nil
	}
	aligned := read != nil && sameLevels(written, read) && written.Values() == read.Values()
	var at column.Position
	for row := range f.groupRows {
		isOdd := true
		if aligned {
			next := written.Advance(at, 1)
			isOdd = !sameValues(written, read, at.Value, next.Value)
			at = next
		}
		if isOdd {
			rows = append(rows, place{int32(partitions[row]), record.Offset(offsets[row])})
		}
	}
	return rows
}

func sameValues(a, b *column.Vector, from, to int) bool {
	if !a.Leaf.HoldsBytes {
		return slices.Equal(a.Numbers[from:to], b.Numbers[from:to])
	}
	for i := from; i < to; i++ {
		if !slices.Equal(a.At(i), b.At(i)) {
			return false
		}
	}
	return true
}
