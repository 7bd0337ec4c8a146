package tablefile

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// maxWindowMemory bounds the decoded rows that a merge holds at once, unless it is Widened. A page
// group whose runs fall into several windows is read once for each.
const maxWindowMemory = 128 << 20

// A Read is one page group that a merge needs.
type Read struct {
	File int // an index into the footers given to PlanMerge
	*Group
}

// A Merge joins files into one, sorted by partition and offset. It moves
// values from column to column, or only their indexes where they have a
// dictionary, and does not shred them again. It renders only to read its file back, and only if the schema changes.
type Merge struct {
	// Pause, if set, is called after each page group of the output. Its error ends the merge.
	Pause func() error

	layout  Layout
	footers []*Footer
	windows []window

	windowMemory  int64
	maxPageGroups int // in a row group
}

// A window is a stretch of the output that is gathered in memory.
type window struct {
	parts  []*part
	pieces []piece // in output order
}

func (w *window) memory() (bytes int64) {
	for _, p := range w.pieces {
		bytes += p.memory
	}
	return bytes
}

// A part is the rows of one input page group that fall into one window. Inputs
// and output are sorted alike, so those rows are adjacent.
type part struct {
	groupID
	firstRow, rows int

	chunks []chunk // of the output's columns, while the window is open
	at     []column.Position
}

type groupID struct{ file, group int }

// A piece is one run of an input. One that is all holes has no part.
type piece struct {
	Run
	groupID
	firstRow int
	memory   int64
	part     *part
}

// PlanMerge plans to join files, given in any order. Each partition's offsets
// must join up. layout must be that of the newest file, or have grown from it.
func PlanMerge(layout Layout, footers []*Footer) (*Merge, error) {
	return planMerge(layout, footers, maxWindowMemory)
}

func planMerge(layout Layout, footers []*Footer, windowMemory int64) (*Merge, error) {
	var pieces []piece
	columns := int64(column.LastID(layout.Typed))
	for file, f := range footers {
		if f.Layout > layout.Version {
			return nil, fmt.Errorf("tablefile: cannot merge a file of layout %d into layout %d", f.Layout, layout.Version)
		}
		for group, g := range f.Groups {
			row, rows := 0, int64(g.Rows())
			for _, run := range g.Runs {
				// Each column that the file lacks costs a level for each row.
				memory := (g.memory/max(rows, 1) + columns) * int64(run.Rows())
				pieces = append(pieces, piece{Run: run, groupID: groupID{file, group}, firstRow: row, memory: memory})
				row += run.Rows()
			}
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int {
		return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.First, b.First))
	})
	for i := 1; i < len(pieces); i++ {
		if last, p := pieces[i-1], pieces[i]; !p.follows(last.Run) {
			return nil, fmt.Errorf("tablefile: cannot merge: partition %d reaches offset %d and goes on at %d",
				p.Partition, last.End, p.First)
		}
	}
	m := &Merge{layout: layout, footers: footers, windowMemory: windowMemory, maxPageGroups: maxPageGroups}
	for len(pieces) > 0 {
		n := windowLength(pieces, footers, windowMemory)
		m.windows, pieces = append(m.windows, newWindow(pieces[:n])), pieces[n:]
	}
	return m, nil
}

// Widened returns the same merge with up to spareBytes more for each window, and how many of those it uses.
// It returns m itself unless that saves a quarter of the decoding.
//
// Each of a large merge's inputs has a few rows of every partition, so a page group's rows are spread over
// as much of the output as all inputs' page groups take together. See journal/merge-windows.md.
func (m *Merge) Widened(spareBytes int64) (wider *Merge, usedBytes int64) {
	if spareBytes <= 0 || len(m.windows) < 2 {
		return m, 0
	}
	// New columns take memory that no plan can foresee, and that is bounded for each window.
	if slices.ContainsFunc(m.footers, func(f *Footer) bool { return rowsOf(f.Groups) > 0 && f.Layout != m.layout.Version }) {
		return m, 0
	}
	wider, err := planMerge(m.layout, m.footers, m.windowMemory+spareBytes)
	if err != nil || 4*wider.decodedBytes() >= 3*m.decodedBytes() {
		return m, 0
	}
	for _, w := range wider.windows {
		usedBytes = max(usedBytes, w.memory()-m.windowMemory)
	}
	return wider, min(usedBytes, spareBytes) // one run may be larger than any window
}

// decodedBytes counts a page group each time that it is read.
func (m *Merge) decodedBytes() (bytes int64) {
	for _, r := range m.Reads() {
		bytes += r.memory
	}
	return bytes
}

// windowLength takes the pieces that fit. It prefers to end where no page group
// is half used, so that each is read once.
func windowLength(pieces []piece, footers []*Footer, memory int64) int {
	halfUsed := map[groupID]bool{}
	for i, p := range pieces {
		if memory -= p.memory; memory < 0 && i > 0 {
			return i
		}
		halfUsed[p.groupID] = true
		if runs := footers[p.file].Groups[p.group].Runs; p.Run == runs[len(runs)-1] {
			delete(halfUsed, p.groupID)
		}
		if len(halfUsed) == 0 {
			return i + 1
		}
	}
	return len(pieces)
}

func newWindow(pieces []piece) window {
	w := window{pieces: pieces}
	parts := map[groupID]*part{}
	for i := range pieces {
		p := &pieces[i]
		if p.Rows() == 0 {
			continue
		}
		if p.part = parts[p.groupID]; p.part == nil {
			p.part = &part{groupID: p.groupID, firstRow: p.firstRow}
			parts[p.groupID], w.parts = p.part, append(w.parts, p.part)
		}
		p.part.rows += p.Rows()
	}
	return w
}

// Reads returns what Run will fetch, in order, so that it can be fetched ahead.
func (m *Merge) Reads() []Read {
	var reads []Read
	for _, w := range m.windows {
		for _, p := range w.parts {
			reads = append(reads, m.readOf(p))
		}
	}
	return reads
}

func (m *Merge) readOf(p *part) Read { return Read{p.file, &m.footers[p.file].Groups[p.group]} }

// Run writes the merged file to out, a column chunk at a time. It calls fetch for
// each of Reads in turn, and is done with the bytes when it calls again. If the
// inputs are all holes, it writes nothing. If it fails, what it wrote must not be used.
func (m *Merge) Run(out io.Writer, options Options, fetch func(Read) ([]byte, error)) (Info, error) {
	f, err := newFile(m.layout)
	if err != nil {
		return Info{}, err
	}
	f.setOptions(options)
	f.maxPageGroups = m.maxPageGroups
	f.sink = out
	d := decoders.Get().(*decoder)
	defer d.release()
	shelf := shelves.Get().(*shelf)
	defer shelves.Put(shelf)

	f.placed, f.inherits = placedSumOf(m.footers, f.schema)
	for _, input := range m.footers {
		if input.sums != nil {
			f.cells += input.sums.cells
		}
	}
	// Inputs without sums get theirs from their rows, as soon as those are read.
	derived := map[groupID]map[int32]uint64{}

	for i, w := range m.windows {
		shelf.empty()
		nullsLeft := maxAddedNulls
		for _, p := range w.parts {
			data, err := fetch(m.readOf(p))
			if err != nil {
				return Info{}, err
			}
			if m.footers[p.file].sums == nil && derived[p.groupID] == nil {
				sums, err := d.sumGroup(m.footers[p.file], p.group, data)
				if err != nil {
					return Info{}, &InputError{p.file, err}
				}
				derived[p.groupID] = sums.runs
				f.cells += sums.cells
			}
			if err := p.load(d, m.footers[p.file], data, f.tree, m.layout.Enums, shelf, &nullsLeft); err != nil {
				return Info{}, &InputError{p.file, err}
			}
		}
		for _, p := range w.pieces {
			if sums := derived[p.groupID]; sums != nil {
				p.Sum = sums[p.Partition]
			}
			groups := len(f.groups)
			f.addPiece(p)
			if m.Pause != nil && len(f.groups) > groups {
				if err := m.Pause(); err != nil {
					return Info{}, err
				}
			}
			if f.tooWide() {
				return Info{}, ErrTooWide
			}
			if f.err != nil {
				return Info{}, f.err
			}
		}
		last := w.pieces[len(w.pieces)-1]
		if i+1 == len(m.windows) || f.groupBytes >= minGroupBytes && m.windows[i+1].pieces[0].Partition != last.Partition {
			f.endGroup()
		}
		f.absorb()
		for _, p := range w.parts {
			p.chunks, p.at = nil, nil
		}
	}
	return f.finish()
}

// absorb copies the open group's spans into its vectors, so that it can outlast their window.
func (f *file) absorb() {
	for i, spans := range f.spans {
		for _, s := range spans {
			s.appendLevels(&f.vectors[i])
			s.appendValues(&f.vectors[i])
		}
		f.spans[i] = spans[:0]
	}
}

// An InputError tells which of a merge's files could not be used.
type InputError struct {
	File int
	Err  error
}

func (e *InputError) Error() string { return fmt.Sprintf("input %d: %v", e.File, e.Err) }
func (e *InputError) Unwrap() error { return e.Err }

func (f *file) addPiece(p piece) {
	if p.Rows() == 0 {
		f.addRun(p.Run)
		return
	}
	if len(f.runs) > 0 {
		newPartition := p.Partition != f.runs[len(f.runs)-1].Partition
		if newPartition && f.groupBytes >= maxGroupBytes*2/3 || f.groupBytes+p.Bytes+rowOverhead*int64(p.Rows()) > maxGroupBytes ||
			f.groupEntries >= maxGroupEntries {
			f.endGroup()
		}
	}
	rows := p.Rows()
	for i := range f.vectors {
		src, from := &p.part.chunks[i], p.part.at[i]
		p.part.at[i] = src.advance(from, rows)
		s := span{src, from, p.part.at[i]}
		f.spans[i] = append(f.spans[i], s)
		// Text can be far longer than its event: an enum's symbol is only a number there.
		f.groupEntries += s.textBytes() / valueBytes
		if i >= ownLeaves {
			f.groupEntries += s.to.Entry - s.from.Entry
		}
	}
	f.addRun(p.Run)
}
