package column

import (
	"fmt"
	"math/big"
)

// Bounds on a table's schema. Levels must fit a byte, and every column costs
// time in every row, whether or not it is filled.
const (
	MaxDepth = 32
	MaxID    = 4096
)

// A Node is a Column with its place in Parquet's model of nesting.
type Node struct {
	*Column
	Parent   *Node
	Children []*Node

	// Def is the definition level at which this column is not null. A List or
	// Map that is not empty reaches Def+1.
	Def uint8
	// Rep is the number of Lists and Maps around this column.
	Rep uint8
	// Leaves[Lo:Hi] of the Tree are the primitive columns at or under this one.
	Lo, Hi int
	// Width is the size of a Decimal that is too large for an int64, else 0.
	Width int
	// HoldsBytes tells whether a Vector keeps the values in Bytes or in Numbers.
	HoldsBytes bool
}

// A Tree is a table's columns, indexed. It never changes.
type Tree struct {
	Root   *Node
	Leaves []*Node // in file order
	byID   []*Node
}

// NewTree indexes columns, which must not change afterwards.
func NewTree(columns []Column) (*Tree, error) {
	t := &Tree{Root: &Node{Column: &Column{Kind: Struct, Required: true, Children: columns}}}
	t.byID = make([]*Node, min(LastID(columns), MaxID)+1)
	return t, t.index(t.Root, 0)
}

// Node returns the column with the given field id, or nil.
func (t *Tree) Node(id int) *Node {
	if uint(id) >= uint(len(t.byID)) {
		return nil
	}
	return t.byID[id]
}

func (t *Tree) index(n *Node, depth int) error {
	if !n.sound() || depth > MaxDepth {
		return fmt.Errorf("column %q is malformed or nested more than %d deep", n.Name, MaxDepth)
	}
	n.Lo = len(t.Leaves)
	if !n.Nested() {
		t.Leaves = append(t.Leaves, n)
		if n.Kind == Decimal && n.Precision > maxInt64Digits {
			n.Width = DecimalBytes(n.Precision)
		}
		n.HoldsBytes = n.Kind == String || n.Kind == Binary || n.Width > 0
	}
	for i := range n.Column.Children {
		child := &Node{Column: &n.Column.Children[i], Parent: n, Def: n.Def, Rep: n.Rep}
		if n.Kind != Struct {
			child.Def++
			child.Rep++
		}
		if !child.Required {
			child.Def++
		}
		if child.ID <= 0 || child.ID > MaxID || t.byID[child.ID] != nil {
			return fmt.Errorf("column %q: field id %d is taken or not within 1 to %d", child.Name, child.ID, MaxID)
		}
		t.byID[child.ID] = child
		n.Children = append(n.Children, child)
		if err := t.index(child, depth+1); err != nil {
			return err
		}
	}
	n.Hi = len(t.Leaves)
	return nil
}

const (
	maxInt32Digits = 9
	maxInt64Digits = 18
)

// DecimalBytes returns the size in which Parquet stores a decimal.
func DecimalBytes(precision int) int {
	switch {
	case precision <= maxInt32Digits:
		return 4
	case precision <= maxInt64Digits:
		return 8
	}
	limit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(min(precision, MaxPrecision))), nil)
	return limit.BitLen()/8 + 1
}

func (c *Column) sound() bool {
	switch c.Kind {
	case Struct:
		return len(c.Children) > 0
	case List:
		return len(c.Children) == 1
	case Map:
		return len(c.Children) == 2
	case Decimal:
		return len(c.Children) == 0 && 0 <= c.Scale && c.Scale <= c.Precision && 0 < c.Precision && c.Precision <= MaxPrecision
	case Boolean, Int, Long, Float, Double, Date, Timestamp, TimestampTZ, String, Binary:
		return len(c.Children) == 0
	}
	return false
}
