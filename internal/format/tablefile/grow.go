package tablefile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// load moves p's rows out of b, into the columns of a layout that may have
// grown since b was written. It refuses one that would change what b's shapes
// render.
func (p *part) load(b *batch, tree *column.Tree, enums []shred.Enum) error {
	if len(b.enums) > len(enums) || !slices.EqualFunc(b.enums, enums[:len(b.enums)], maps.Equal) {
		return errors.New("tablefile: the layout lacks the file's enums")
	}
	if err := checkGrown(b.tree.Root, tree); err != nil {
		return err
	}
	p.at = make([]column.Position, len(tree.Leaves))
	for i, leaf := range tree.Leaves {
		if known := nearest(b.tree, leaf); known.ID != leaf.ID {
			p.addNulls(&p.vectors[i], known, &b.vectors[known.Lo])
		}
	}
	whole := p.rows == len(b.vectors[partitionLeaf].Def)
	for i := range b.vectors {
		src := &b.vectors[i]
		if dst := &p.vectors[tree.Node(src.Leaf.ID).Lo]; whole {
			*dst, *src = *src, *dst
			dst.Leaf, src.Leaf = src.Leaf, dst.Leaf
		} else {
			from := src.Advance(column.Position{}, p.firstRow)
			dst.Append(src, from, src.Advance(from, p.rows))
		}
	}
	return nil
}

// addNulls fills a new column: it is null in each instance of the struct that
// gained it. Any old column under that struct tells where the instances are.
func (p *part) addNulls(dst *column.Vector, parent *column.Node, old *column.Vector) {
	from := old.Advance(column.Position{}, p.firstRow)
	for e, end := from.Entry, old.Advance(from, p.rows).Entry; e < end; e++ {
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
