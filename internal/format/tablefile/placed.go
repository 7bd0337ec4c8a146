package tablefile

// Rendering a row depends only on its file's schema and on the row's own entries, in their order. So
// once a file has been rendered, a merge of the same schema need only show that each row still has
// those entries. The placed sum shows that, at a tenth of the cost. See journal/placed-sum.md.

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// A placer adds up a file's placed sum: the hash of each entry, times a key for its place.
type placer struct {
	sum  uint64
	rows []uint64 // the key of each row of the open page group; all are odd, so no bit of a hash is lost
}

// addColumn takes a page group's columns in order. hashes has one for each of v's values,
// so v need only have its levels.
func (p *placer) addColumn(v *column.Vector, hashes []uint64) {
	switch {
	case v.Leaf.Lo == partitionLeaf:
		p.rows = append(p.rows[:0], hashes...)
	case v.Leaf.Lo == offsetLeaf:
		for i, h := range hashes {
			p.rows[i] = cellHash(0, p.rows[i]+h) | 1
			p.sum += p.rows[i]
		}
	case len(hashes) == len(p.rows) && len(v.Def) == len(p.rows):
		var sum uint64
		for i, key := range p.rows[:len(hashes)] {
			sum += key * hashes[i]
		}
		p.sum += sum
	default:
		p.sum += sumEntries(v, hashes, p.rows)
	}
}

// sumEntries returns what a column with nulls or lists adds to a placed sum.
func sumEntries(v *column.Vector, hashes, rows []uint64) (sum uint64) {
	nullHash, present := cellHash(-v.Leaf.ID, 0)|1, v.Leaf.Def
	row, value, key := 0, 0, uint64(0)
	for e, def := range v.Def {
		if e < len(v.Rep) && v.Rep[e] > 0 {
			key = key*goldenRatio + 2*uint64(v.Rep[e])
		} else {
			key = rows[row]
			row++
		}
		if def == present {
			sum += key * hashes[value]
			value++
		} else {
			sum += key * nullHash * uint64(def)
		}
	}
	return sum
}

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
