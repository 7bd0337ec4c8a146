package tablefile

import (
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
)

// An Event is one row, as it was produced.
type Event struct {
	Partition    int32
	Offset       record.Offset
	CommitMillis int64
	record.Record
}

// Decode calls visit for each event of the runs that want accepts, in order, and
// passes over their holes. A nil want accepts all. data must be the bytes of
// f.Groups[group]. The Event and its slices last only for the call, which may
// return record.Stop.
//
// A run is held against its Sum once all of it has been visited. So if Decode
// fails, the caller must drop what it has made of the events.
func (f *Footer) Decode(group int, data []byte, want func(Run) bool, visit func(*Event) error) error {
	d := decoders.Get().(*decoder)
	defer d.release()
	b, err := d.decode(f, group, data)
	if err != nil {
		return err
	}
	if err := f.readRuns(b, group, want, visit); err != record.Stop {
		return err
	}
	return nil
}

// readRuns renders the runs of a decoded page group, and checks them.
func (f *Footer) readRuns(b *batch, group int, want func(Run) bool, visit func(*Event) error) error {
	r := newRowReader(b)
	row := 0
	for _, run := range f.Groups[group].Runs {
		if want == nil || want(run) {
			r.skipTo(row)
			found, err := r.readRun(run, visit)
			if err != nil {
				return err
			}
			if f.sums != nil && found != run {
				return errRunSum(run)
			}
		}
		row += run.Rows()
	}
	return nil
}

// readRun shows the next rows, which are run's, to visit, which may be nil. It
// returns run with the Sum, Bytes and MaxTimestamp that they have.
func (r *rowReader) readRun(run Run, visit func(*Event) error) (found Run, _ error) {
	found = Run{Partition: run.Partition, First: run.First, End: run.End, Holes: run.Holes, MaxTimestamp: hole.NoRows}
	e, next := &r.event, run.First
	for left := run.Rows(); left > 0; left-- {
		if r.row >= r.prefetched {
			r.prefetch()
		}
		if !r.read(e) || !run.takes(e, next, left) {
			return Run{}, corrupt("it cannot give back partition %d offset %d", run.Partition, next)
		}
		next = e.Offset + 1
		found.Sum += eventHash(e.Partition, e.Offset, &e.Record)
		found.Bytes += payloadBytes(&e.Record)
		found.MaxTimestamp = max(found.MaxTimestamp, e.Timestamp)
		if visit == nil {
			continue
		}
		if err := visit(e); err != nil {
			return Run{}, err
		}
	}
	if !r.shapesTookTheirValues() {
		return Run{}, corrupt("the shapes of partition %d do not fit its columns", run.Partition)
	}
	return found, nil
}

// payloadBytes returns what a record adds to its Run's Bytes.
func payloadBytes(r *record.Record) int64 {
	return int64(len(r.Key) + len(r.Value) + len(r.Headers.Wire))
}

// A rowReader walks a batch. The renderer moves through the typed columns by
// itself, so their levels are looked at only after a row that it did not see.
type rowReader struct {
	*batch
	at        []column.Position
	row       int // the next; at[:ownLeaves] is here
	typedRow  int // at[ownLeaves:] is here
	renderRow int // the renderer is here
	// prefetched is the row up to which the values have been brought into the processor's cache.
	prefetched int
	value      []byte
	headers    []byte
	event      Event
}

func newRowReader(b *batch) *rowReader {
	return &rowReader{batch: b, at: make([]column.Position, len(b.vectors)), value: []byte{}, renderRow: -1}
}

// shapesTookTheirValues reports whether the rows that were rendered since the last
// call left the renderer where the levels say that they end. If not, they would
// spoil whatever rows a merge put after them.
func (r *rowReader) shapesTookTheirValues() bool {
	if r.renderRow <= r.typedRow {
		return true
	}
	took := true
	for leaf := ownLeaves; leaf < len(r.vectors); leaf++ {
		r.at[leaf] = r.vectors[leaf].Advance(r.at[leaf], r.renderRow-r.typedRow)
		took = took && r.renderer.Next(leaf) == r.at[leaf].Value
	}
	r.typedRow = r.renderRow
	return took
}

func (r *rowReader) skipTo(row int) {
	for leaf := range ownLeaves {
		if leaf != errorLeaf {
			r.at[leaf] = r.vectors[leaf].Advance(r.at[leaf], row-r.row)
		}
	}
	r.row = row
}

// prefetchRows is about how many rows fit in the processor's nearest cache.
const prefetchRows = 32

// prefetch takes the next rows for average ones.
func (r *rowReader) prefetch() {
	r.prefetched = r.row + prefetchRows
	share := prefetchRows / float64(len(r.vectors[offsetLeaf].Def))
	for leaf := range ownLeaves {
		r.vectors[leaf].Prefetch(r.at[leaf].Value, share)
	}
	for leaf := ownLeaves; leaf < len(r.vectors); leaf++ {
		r.vectors[leaf].Prefetch(r.renderer.Next(leaf), share)
	}
}

// readPlace fills e with the next row's partition, offset and timestamp.
func (r *rowReader) readPlace(e *Event) {
	partition, _ := r.number(partitionLeaf)
	offset, _ := r.number(offsetLeaf)
	e.Partition, e.Offset = int32(partition), record.Offset(offset)
	e.Timestamp = record.NoTimestamp
	micros, shown := r.number(timestampLeaf)
	millis, raw := r.number(rawTimestampLeaf)
	if shown {
		e.Timestamp = micros / 1000
	} else if raw {
		e.Timestamp = millis
	}
	e.OtherTimestampType = shown && raw
}

// read fills e with the next row, and reports whether it could.
func (r *rowReader) read(e *Event) (ok bool) {
	r.readPlace(e)
	commit, _ := r.number(commitTimeLeaf)
	e.CommitMillis = commit / 1000
	ok = true
	e.Key, e.Value = r.bytes(keyLeaf), r.bytes(valueLeaf)
	r.readHeaders(&e.Headers)
	if shape := r.bytes(shapeLeaf); shape != nil {
		e.Value, ok = r.render(shape)
	}
	r.row++
	return ok
}

func (r *rowReader) readHeaders(h *record.Headers) {
	*h = record.Headers{Wire: r.headers[:0]}
	reps := r.vectors[headerKeyLeaf].Rep
	for more := true; more; {
		key, value := r.bytes(headerKeyLeaf), r.bytes(headerValueLeaf)
		if i := r.next(headerRawKeyLeaf); i >= 0 {
			key = r.vectors[headerRawKeyLeaf].At(i)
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
		if !r.shapesTookTheirValues() {
			return nil, false
		}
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
