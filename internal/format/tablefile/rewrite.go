package tablefile

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// RewriteOptions say what a Rewriter is to change.
type RewriteOptions struct {
	Options
	// Out, if set, gets the file as it is written, and Finish returns none of it.
	Out io.Writer
	// Start gives a partition's first offset to keep. If it is nil, all are kept.
	Start func(partition int32) record.Offset
	// Drop, if set, sees each event from Start on. One for which it gives a cause becomes a hole.
	Drop func(*Event) hole.Cause
	// Hidden says that some rows may come from a file without _kafka_extra, so
	// that their shapes may hold fields which nothing else tells of.
	Hidden bool
	// Refill says that some rows may be older than the layout's last shred.Refill,
	// so that they can gain though they have no leftovers.
	Refill bool
	// Replace says that they may be older than one that Replaces, so that their cells may be wrong.
	Replace bool
	// KeepCells shreds no row again. With the input's own layout, the rows then cost no more than they did.
	KeepCells bool
	// Survey, if set, hears of the members for which the layout has no column.
	Survey *shred.Survey
	// Pause, if set, is called every few milliseconds of work. Its error ends the rewrite.
	Pause func() error
}

// PauseWork is how much Work, in both units together, lies between two chances to stop.
const PauseWork = 1 << 20

// A Rewriter writes one file again, under a layout that has grown since. Events,
// offsets, commit times and holes stay as they are, but for Start and Drop.
//
// Invariant: but for Replace and the digits of an enum's number, no value in a typed column leaves it or changes. A row is shredded again only
// if it can gain, and keeps its old cells unless that fills more and disturbs none.
// Shredding every row as if it were new would be simpler, but a field that a later
// schema drops or retypes would then turn null in rows that queries have seen.
type Rewriter struct {
	RewriteOptions
	writer   *Writer
	layout   Layout
	before   []column.Position // where the row begins in each leaf
	gained   int64
	pausedAt int64 // the work that was done by then

	// The input's open page group, and its row that is being added.
	old      *batch
	planned  []int             // the schemas that its values without an id may have followed
	sources  []source          // for each leaf of the output
	from, to []column.Position // for each leaf of the input
	inLists  []int             // for each new leaf in an old list, a leaf of the input that is beside it
}

// A source is where an output leaf finds its cells in the input.
type source struct {
	leaf int
	// parent is set if the input lacks the leaf. It is the nearest ancestor that the
	// input has, and leaf is then any under that one.
	parent *column.Node
}

// NewRewriter returns a Rewriter for one file.
func NewRewriter(layout Layout, options RewriteOptions) (*Rewriter, error) {
	f, err := newFile(layout)
	if err != nil {
		return nil, err
	}
	f.setOptions(options.Options)
	f.sink = options.Out
	r := &Rewriter{RewriteOptions: options, layout: layout, before: make([]column.Position, len(f.vectors))}
	shredder, err := shred.NewShredder(layout.ForOldRows(), f.tree, f.vectors)
	if err != nil {
		return nil, fmt.Errorf("tablefile: layout %d: %w", layout.Version, err)
	}
	r.writer = &Writer{file: f, shredder: shredder, rewriter: r, summed: make([]int, len(f.vectors))}
	r.writer.Survey(options.Survey)
	return r, nil
}

// Gained returns how many rows so far show more in columns than they did.
func (r *Rewriter) Gained() int64 { return r.gained }

// Needs reports whether any of a page group's rows are kept.
func (r *Rewriter) Needs(g *Group) bool {
	for _, run := range g.Runs {
		if run.Rows() > 0 && run.End > r.start(run.Partition) {
			return true
		}
	}
	return false
}

func (r *Rewriter) start(partition int32) record.Offset {
	if r.Start == nil {
		return 0
	}
	return r.Start(partition)
}

func (r *Rewriter) dropCause(e *Event) hole.Cause {
	if r.Drop == nil {
		return hole.None
	}
	return r.Drop(e)
}

// Add appends the input's next page group. data is its bytes, if the Rewriter Needs it.
func (r *Rewriter) Add(f *Footer, group int, data []byte) error {
	g := &f.Groups[group]
	gaps := gapCopier{add: r.addHole, runs: g.Runs}
	if !r.Needs(g) {
		return gaps.finish()
	}
	d := decoders.Get().(*decoder)
	defer d.release()
	b, err := d.decode(f, group, data)
	if err != nil {
		return err
	}
	if err := r.open(b); err != nil {
		return err
	}
	err = f.readRuns(b, group, nil, func(e *Event) error {
		if err := gaps.passRow(e.Partition, e.Offset); err != nil {
			return err
		}
		r.nextRow()
		if e.Offset < r.start(e.Partition) {
			return nil
		}
		if cause := r.dropCause(e); cause != hole.None {
			return r.writer.AddHole(e.Partition, e.Offset, e.Offset+1, cause)
		}
		if !r.KeepCells && (r.writer.file.tooWide() || r.addedNulls() > maxAddedNulls) {
			return ErrTooWide
		}
		if err := r.writer.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record); err != nil {
			return err
		}
		return r.pause()
	})
	if err != nil {
		return err
	}
	err = gaps.finish()
	r.writer.Cut()
	return err
}

func (r *Rewriter) addHole(partition int32, first, end record.Offset, cause hole.Cause) error {
	first = max(first, r.start(partition))
	if first >= end {
		return nil
	}
	return r.writer.AddHole(partition, first, end, cause)
}

// Finish is Writer.Finish. If no row is left, the file has no bytes, and its Info
// has at most Runs. After an error of Add it must not be called.
func (r *Rewriter) Finish() ([]byte, Info, error) {
	if r.writer.last.End == 0 {
		return nil, Info{}, nil
	}
	return r.writer.finish()
}

// open makes b the input's page group.
func (r *Rewriter) open(b *batch) error {
	tree := r.writer.file.tree
	if err := b.checkFits(tree, r.layout.Enums); err != nil {
		return err
	}
	if r.Replace && slices.ContainsFunc(b.tree.Root.Children, func(n *column.Node) bool { return parquetName(n) != n.Name }) {
		r.gained++ // the input may have the name that an engine refuses
	}
	r.old = b
	r.planned = r.layout.BinaryVersions(column.LastID(b.tree.Root.Column.Children))
	r.from = make([]column.Position, len(b.vectors))
	r.to = make([]column.Position, len(b.vectors))
	r.sources, r.inLists = r.sources[:0], r.inLists[:0]
	for _, leaf := range tree.Leaves {
		known := nearest(b.tree, leaf)
		s := source{leaf: known.Lo}
		if known.ID != leaf.ID {
			s.parent = known
		}
		if s.parent != nil && s.parent.Rep > 0 {
			r.inLists = append(r.inLists, s.leaf)
		}
		r.sources = append(r.sources, s)
	}
	return nil
}

// addedNulls returns the most nulls that new columns add to the row's lists.
func (r *Rewriter) addedNulls() (nulls int) {
	for _, leaf := range r.inLists {
		nulls += r.to[leaf].Entry - r.from[leaf].Entry
	}
	return nulls
}

func (r *Rewriter) pause() error {
	work := r.Work()
	done := work.Bytes + work.Entries
	if r.Pause == nil || done < r.pausedAt+PauseWork {
		return nil
	}
	r.pausedAt = done
	return r.Pause()
}

// Work returns what the rows so far have cost.
func (r *Rewriter) Work() Work { return r.writer.work }

func (r *Rewriter) nextRow() {
	r.from, r.to = r.to, r.from
	for i := range r.old.vectors {
		r.to[i] = r.old.vectors[i].Advance(r.from[i], 1)
	}
}

// oldValues returns how many values the row had in a leaf of the output.
func (r *Rewriter) oldValues(leaf int) int {
	s := r.sources[leaf]
	if s.parent != nil {
		return 0
	}
	return r.to[s.leaf].Value - r.from[s.leaf].Value
}

// oldBytes returns the row's value in a leaf that has one at most, or nil.
func (r *Rewriter) oldBytes(leaf int) []byte {
	if r.oldValues(leaf) == 0 {
		return nil
	}
	i := r.sources[leaf].leaf
	return r.old.vectors[i].At(r.from[i].Value)
}

// shredAgain stands in for Shredder.ShredNamed.
func (r *Rewriter) shredAgain(value, schemaHeader []byte, commitMillis int64) shred.Row {
	old := shred.Row{Shape: r.oldBytes(shapeLeaf), Unfit: r.oldBytes(errorLeaf)}
	if extra := r.writer.file.tree.Node(column.ExtraID); extra != nil {
		old.Extra = r.oldBytes(extra.Lo)
	}
	hasLeftovers := old.Shape == nil || old.Extra != nil || r.Hidden
	staysWhole := r.layout.Whole && old.Shape == nil
	if r.KeepCells || staysWhole && commitMillis >= r.layout.FilledUntil || !hasLeftovers && !r.Refill {
		old.Entries = r.keepCells()
		return old
	}

	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		r.before[i] = column.Position{Entry: len(vectors[i].Def), Value: vectors[i].Values()}
	}
	shredder := r.writer.shredder
	versions := r.versionsOf(old, value, schemaHeader)
	shredAmong := shredder.ShredAmong
	read := func() shred.Row {
		row := shredAmong(value, schemaHeader, versions)
		if staysWhole {
			row.Shape = nil
		}
		return row
	}
	row := read()
	filled, lost := r.compareCells(row)
	// A borrowed cell that this reading has no place for was not wrong, so it stays.
	if r.Replace && (row.Planned || value == nil) && !(lost && row.Unplaced) {
		return r.replace(old, row, filled || lost)
	}
	if lost { // perhaps only an empty list that the release of format level 2 gave it
		r.undo(row)
		shredder.EmptyBorrowedLists = true
		row = read()
		shredder.EmptyBorrowedLists = false
		filled, lost = r.compareCells(row)
	}
	if lost && (!hasLeftovers || string(old.Unfit) == notCaughtUp) {
		r.undo(row)
		shredAmong = shredder.ShredAsNew
		row = read()
		filled, lost = r.compareCells(row)
	}
	if lost {
		r.undo(row)
		shredAmong = shredder.ShredKeepingZeros
		row = read()
		filled, lost = r.compareCells(row)
	}
	better := filled || showsMore(row, old)
	if !hasLeftovers { // its columns had everything, so it must stay typed
		better = filled && row.Shape != nil
	}
	better = better || row.Lacks && old.Unfit == nil || row.Approximate && row.Unfit == nil && admitsMore(row, old)
	if !lost && better {
		r.gained++
		return row
	}
	r.undo(row)
	// No plan has all the types of this row. If its shape may hide a field, only
	// _kafka_value can show that.
	if lost && r.Hidden && old.Shape != nil && old.Extra == nil {
		old.Shape = nil
		r.gained++
	}
	// The columns that it would have filled get their fields' names all the same.
	unread := row.Unfit != nil && (!row.Planned || row.OverBound)
	if (filled || row.Lacks || unread) && old.Unfit == nil {
		old.Shape, old.Unfit = nil, []byte(notCaughtUp)
		r.gained++
	}
	old.Entries = r.keepCells()
	return old
}

// notCaughtUp is the error of a row that keeps its cells, and lacks others by that.
const notCaughtUp = "the row does not fit the table's newer columns"

// replace returns the row that was just shredded, whose cells have changed or not.
func (r *Rewriter) replace(old, row shred.Row, changed bool) shred.Row {
	// Old rows are shredded leniently, and must not lose the error of a missing member by that.
	if !changed && old.Unfit != nil && row.Unfit == nil {
		row.Shape, row.Unfit = nil, old.Unfit
	}
	if changed || !bytes.Equal(old.Extra, row.Extra) || !bytes.Equal(old.Unfit, row.Unfit) || (old.Shape == nil) != (row.Shape == nil) {
		r.gained++
	}
	return row
}

// undo takes back the cells of the row that was just shredded. Its work is spent all the same.
func (r *Rewriter) undo(row shred.Row) {
	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		vectors[i].Undo(0)
	}
	r.writer.work.Entries += int64(row.Entries)
}

// compareCells reports whether the row that was just shredded shows more than
// it did in any typed leaf, and whether anything that it showed is gone.
func (r *Rewriter) compareCells(row shred.Row) (filled, lost bool) {
	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		if vectors[i].Leaf.ID == column.ExtraID {
			continue
		}
		now, was := r.presence(i)
		kept := r.oldValues(i) == 0 || r.keepsValues(i)
		named := !kept && row.NamedLater && r.namesDigits(i)
		filled = filled || now > was || named
		lost = lost || now < was || !kept && !named
	}
	return filled, lost
}

// presence sums the row's definition levels in a leaf: those that it has now, and those that keepCells
// would give it. Counting values would miss an empty list or map, and a struct of nulls.
func (r *Rewriter) presence(leaf int) (now, was int) {
	for _, def := range r.writer.file.vectors[leaf].Def[r.before[leaf].Entry:] {
		now += int(def)
	}
	s := r.sources[leaf]
	old := &r.old.vectors[s.leaf]
	for e := r.from[s.leaf].Entry; e < r.to[s.leaf].Entry; e++ {
		switch {
		case s.parent == nil:
			was += int(old.Def[e])
		case old.Leaf.Rep == 0 || old.Rep[e] <= s.parent.Rep: // as in addNulls
			was += int(min(old.Def[e], s.parent.Def))
		}
	}
	return now, was
}

// keepsValues reports whether a leaf's old values are among the row's new ones, in order.
// Counting them is not enough: an older release let two plans spell one column differently.
func (r *Rewriter) keepsValues(leaf int) bool {
	source := r.sources[leaf].leaf
	was, now := &r.old.vectors[source], &r.writer.file.vectors[leaf]
	next, end := r.from[source].Value, r.to[source].Value
	for i := r.before[leaf].Value; i < now.Values() && next < end; i++ {
		if now.Leaf.HoldsBytes && bytes.Equal(now.At(i), was.At(next)) || !now.Leaf.HoldsBytes && now.Numbers[i] == was.Numbers[next] {
			next++
		}
	}
	return next == end
}

// namesDigits reports whether a leaf's new values are its old ones, but for symbols in the place of numbers.
func (r *Rewriter) namesDigits(leaf int) bool {
	source := r.sources[leaf].leaf
	was, now := &r.old.vectors[source], &r.writer.file.vectors[leaf]
	if !now.Leaf.HoldsBytes || now.Values()-r.before[leaf].Value != r.oldValues(leaf) {
		return false
	}
	isNumber := func(cell []byte) bool { return len(cell) > 0 && len(bytes.Trim(cell, "-0123456789")) == 0 }
	for i := range r.oldValues(leaf) {
		old, cell := was.At(r.from[source].Value+i), now.At(r.before[leaf].Value+i)
		if !bytes.Equal(old, cell) && (!isNumber(old) || isNumber(cell)) {
			return false
		}
	}
	return true
}

// admitsMore reports whether a row tells of an inexact cell that old does not.
func admitsMore(row, old shred.Row) bool {
	return old.Unfit == nil && (len(row.Extra) > len(old.Extra) || row.Shape == nil && old.Shape != nil)
}

// showsMore reports whether a row is better than old, though it has the same typed values.
func showsMore(row, old shred.Row) bool {
	revealed := old.Extra == nil && row.Extra != nil
	// A null, or an empty list or object, has found its column.
	shrunk := row.Shape != nil && len(row.Extra) < len(old.Extra)
	typed := row.Shape != nil && old.Shape == nil && old.Unfit == nil
	// It is a tombstone, or names a schema that has turned out to be another topic's.
	explained := row.Unfit != nil && old.Shape == nil && old.Unfit == nil
	return revealed || shrunk || typed || explained
}

// keepCells copies the row's typed cells and its extra, and returns how many entries they are.
func (r *Rewriter) keepCells() (entries int) {
	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		s := r.sources[i]
		src, from, to := &r.old.vectors[s.leaf], r.from[s.leaf], r.to[s.leaf]
		entries += to.Entry - from.Entry
		if s.parent != nil {
			addNulls(&vectors[i], s.parent, src, from.Entry, to.Entry)
			continue
		}
		vectors[i].AppendLevels(src, from.Entry, to.Entry)
		vectors[i].AppendValues(src, from.Value, to.Value)
	}
	return entries
}
