package index

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// Typing tells whether a later layout could put more of a Node's values into
// columns. That is so only for a row with leftovers: one that has a _kafka_value
// or a _kafka_extra. Only after a shred.Refill can any other row gain.
//
// The zero Typing assumes the worst. It is that of every file that was written
// without _kafka_extra, since any of its shapes may hide a field.
type Typing struct {
	// Done counts the rows without leftovers.
	Done int64

	// The other rows were last shredded under layouts from Oldest to Newest, of
	// which Oldest had the field ids up to Columns. All are zero if there are none.
	Oldest, Newest int
	Columns        int

	// All rows were last shredded under layouts whose Refilled lies between these two.
	OldestRefill, NewestRefill int
}

// TypingOf returns the Typing of a file whose rows were all shredded under its layout.
func TypingOf(info *tablefile.Info) Typing {
	if !slices.ContainsFunc(info.Stats, func(s column.Stats) bool { return s.ID == column.ExtraID }) {
		return Typing{}
	}
	// A row that has both is counted twice, which errs on the safe side.
	leftovers := column.Filled(info.Stats, column.ValueID) + column.Filled(info.Stats, column.ExtraID)
	// A tombstone that was kept whole has neither, and lacks its error and the text of its key.
	leftovers = max(leftovers, info.Counts.Raw)
	t := Typing{Done: max(info.Rows-leftovers, 0), OldestRefill: info.Refilled, NewestRefill: info.Refilled}
	if leftovers == 0 {
		return t
	}
	t.Oldest, t.Newest = info.Layout, info.Layout
	for _, s := range info.Stats {
		t.Columns = max(t.Columns, s.ID)
	}
	return t
}

// LeastTyping returns a Typing that every file of t's snapshot has reached, for one whose own is lost.
// The root tells how far the rows had caught up, but only with the layout of its last commit.
func (t *Table) LeastTyping() Typing {
	layout, state := t.Layout, t.Root.Iceberg
	if !layout.Backfills() || state.LayoutVersion() != layout.Version {
		return Typing{}
	}
	if behind := state.Backfill; behind.Rows > 0 {
		return Typing{Oldest: behind.Settled, Newest: behind.Settled, Columns: behind.Complete}
	}
	return Typing{
		Oldest: layout.Version, Newest: layout.Version, Columns: column.LastID(layout.Columns()),
		OldestRefill: layout.Refilled(), NewestRefill: layout.Refilled(),
	}
}

// sumTyping returns the Typing of some nodes' rows together.
func sumTyping(nodes []*Node) (sum Typing) {
	first, firstWithRows := true, true
	for _, n := range nodes {
		t := n.Typing
		sum.Done += t.Done
		if n.Rows() > 0 {
			if firstWithRows || t.OldestRefill < sum.OldestRefill {
				sum.OldestRefill = t.OldestRefill
			}
			sum.NewestRefill = max(sum.NewestRefill, t.NewestRefill)
			firstWithRows = false
		}
		switch {
		case t.Done >= n.Rows():
		case first:
			sum.Oldest, sum.Newest, sum.Columns = t.Oldest, t.Newest, t.Columns
			first = false
		default:
			sum.Oldest = min(sum.Oldest, t.Oldest)
			sum.Newest = max(sum.Newest, t.Newest)
			sum.Columns = min(sum.Columns, t.Columns)
		}
	}
	return sum
}

// Backfill returns what some rows of this Typing may lack of layout's columns.
func (t Typing) Backfill(rows int64, layout tablefile.Layout) iceberg.Backfill {
	var b iceberg.Backfill
	if !layout.Backfills() || rows == 0 {
		return b
	}
	if t.Oldest < layout.LastFilling() && t.Done < rows {
		b = iceberg.Backfill{Rows: rows - t.Done, Complete: t.Columns, Settled: t.Oldest}
	}
	if t.OldestRefill < layout.Refilled() {
		b = b.Plus(iceberg.Backfill{Rows: rows, Complete: layout.CompleteSince(t.OldestRefill), Settled: layout.SettledSince(t.OldestRefill)})
		b.Rows = rows // those with leftovers are among them
	}
	return b
}

// Behind reports whether n has rows that are yet to be shredded under layout.
func (n *Node) Behind(layout tablefile.Layout) bool {
	return n.Typing.Backfill(n.Rows(), layout).Rows > 0
}

// Withholds reports whether, for the sake of some rows of this Typing, a field's name is away or on an earlier column.
func (t Typing) Withholds(rows int64, layout tablefile.Layout) bool {
	settled := t.Backfill(rows, layout).SettledVersion()
	return layout.Naming(shred.Progress{Settled: settled}).Pending > 0
}

// Backfill returns how far root's rows are behind layout.
func (r *Reader) Backfill(ctx context.Context, root *Root, layout tablefile.Layout) (iceberg.Backfill, error) {
	return (&Edit{reader: r, base: root}).Backfill(ctx, layout)
}

// Backfill returns how far the table, as it is edited so far, is behind layout.
func (e *Edit) Backfill(ctx context.Context, layout tablefile.Layout) (sum iceberg.Backfill, _ error) {
	if !layout.Backfills() {
		return sum, nil
	}
	if err := e.loadChains(ctx); err != nil {
		return sum, err
	}
	for _, c := range e.chains {
		sum = sum.Plus(e.backfill(ctx, c.nodes, layout))
	}
	return sum, nil
}

// backfill reads only the pages that have caught up in part. Compactors work
// through a chain in order, so those are few.
func (e *Edit) backfill(ctx context.Context, nodes []*Node, layout tablefile.Layout) (sum iceberg.Backfill) {
	for _, n := range nodes {
		part := n.Typing.Backfill(n.Rows(), layout)
		partlyRefilled := n.Typing.OldestRefill < layout.Refilled() && n.Typing.NewestRefill >= layout.Refilled()
		mixed := part.Rows > 0 && n.Typing.Newest >= layout.LastFilling() || partlyRefilled
		if mixed && !n.IsFile() {
			// A page that cannot be read counts as behind altogether.
			if children, err := e.children(ctx, n); err == nil {
				part = e.backfill(ctx, children, layout)
			}
		}
		sum = sum.Plus(part)
	}
	return sum
}

// appendTyping appends the section with the Typing of nodes, unless all are zero.
func appendTyping(sections []byte, nodes []*Node) []byte {
	if !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Typing != Typing{} }) {
		return sections
	}
	var body []byte
	for _, n := range nodes {
		t := n.Typing
		for _, v := range [...]int64{t.Done, int64(t.Oldest), int64(t.Newest), int64(t.Columns)} {
			body = binary.AppendUvarint(body, uint64(v))
		}
	}
	return envelope.AppendSection(sections, typingSection, body)
}

func readTyping(section *envelope.Reader, nodes []*Node) {
	for _, n := range nodes {
		n.Typing = Typing{
			Done:    section.AtMost(math.MaxInt64),
			Oldest:  int(section.AtMost(math.MaxInt32)),
			Newest:  int(section.AtMost(math.MaxInt32)),
			Columns: int(section.AtMost(math.MaxInt32)),
		}
	}
}

func hasRefills(nodes []*Node) bool {
	return slices.ContainsFunc(nodes, func(n *Node) bool { return n.Typing.NewestRefill > 0 })
}

// appendRefills appends the section with the rest of the Typing of nodes, if they need it.
func appendRefills(sections []byte, nodes []*Node) []byte {
	if !hasRefills(nodes) {
		return sections
	}
	var body []byte
	for _, n := range nodes {
		body = binary.AppendUvarint(body, uint64(n.Typing.OldestRefill))
		body = binary.AppendUvarint(body, uint64(n.Typing.NewestRefill))
	}
	return envelope.AppendSection(sections, refillsSection, body)
}

func readRefills(section *envelope.Reader, nodes []*Node) {
	for _, n := range nodes {
		n.Typing.OldestRefill = int(section.AtMost(math.MaxInt32))
		n.Typing.NewestRefill = int(section.AtMost(math.MaxInt32))
	}
}
