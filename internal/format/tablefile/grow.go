package tablefile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// load reads p's rows of a page group into the columns of a layout that may have
// grown since it was written. It refuses one that would change what the shapes
// render.
func (p *part) load(d *decoder, f *Footer, data []byte, tree *column.Tree, enums []shred.Enum, shelf *shelf, nullsLeft *int) error {
	b, err := d.open(f, p.group, data)
	if err != nil {
		return err
	}
	if err := b.checkFits(tree, enums); err != nil {
		return err
	}
	p.chunks, p.at = make([]chunk, len(tree.Leaves)), make([]column.Position, len(tree.Leaves))
	whole := p.rows == f.Groups[p.group].Rows()
	for _, old := range b.tree.Leaves {
		var indexes []int32
		levels, values := &d.scratch, &d.scratch
		levels.Leaf = old
		if indexes, err = d.readColumn(f, p.group, levels); err != nil {
			return err
		}
		if indexes != nil {
			values = &d.dictionary
		}
		if !whole {
			levels, values, indexes = p.trim(&d.trimmed, levels, values, indexes)
		}
		leaf := tree.Node(old.ID)
		p.chunks[leaf.Lo] = shelf.keep(leaf, levels, values, indexes)
	}
	for i, leaf := range tree.Leaves {
		if known := nearest(b.tree, leaf); known.ID != leaf.ID {
			nulls := &d.scratch
			nulls.Reset()
			nulls.Leaf = leaf
			old := &p.chunks[tree.Node(b.tree.Leaves[known.Lo].ID).Lo].Vector
			addNulls(nulls, known, old, 0, len(old.Def))
			// The plan has allowed for one in each row, and could not know how long the lists are.
			*nullsLeft -= len(nulls.Def) - p.rows
			if *nullsLeft < 0 {
				return ErrTooWide
			}
			p.chunks[i] = shelf.keep(leaf, nulls, nulls, nil)
		}
	}
	return nil
}

// trim leaves only p's rows, and a dictionary only if it is small beside them.
func (p *part) trim(dst, levels, values *column.Vector, indexes []int32) (_, _ *column.Vector, _ []int32) {
	dst.Reset()
	dst.Leaf = levels.Leaf
	from := levels.Advance(column.Position{}, p.firstRow)
	to := levels.Advance(from, p.rows)
	dst.AppendLevels(levels, from.Entry, to.Entry)
	switch {
	case indexes == nil:
		dst.AppendValues(values, from.Value, to.Value)
	case values.Size() <= 4*(to.Value-from.Value):
		return dst, values, indexes[from.Value:to.Value]
	default:
		dst.AppendPicked(values, indexes[from.Value:to.Value])
	}
	return dst, dst, nil
}

// addNulls fills a new column: it is null in each instance of the struct that
// gained it. Some entries of any old column under that struct tell where the instances are.
func addNulls(dst *column.Vector, parent *column.Node, old *column.Vector, from, to int) {
	for e := from; e < to; e++ {
		rep := uint8(0)
		if old.Leaf.Rep > 0 {
			rep = old.Rep[e]
		}
		if rep <= parent.Rep {
			dst.AddLevels(rep, min(old.Def[e], parent.Def))
		}
	}
}

// nearest returns the old tree's node for n, or for n's closest ancestor.
func nearest(old *column.Tree, n *column.Node) *column.Node {
	for ; n.Parent != nil; n = n.Parent {
		if known := old.Node(n.ID); known != nil {
			return known
		}
	}
	return old.Root
}

// checkFits makes sure that b's shapes render the same under a later layout.
func (b *batch) checkFits(tree *column.Tree, enums []shred.Enum) error {
	if len(b.enums) > len(enums) || !slices.EqualFunc(b.enums, enums[:len(b.enums)], maps.Equal) {
		return errors.New("tablefile: the layout lacks the file's enums")
	}
	return checkGrown(b.tree.Root, tree)
}

// HasGrown reports whether layout has all the columns and enums of old.
func HasGrown(layout, old Layout) bool {
	tree, err := column.NewTree(layout.Columns())
	oldTree, oldErr := column.NewTree(old.Columns())
	return err == nil && oldErr == nil && (&batch{tree: oldTree, enums: old.Enums}).checkFits(tree, layout.Enums) == nil
}

func checkGrown(parent *column.Node, tree *column.Tree) error {
	for _, old := range parent.Children {
		n := tree.Node(old.ID)
		if n == nil || n.Name != old.Name || n.Parent.ID != parent.ID || n.Def != old.Def || !n.Holds(old.Column) {
			return fmt.Errorf("tablefile: the layout lacks the file's column %s (%d)", old.Name, old.ID)
		}
		if err := checkGrown(old, tree); err != nil {
			return err
		}
	}
	return nil
}
