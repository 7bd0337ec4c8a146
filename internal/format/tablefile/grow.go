package tablefile

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// load copies p's rows out of b, into the columns of a layout that may have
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
		known := nearest(b.tree, leaf)
		src := &b.vectors[known.Lo]
		from := src.Advance(column.Position{}, p.firstRow)
		to := src.Advance(from, p.rows)
		if known.ID == leaf.ID {
			p.vectors[i].Append(src, from, to)
			continue
		}
		// A new column is null in each instance of the struct that gained it.
		for e := from.Entry; e < to.Entry; e++ {
			rep := uint8(0)
			if src.Leaf.Rep > 0 {
				rep = src.Rep[e]
			}
			if rep <= known.Rep {
				p.vectors[i].AddLevels(rep, min(src.Def[e], known.Def))
			}
		}
	}
	return nil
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
