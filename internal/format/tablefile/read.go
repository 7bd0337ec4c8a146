package tablefile

import (
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
)

// An Event is one row, as it was produced.
type Event struct {
	Partition    int32
	Offset       record.Offset
	CommitMillis int64
	record.Record
}

// Decode calls visit for each event of the runs that want accepts, in order. A
// nil want accepts all. data must be the bytes of f.Groups[group]. The Event
// and its slices last only for the call, which may return record.Stop.
func (f *Footer) Decode(group int, data []byte, want func(Run) bool, visit func(*Event) error) error {
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	b, err := d.decode(f, group, data)
	if err != nil {
		return err
	}
	r := rowReader{batch: b, at: make([]column.Position, len(b.vectors)), value: []byte{}, renderRow: -1}
	var e Event
	row := 0
	for _, run := range f.Groups[group].Runs {
		if want == nil || want(run) {
			r.skipTo(row)
			e.Partition = run.Partition
			for e.Offset = run.First; e.Offset < run.End; e.Offset++ {
				if !r.read(&e) {
					return corrupt("row group %d cannot give back partition %d offset %d", group, e.Partition, e.Offset)
				}
				if err := visit(&e); err == record.Stop {
					return nil
				} else if err != nil {
					return err
				}
			}
		}
		row += run.Rows()
	}
	return nil
}

// A rowReader walks a batch. The renderer moves through the typed columns by
// itself, so their levels are looked at only after a row that it did not see.
type rowReader struct {
	*batch
	at        []column.Position
	row       int // the next; at[:ownLeaves] is here
	typedRow  int // at[ownLeaves:] is here
	renderRow int // the renderer is here
	value     []byte
	headers   []byte
}

func (r *rowReader) skipTo(row int) {
	for leaf := range ownLeaves {
		if leaf != errorLeaf {
			r.at[leaf] = r.vectors[leaf].Advance(r.at[leaf], row-r.row)
		}
	}
	r.row = row
}

// read fills in the rest of e, and reports whether the row is the one expected.
func (r *rowReader) read(e *Event) (ok bool) {
	partition, _ := r.number(partitionLeaf)
	offset, _ := r.number(offsetLeaf)
	commit, _ := r.number(commitTimeLeaf)
	ok = partition == int64(e.Partition) && offset == int64(e.Offset)
	e.CommitMillis, e.Timestamp = commit/1000, record.NoTimestamp
	if micros, ok := r.number(timestampLeaf); ok {
		e.Timestamp = micros / 1000
	}
	if millis, ok := r.number(rawTimestampLeaf); ok {
		e.Timestamp = millis
	}
	e.Key, e.Value = r.bytes(keyLeaf), r.bytes(valueLeaf)
	r.readHeaders(&e.Headers)
	if shape := r.bytes(shapeLeaf); shape != nil && ok {
		e.Value, ok = r.render(shape)
	}
	r.row++
	return ok
}

func (r *rowReader) readHeaders(h *record.Headers) {
	*h = record.Headers{Wire: r.headers[:0]}
	reps := r.vectors[headerKeyLeaf].Rep
	for more := true; more; {
		key, value, rawKey := r.bytes(headerKeyLeaf), r.bytes(headerValueLeaf), r.bytes(headerRawKeyLeaf)
		if rawKey != nil {
			key = rawKey
		}
		if key != nil {
			h.Add(key, value)
		}
		next := r.at[headerKeyLeaf].Entry
		more = next < len(reps) && reps[next] != 0
	}
	r.headers = h.Wire
}

func (r *rowReader) render(shape []byte) (value []byte, ok bool) {
	if r.renderRow != r.row {
		for leaf := ownLeaves; leaf < len(r.vectors); leaf++ {
			r.at[leaf] = r.vectors[leaf].Advance(r.at[leaf], r.row-r.typedRow)
			r.renderer.Seek(leaf, r.at[leaf].Value)
		}
		r.typedRow = r.row
	}
	r.renderRow = r.row + 1
	r.value, ok = r.renderer.Render(r.value[:0], shape)
	return r.value, ok
}

// next passes a leaf's next entry, and returns the index of its value or -1.
func (r *rowReader) next(leaf int) int {
	v, at := &r.vectors[leaf], &r.at[leaf]
	if at.Entry++; at.Entry > len(v.Def) || v.Def[at.Entry-1] != v.Leaf.Def {
		return -1
	}
	at.Value++
	return at.Value - 1
}

func (r *rowReader) number(leaf int) (n int64, ok bool) {
	if i := r.next(leaf); i >= 0 {
		return r.vectors[leaf].Numbers[i], true
	}
	return 0, false
}

func (r *rowReader) bytes(leaf int) []byte {
	if i := r.next(leaf); i >= 0 {
		return r.vectors[leaf].At(i)
	}
	return nil
}
