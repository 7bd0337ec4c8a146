package tablefile

import (
	"bytes"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// The milliseconds that every engine can show as a time: the years 1 to 9999.
const (
	minTimestamp = -62135596800000
	maxTimestamp = 253402300799999
)

// sumEveryRows is how many rows' cells are summed at once. Until then nothing
// guards them, but each time costs a pass over all the columns.
const sumEveryRows = 64

// A Writer builds files of one Layout, one after another, and reads each back. Keep it for as long
// as the Layout: it allocates little once its buffers have grown.
type Writer struct {
	file     *file
	shredder *shred.Shredder
	rewriter *Rewriter // if set, it shreds the values
	// earlier takes shredder's place for commit times before filledUntil: see shred.Layout.
	earlier     *shred.Shredder
	filledUntil int64
	rows        int64
	last        Run // its End is zero while the file is empty
	quarantine  *Quarantine

	summed    []int // how many values of each vector are in file.cells
	badShapes int64
	overBound int64
	work      Work
}

// Work counts what writing some rows cost, in two units of several nanoseconds each.
type Work struct {
	Bytes   int64 // of the events
	Entries int64 // of their typed columns, nulls included
}

// recordOverhead is about what an event takes in a batch beside its key, value and headers.
const recordOverhead = 8

// headerEntries is what one header adds to the columns, however few its bytes.
const headerEntries = headerRawKeyLeaf - headerKeyLeaf + 1

// NewWriter fails only for a malformed layout.
func NewWriter(layout Layout) (*Writer, error) {
	f, err := newFile(layout)
	if err != nil {
		return nil, err
	}
	for i, leaf := range f.tree.Leaves {
		// In a flat column a moved null changes the number of values, which other checks notice.
		if leaf.Def >= 2 {
			f.vectors[i].GuardLevels()
		}
	}
	shredder, err := shred.NewShredder(layout, f.tree, f.vectors)
	if err != nil {
		return nil, fmt.Errorf("tablefile: layout %d: %w", layout.Version, err)
	}
	w := &Writer{file: f, shredder: shredder, summed: make([]int, len(f.vectors))}
	if layout.Whole && layout.FilledUntil > 0 {
		layout.Whole = false
		if w.earlier, err = shred.NewShredder(layout, f.tree, f.vectors); err != nil {
			return nil, fmt.Errorf("tablefile: layout %d: %w", layout.Version, err)
		}
		w.earlier.SkipAudit = true // its shapes are not used
		w.filledUntil = layout.FilledUntil
	}
	return w, nil
}

// Add appends an event. Partitions must ascend, and each offset in one must come
// straight after the last event or hole.
// No key, value, header or timestamp can make it fail.
func (w *Writer) Add(partition int32, offset record.Offset, commitMillis int64, r *record.Record) error {
	run := Run{
		Partition: partition, First: offset, End: offset + 1,
		MaxTimestamp: r.Timestamp, Bytes: payloadBytes(r), Sum: eventHash(partition, offset, r),
	}
	if err := w.advance(run); err != nil {
		return err
	}
	w.rows++
	w.work.Bytes += run.Bytes + recordOverhead

	// Tarn's own columns come first. The value then goes to the shredder, which fills the typed ones.
	v := w.file.vectors
	v[partitionLeaf].AddNumber(0, int64(partition))
	v[offsetLeaf].AddNumber(0, int64(offset))
	v[commitTimeLeaf].AddNumber(0, commitMillis*1000)
	w.addTimestamp(r)
	addNullable(&v[keyLeaf], 0, r.Key)
	schemas := w.addHeaders(r.Headers)
	w.setKey(r.Key, schemas.key)
	w.shredder.CommitMs = commitMillis
	w.shredder.Timestamp = r.Timestamp
	w.addValue(place{partition, offset}, r.Value, schemas.value, commitMillis)

	w.file.addRun(run)
	if w.groupIsFull() {
		w.endGroup()
	} else if w.rows%sumEveryRows == 0 {
		w.sumNewCells()
		w.prefetchRoom()
	}
	return nil
}

// prefetchRoom takes the rows up to the next sum for average ones.
func (w *Writer) prefetchRoom() {
	share := sumEveryRows / float64(w.file.groupRows)
	for i := range w.file.vectors {
		w.file.vectors[i].PrefetchRoom(share)
	}
}

func (w *Writer) groupIsFull() bool {
	f := w.file
	return f.groupBytes >= maxGroupBytes || f.groupHeaders >= maxGroupHeaders || f.groupEntries >= maxGroupEntries && w.columnsAreFull()
}

// columnsAreFull measures a page group that has many entries. A null takes an eighth
// of the memory of a value, and a group costs memory for each column until its file
// ends, so one that is mostly nulls goes on.
func (w *Writer) columnsAreFull() bool {
	size := 0
	for i := range w.file.vectors {
		size += w.file.vectors[i].Size()
	}
	w.file.groupEntries = size / valueBytes
	return w.file.groupEntries >= maxGroupEntries*7/8
}

// SetOptions says how to lay out this file. It must come before the first event.
func (w *Writer) SetOptions(options Options) { w.file.setOptions(options) }

// Work returns what this file has cost so far.
func (w *Writer) Work() Work { return w.work }

// SkipAudit saves rendering each value of this file as it is added, since Finish
// renders them all. A wrong shape then fails the file, where it would have kept
// one value whole: the caller must be able to write the file again, with the audit.
func (w *Writer) SkipAudit() { w.shredder.SkipAudit = true }

func (w *Writer) sumNewCells() {
	for i := range w.file.vectors {
		v := &w.file.vectors[i]
		w.file.cells += sumCells(v, w.summed[i])
		w.summed[i] = v.Values()
	}
}

func (w *Writer) endGroup() {
	w.sumNewCells()
	w.file.endGroup()
	clear(w.summed)
}

// AddHole appends the offsets from first up to, but without, end, which have no
// events. They must be in order, as for Add.
func (w *Writer) AddHole(partition int32, first, end record.Offset, cause hole.Cause) error {
	if cause == hole.None || cause > hole.Last || end <= first {
		return fmt.Errorf("tablefile: offsets %d to %d of partition %d cannot be a hole of cause %v", first, end, partition, cause)
	}
	run := Run{Partition: partition, First: first, End: end, MaxTimestamp: hole.NoRows}
	if err := w.advance(run); err != nil {
		return err
	}
	w.file.addHole(run, cause)
	return nil
}

func (w *Writer) advance(run Run) error {
	if run.Partition < 0 || run.First < 0 || w.last.End > 0 && !run.follows(w.last) {
		return fmt.Errorf("tablefile: partition %d offset %d cannot follow partition %d offset %d",
			run.Partition, run.First, w.last.Partition, w.last.End-1)
	}
	w.last = run
	return nil
}

// SchemaHeader returns the value of the last shred.SchemaHeader, or nil.
func SchemaHeader(headers record.Headers) []byte {
	var schemas schemaHeaders
	for key, value := range headers.All() {
		schemas.note(key, value)
	}
	return schemas.value
}

// schemaHeaders are the values of the last headers that name an event's schemas.
type schemaHeaders struct{ key, value []byte }

func (s *schemaHeaders) note(key, value []byte) {
	switch string(key) {
	case shred.KeySchemaHeader:
		s.key = value
	case shred.SchemaHeader:
		s.value = value
	}
}

// setKey tells the shredders of the key that goes with the next value.
func (w *Writer) setKey(key, schemaHeader []byte) {
	for _, s := range [...]*shred.Shredder{w.shredder, w.earlier} {
		if s != nil && s.ReadsKeys() {
			s.SetKey(key, schemaHeader)
		}
	}
}

func (w *Writer) addValue(at place, value, schemaHeader []byte, commitMillis int64) {
	v := w.file.vectors
	var row shred.Row
	switch {
	case w.quarantine.has(at) && value != nil:
		row = w.keepWhole()
	case w.rewriter != nil:
		row = w.rewriter.shredAgain(value, schemaHeader, commitMillis)
	case w.earlier != nil && commitMillis < w.filledUntil:
		w.earlier.CommitMs = commitMillis
		row = w.earlier.ShredNamed(value, schemaHeader)
		row.Shape = nil // the value is kept whole too, as the setting asks
	default:
		row = w.shredder.ShredNamed(value, schemaHeader)
	}
	// The columns and the shape give the value back, so it is not stored a second time.
	if row.Shape != nil {
		value = nil
	}
	addNullable(&v[valueLeaf], 0, value)
	addNullable(&v[errorLeaf], 0, row.Unfit)
	addNullable(&v[shapeLeaf], 0, row.Shape)
	w.file.groupEntries += row.Entries
	w.work.Entries += int64(row.Entries)
	if row.OverBound {
		w.overBound++
	}
	if row.AuditFailed {
		w.badShapes++
	}
}

// addTimestamp keeps a timestamp that engines cannot show as a number, in a column of its own.
// Any other is in both columns if it has OtherTimestampType. Only a producer can have given one
// that is absent or cannot be shown, so those need no mark.
func (w *Writer) addTimestamp(r *record.Record) {
	millis := r.Timestamp
	shown, raw := &w.file.vectors[timestampLeaf], &w.file.vectors[rawTimestampLeaf]
	switch {
	case millis == record.NoTimestamp:
		shown.AddLevels(0, 0)
		raw.AddLevels(0, 0)
	case minTimestamp <= millis && millis <= maxTimestamp:
		shown.AddNumber(0, millis*1000)
		if r.OtherTimestampType {
			raw.AddNumber(0, millis)
		} else {
			raw.AddLevels(0, 0)
		}
	default:
		shown.AddLevels(0, 0)
		raw.AddNumber(0, millis)
	}
}

func (w *Writer) addHeaders(headers record.Headers) (schemas schemaHeaders) {
	v := w.file.vectors
	rep := uint8(0)
	for key, value := range headers.All() {
		schemas.note(key, value)
		var rawKey []byte
		if !column.IsText(key) {
			// Engines read the key as text, and consumers need its bytes.
			rawKey = key
			key = bytes.ToValidUTF8(key, []byte("\uFFFD"))
		}
		v[headerKeyLeaf].AddBytes(rep, key)
		addNullable(&v[headerValueLeaf], rep, value)
		addNullable(&v[headerRawKeyLeaf], rep, rawKey)
		rep = 1
	}
	w.file.groupEntries += headerEntries * headers.Count
	w.file.groupHeaders += headers.Count
	if rep == 0 {
		const emptyList = 1
		for leaf := headerKeyLeaf; leaf <= headerRawKeyLeaf; leaf++ {
			v[leaf].AddLevels(0, emptyList)
		}
	}
	return schemas
}

func addNullable(v *column.Vector, rep uint8, b []byte) {
	if b == nil {
		v.AddLevels(rep, v.Leaf.Def-1)
	} else {
		v.AddBytes(rep, b)
	}
}

// Survey reports to v the members of the values from now on for which there is no
// column, until the file is finished or reset.
func (w *Writer) Survey(v *shred.Survey) { w.shredder.Survey(v) }

// Cut suggests that a page group end here, because what follows is read by
// others. It is ignored while the group is small.
func (w *Writer) Cut() {
	if w.file.groupBytes >= minGroupBytes {
		w.endGroup()
	}
}

// Rows returns the number of events added to this file.
func (w *Writer) Rows() int64 { return w.rows }

// Len returns the size of the page groups that have ended.
func (w *Writer) Len() int { return len(w.file.out) + int(w.file.open.bytes) }

// Memory returns roughly how many bytes w holds.
func (w *Writer) Memory() int64 {
	const planBytes = 2 << 10 // for each column
	size := cap(w.file.out) + int(w.file.open.bytes)
	for i := range w.file.vectors {
		size += planBytes + w.file.vectors[i].Capacity()
	}
	return int64(size)
}

// Finish returns the file, which the caller owns, and begins the next. If all that
// was added is holes, the file has no bytes.
// Finish fails only with ErrMismatch.
func (w *Writer) Finish() ([]byte, Info, error) {
	defer w.Reset()
	data, info, err := w.finish()
	w.file.out = nil
	return data, info, err
}

// finish returns the file in w's own buffer.
func (w *Writer) finish() ([]byte, Info, error) {
	w.endGroup()
	info, err := w.file.finish()
	if err != nil {
		return nil, Info{}, err
	}
	info.BadShapes = w.badShapes
	info.OverBound = w.overBound
	return w.file.out, info, nil
}

// Reset drops all that was added since the last Finish.
func (w *Writer) Reset() {
	w.file.reset()
	w.shredder.Survey(nil)
	w.rows = 0
	w.last = Run{}
	w.quarantine = nil
	clear(w.summed)
	w.badShapes = 0
	w.overBound = 0
	w.work = Work{}
	w.shredder.SkipAudit = false
}
