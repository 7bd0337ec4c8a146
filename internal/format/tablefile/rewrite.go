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
	// KeepCells shreds no row again. With the input's own layout, the rows then cost no more than they did.
	KeepCells bool
	// Survey, if set, hears of the members for which the layout has no column.
	Survey *shred.Survey
	// Quarantine, if set, has the rows that are not to be shredded again.
	Quarantine *Quarantine
	// Pause, if set, is called every few milliseconds of work. Its error ends the rewrite.
	Pause func() error
}

// PauseWork is how much Work, in both units together, lies between two chances to stop.
const PauseWork = 1 << 20

// A Rewriter writes one file again, under a layout that has grown since. Events,
// offsets, commit times and holes stay as they are, but for Start and Drop.
//
// Invariant: a row that may be behind the layout gets the cells that a new row with its bytes would get.
// Only one whose plan is lost keeps those that it has, since nothing could make them again.
type Rewriter struct {
	RewriteOptions
	writer   *Writer
	layout   Layout
	before   []column.Position // where the row begins in each leaf
	orphans  []*column.Node    // see shred.Layout.Orphans
	gained   int64
	pausedAt int64 // the work that was done by then

	// The input's open page group, and its row that is being added.
	old      *batch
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
	if options.Survey != nil {
		options.Survey.OfOldRows = true
	}
	r.writer.Survey(options.Survey)
	r.writer.SetQuarantine(options.Quarantine)
	for _, id := range layout.Orphans() {
		r.orphans = append(r.orphans, f.tree.Node(id))
	}
	return r, nil
}

// Gained returns how many rows so far show anything else than they did.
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
	if r.Refill && slices.ContainsFunc(b.tree.Root.Children, func(n *column.Node) bool { return parquetName(n) != n.Name }) {
		r.gained++ // the input may have the name that an engine refuses
	}
	if r.Refill && slices.ContainsFunc(b.tree.Leaves, func(n *column.Node) bool { return n.IsWidenedFloatIn(tree) }) {
		r.gained++ // engines would round their filters for the input
	}
	r.old = b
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
	shredder.Lenient = true
	row := shredder.ShredNamed(value, schemaHeader)
	if row.Unfit == nil && old.Unfit != nil { // it must not lose the error of a missing member by that
		r.undo(row)
		shredder.Lenient = false
		row = shredder.ShredNamed(value, schemaHeader)
	}
	if staysWhole {
		row.Shape = nil
	}
	filled, changed := r.compareCells()
	isUnread := (row.Unplanned || row.OverBound) && r.hadCells(r.writer.file.tree.Root.Children)
	if !isUnread && !r.hadCells(r.orphans) {
		if changed || !bytes.Equal(old.Extra, row.Extra) || !bytes.Equal(old.Unfit, row.Unfit) || (old.Shape == nil) != (row.Shape == nil) {
			r.gained++
		}
		return row
	}

	r.undo(row)
	// The columns that it would have filled get their fields' names all the same.
	if (filled || isUnread) && old.Unfit == nil {
		old.Shape, old.Unfit = nil, []byte(notCaughtUp)
		r.gained++
	}
	// If its shape may hide a field, only _kafka_value can show that.
	if r.Hidden && old.Shape != nil && old.Extra == nil {
		old.Shape = nil
		r.gained++
	}
	old.Entries = r.keepCells()
	return old
}

// hadCells reports whether the row had anything of its value in some columns.
func (r *Rewriter) hadCells(columns []*column.Node) bool {
	for _, n := range columns {
		if n.ID < column.FirstTypedID || n.Name == shred.KeyColumn {
			continue
		}
		for leaf := n.Lo; leaf < n.Hi; leaf++ {
			if r.oldValues(leaf) > 0 {
				return true
			}
		}
	}
	return false
}

// notCaughtUp is the error of a row that keeps its cells, and lacks others by that.
const notCaughtUp = "the row does not fit the table's newer columns"

// undo takes back the cells of the row that was just shredded. Its work is spent all the same.
func (r *Rewriter) undo(row shred.Row) {
	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		vectors[i].Undo(0)
	}
	r.writer.work.Entries += int64(row.Entries)
}

// compareCells reports whether the row that was just shredded shows more than
// it did in any typed leaf, and whether it shows anything else at all.
func (r *Rewriter) compareCells() (filled, changed bool) {
	vectors := r.writer.file.vectors
	for i := ownLeaves; i < len(vectors); i++ {
		if vectors[i].Leaf.ID == column.ExtraID {
			continue
		}
		now, was := r.presence(i)
		filled = filled || now > was
		changed = changed || now != was || !r.hasSameCells(i)
	}
	return filled, changed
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

// hasSameCells reports whether the row has the values in a leaf that it had, in the same places.
func (r *Rewriter) hasSameCells(leaf int) bool {
	now, start := &r.writer.file.vectors[leaf], r.before[leaf]
	if now.Values()-start.Value != r.oldValues(leaf) {
		return false
	}
	source := r.sources[leaf]
	if source.parent != nil {
		return true
	}
	was, from, to := &r.old.vectors[source.leaf], r.from[source.leaf], r.to[source.leaf]
	if !bytes.Equal(now.Def[start.Entry:], was.Def[from.Entry:to.Entry]) {
		return false
	}
	if !now.Leaf.HoldsBytes {
		return slices.Equal(now.Numbers[start.Value:], was.Numbers[from.Value:to.Value])
	}
	for i := range to.Value - from.Value {
		if !bytes.Equal(now.At(start.Value+i), was.At(from.Value+i)) {
			return false
		}
	}
	return true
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
