package tablefile

// Rendering a row depends only on its file's schema and on the row's own entries, in their order. So
// once a file has been rendered, a merge of the same schema need only show that each row still has
// those entries. The placed sum shows that, at a tenth of the cost. See journal/placed-sum.md.

import (
	"bytes"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// A placer adds up a file's placed sum: the hash of each entry, times a key for its place.
type placer struct {
	sum  uint64
	rows []uint64 // the key of each row of the open page group; all are odd, so no bit of a hash is lost

	// The repetition levels of the group's last column that had any, and the keys of its entries.
	reps    []uint8
	entries []uint64
}

// emptied returns a placer for another file, with p's memory.
func (p *placer) emptied() placer { return placer{rows: p.rows, reps: p.reps[:0], entries: p.entries} }

// addColumn takes a page group's columns in order. hashes has one for each of v's values,
// so v need only have its levels.
func (p *placer) addColumn(v *column.Vector, hashes []uint64) {
	switch {
	case v.Leaf.Lo == partitionLeaf:
		p.rows = append(p.rows[:0], hashes...)
		p.reps = p.reps[:0]
	case v.Leaf.Lo == offsetLeaf:
		for i, h := range hashes {
			p.rows[i] = cellHash(0, p.rows[i]+h) | 1
			p.sum += p.rows[i]
		}
	case len(hashes) == 0 && column.Count(v.Def, 0) == len(v.Def):
		// Nulls of level zero add nothing.
	default:
		p.sum += sumEntries(v, hashes, p.keysOf(v))
	}
}

// keysOf returns the key of each of v's entries. The columns of one list have the same.
func (p *placer) keysOf(v *column.Vector) []uint64 {
	if len(v.Rep) == 0 {
		return p.rows
	}
	if bytes.Equal(v.Rep, p.reps) {
		return p.entries
	}
	keys, rows := slices.Grow(p.entries[:0], len(v.Rep))[:len(v.Rep)], p.rows
	row, key := -1, uint64(0)
	for e, rep := range v.Rep {
		// Where a list ends cannot be predicted, so both keys are worked out.
		begins := oneIf(rep == 0)
		row += int(begins)
		key = choose(begins, rows[max(row, 0)], key*goldenRatio+2*uint64(rep))
		keys[e] = key
	}
	p.entries = keys
	p.reps = append(p.reps[:0], v.Rep...)
	return keys
}

// sumEntries returns what a column adds to a placed sum.
func sumEntries(v *column.Vector, hashes, keys []uint64) (sum uint64) {
	if len(hashes) == len(keys) {
		for e, key := range keys {
			sum += key * hashes[e]
		}
		return sum
	}
	nullHash, present := cellHash(-v.Leaf.ID, 0)|1, v.Leaf.Def
	keys = keys[:len(v.Def)]
	e, value := 0, 0
	for ; e < len(keys) && value < len(hashes); e++ {
		isValue := oneIf(v.Def[e] == present)
		sum += keys[e] * choose(isValue, hashes[value], nullHash*uint64(v.Def[e]))
		value += int(isValue)
	}
	var nulls uint64 // after the last value
	for ; e < len(keys); e++ {
		nulls += keys[e] * uint64(v.Def[e])
	}
	return sum + nulls*nullHash
}

func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}

// choose returns ifOne or ifZero, as bit says, without a branch.
func choose(bit, ifOne, ifZero uint64) uint64 { return ifZero ^ (ifZero^ifOne)&-bit }

// addRuns covers what a footer says of the events, which only rendering could work out again.
func (p *placer) addRuns(runs []Run) {
	for _, r := range runs {
		p.sum += (cellHash(0, uint64(r.Partition)) | 1) * (r.Sum + uint64(r.Bytes)*goldenRatio)
	}
}

// placedSumOf returns what a merge of inputs into the given schema must find. If ok is false, it must render instead.
func placedSumOf(inputs []*Footer, schema string) (sum uint64, ok bool) {
	for _, f := range inputs {
		if rowsOf(f.Groups) == 0 {
			continue
		}
		if f.sums == nil || !f.sums.sealed || f.schema != schema {
			return 0, false
		}
		sum += f.sums.placed
	}
	return sum, true
}

// readBackPlaced checks the page group that d has opened into b, without rendering it.
func (f *file) readBackPlaced(d *decoder, footer *Footer, group int, b *batch) error {
	for i, leaf := range b.tree.Leaves {
		// Most columns pass through one vector, which stays in the processor's cache.
		v := &d.readBack
		v.Leaf = leaf
		needsValues := i <= timestampLeaf || i == rawTimestampLeaf || slices.Contains(f.blooms.leaves, i)
		if needsValues {
			v = &b.vectors[i]
		}
		if err := f.survey.addColumn(d, footer, group, v, needsValues); err != nil {
			return err
		}
	}
	f.blooms.add(b.vectors)

	rows := newRowReader(b)
	for _, run := range footer.Groups[group].Runs {
		if !rows.passRun(run) {
			return errRunSum(run)
		}
	}
	return nil
}

// passRun reports whether the next rows have run's partition, offsets and MaxTimestamp. It reads no other column.
func (r *rowReader) passRun(run Run) bool {
	e, next, maxTimestamp := &r.event, run.First, int64(hole.NoRows)
	for left := run.Rows(); left > 0; left-- {
		r.readPlace(e)
		if !run.takes(e, next, left) {
			return false
		}
		next = e.Offset + 1
		maxTimestamp = max(maxTimestamp, e.Timestamp)
	}
	return maxTimestamp == run.MaxTimestamp
}

// takes reports whether e can be the first of r's last rows, of which so many are left, from the offset next on.
// They must fit in the offsets that are left. In a run without holes that allows exactly one offset.
func (r *Run) takes(e *Event, next record.Offset, left int) bool {
	return e.Partition == r.Partition && next <= e.Offset && e.Offset <= r.End-record.Offset(left)
}
