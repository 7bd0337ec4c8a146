package tablefile

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
)

// habitGroups is for how many page groups a habit lasts. Only a light file takes those of the one before.
const habitGroups = 32

// A file turns the rows in its vectors into page groups and those into row groups, and
// ends them with the two footers. Folding and merging differ only in where the rows are.
type file struct {
	version  int
	refilled int // the layout's
	tree     *column.Tree
	paths    [][]string // of each leaf
	columns  schema
	schema   string // as the Footer holds it

	options       Options
	maxPageGroups int // in a row group

	// The open page group: the rows of the vectors, and then a merge's spans.
	vectors      []column.Vector
	spans        [][]span // for each column
	runs         []Run
	newHoles     hole.Tally // of the last run, and not yet in it
	groupRows    int
	groupBytes   int64
	groupEntries int // of the typed columns
	groupHeaders int // that a Writer has added

	open   openRowGroup
	shared []byte // the shared stretches of the row groups that have ended
	blooms blooms

	sink      io.Writer // if set, out is emptied into it
	out       []byte
	taken     int64 // bytes of this file that came before out
	groups    []Group
	rowGroups []format.RowGroup
	stats     []summary
	habits    []habit
	habitAge  int // in page groups

	// See readback.go.
	cells uint64 // what survey must find
	// placed is that of the rows which are known to render as they were produced: a merge's
	// inputs if it inherits the sum, and otherwise the page groups that have been rendered.
	placed   uint64
	inherits bool
	survey   survey
	checksum uint32 // of the bytes that have been read back
	err      error  // the first mismatch, or failure of the sink
}

func newFile(layout Layout) (*file, error) {
	tree, err := column.NewTree(layout.Columns())
	if err != nil {
		return nil, fmt.Errorf("tablefile: layout %d: %w", layout.Version, err)
	}
	var paths [][]string
	for _, leaf := range tree.Leaves {
		paths = append(paths, pathOf(leaf))
	}
	refilled := layout.Refilled()
	if layout.Whole && !layout.Backfills() {
		refilled = 0 // its rows get no fills, and need them if the columns come back
	}
	columns := schemaOf(layout)
	return &file{
		paths:    paths,
		spans:    make([][]span, len(tree.Leaves)),
		version:  layout.Version,
		refilled: refilled,
		tree:     tree,
		columns:  columns,
		schema:   string(columns.encode()),
		vectors:  column.NewVectors(tree),
		stats:    make([]summary, len(tree.Leaves)),
		habits:   make([]habit, len(tree.Leaves)),
		open:     openRowGroup{chunks: make([]openChunk, len(tree.Leaves))},

		maxPageGroups: maxPageGroups,
	}, nil
}

// setOptions must come before the first row.
func (f *file) setOptions(options Options) {
	if options.FirstForm {
		options.Blooms = nil
	}
	if options.FirstForm != f.options.FirstForm {
		stored := f.columns
		if options.FirstForm {
			stored.IsJSON = nil
		}
		f.schema = string(stored.encode())
	}
	f.options = options
	f.blooms = newBlooms(f.tree, options.Blooms)
}

func (f *file) reset() {
	f.resetGroup()
	f.out, f.groups, f.rowGroups = f.out[:0], f.groups[:0], nil
	f.open.reset()
	f.shared = f.shared[:0]
	f.setOptions(Options{})
	clear(f.stats)
	f.cells, f.placed, f.checksum = 0, 0, 0
	f.survey = survey{placer: f.survey.placer.emptied()}
	if f.err != nil {
		clear(f.habits) // one of them may be what was spoiled
	}
	f.err = nil
}

func (f *file) resetGroup() {
	for i := range f.vectors {
		f.vectors[i].Reset()
		f.spans[i] = f.spans[i][:0]
	}
	f.runs = nil
	f.newHoles = hole.Tally{}
	f.groupRows = 0
	f.groupBytes = 0
	f.groupEntries = 0
	f.groupHeaders = 0
}

// addRun accounts for rows that were just added to the vectors, and their holes.
func (f *file) addRun(r Run) {
	f.extendRuns(r)
	rows := r.Rows()
	f.groupRows += rows
	f.groupBytes += r.Bytes + rowOverhead*int64(rows)
}

// addHole accounts for offsets that have no rows. r does not count them.
func (f *file) addHole(r Run, cause hole.Cause) {
	f.extendRuns(r)
	f.newHoles[cause] += int64(r.End - r.First)
}

func (f *file) extendRuns(r Run) {
	if len(f.runs) > 0 && f.runs[len(f.runs)-1].Partition != r.Partition {
		f.countHoles()
	}
	f.runs = appendRun(f.runs, r)
}

func (f *file) countHoles() {
	if f.newHoles != (hole.Tally{}) {
		last := &f.runs[len(f.runs)-1]
		last.Holes = last.Holes.Plus(f.newHoles.Counts())
		f.newHoles = hole.Tally{}
	}
}

// tooWide reports whether the file has more pages than maxChunks.
func (f *file) tooWide() bool { return len(f.groups)*len(f.vectors) > maxChunks }

// end returns the size of the file so far.
func (f *file) end() int64 { return f.taken + int64(len(f.out)) }

func (f *file) begin() {
	if f.end() == 0 {
		f.out = append(f.out, magic...)
		f.checksum = crc32.Checksum(f.out, castagnoli)
	}
}

// flush moves the finished bytes to the sink, if there is one.
func (f *file) flush() {
	if f.sink == nil || len(f.out) == 0 {
		return
	}
	if f.err == nil {
		_, f.err = f.sink.Write(f.out)
	}
	f.taken = f.end()
	f.out = f.out[:0]
}

// endGroup leaves a page group without rows open, so that its holes join the next.
func (f *file) endGroup() {
	f.countHoles()
	if f.groupRows == 0 {
		return
	}

	f.ageHabits()
	data, memory := f.encodeGroup()
	columns := f.open.add(data, f.groupRows)
	f.groups = append(f.groups, Group{Runs: f.runs, memory: memory, checksum: crc32.Checksum(data, castagnoli)})
	if err := f.readBackGroup(columns); err != nil && f.err == nil {
		f.blame(err, f.oddRows(nil, nil))
	}
	f.resetGroup()
	if f.rowGroupIsFull() {
		f.endRowGroup()
	}
}

// ageHabits comes before each page group.
func (f *file) ageHabits() {
	newFile := len(f.groups) == 0
	if f.habitAge == habitGroups || newFile && !f.options.Light {
		clear(f.habits)
		f.habitAge = 0
	}
	f.habitAge++
}

// encodeGroup returns the open page group's stretches and pages, and what it takes decoded.
func (f *file) encodeGroup() (data []byte, memory int64) {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	e.group = e.group[:0]
	e.light = f.options.Light
	for i := range f.vectors {
		v := &f.vectors[i]
		if f.inherits {
			v = e.borrow(v) // its read-back does not look at the rows
		}
		memory += int64(e.addPage(&f.open, v, f.spans[i], &f.habits[i]))
		// A reader holds the shared values too.
		if c := &f.open.chunks[i]; c.sharedEntries > 0 {
			memory += int64(c.sharing.values.Size())
		}
	}
	return bytes.Clone(e.group), memory
}

// finish fails only with ErrMismatch, or as the sink does. The sums are checked even if they are not stored.
func (f *file) finish() (Info, error) {
	f.endGroup()
	f.endRowGroup()
	if len(f.runs) > 0 && len(f.groups) == 0 {
		return Info{Layout: f.version, Runs: f.runs}, nil // all holes, so there is no file
	}
	// Holes that no row follows join the last group.
	for _, r := range f.runs {
		last := &f.groups[len(f.groups)-1]
		last.Runs = appendRun(last.Runs, r)
	}
	f.begin()

	footer := &Footer{Layout: f.version, Groups: f.groups, schema: f.schema}
	f.appendAppendix(footer)
	info := f.describe(footer)
	parquetFooter := appendParquetFooter(nil, f.tree, parquetName, f.rowGroups, info.Rows)
	if !f.options.FirstForm {
		footer.sums = &fileSums{cells: f.cells, parquet: crc32.Checksum(parquetFooter, castagnoli)}
		footer.sums.sealed = true
		footer.sums.placed = f.placed
		footer.sums.body = f.checksum
	}
	info.Footer.Offset = f.end()
	f.out = footer.append(f.out, f.tree.Node(column.ExtraID) != nil)
	info.Footer.Length = f.end() - info.Footer.Offset
	f.out = append(f.out, parquetFooter...)
	info.Size = f.end()

	if len(f.groups) > 0 {
		f.mismatch(f.readBackFooters(f.out[info.Footer.Offset-f.taken:], footer, &info))
	}
	f.flush()
	if f.err != nil {
		return Info{}, f.err
	}
	info.Checksum = f.checksum
	info.Refilled = f.refilled
	return info, nil
}

// describe returns the Info of the row groups, as the encoder found them.
func (f *file) describe(footer *Footer) Info {
	info := footer.outline()
	inAppendix := footer.appendixBytes(f.rowGroups, len(f.stats))
	for i, s := range f.stats {
		s.size += inAppendix[i]
		info.Stats = append(info.Stats, s.iceberg(f.tree.Leaves[i]))
	}
	info.MinCommit, info.MaxCommit = f.stats[commitTimeLeaf].low/1000, f.stats[commitTimeLeaf].high/1000
	info.Counts = Counts{Typed: f.stats[shapeLeaf].values, Unfit: f.stats[errorLeaf].values}
	info.Counts.Raw = info.Rows - info.Counts.Typed - info.Counts.Unfit
	if extra := f.tree.Node(column.ExtraID); extra != nil {
		info.Counts.Extra = f.stats[extra.Lo].values
	}
	return info
}
