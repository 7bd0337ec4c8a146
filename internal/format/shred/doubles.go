package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A field that goes from an integer to a double has two columns, and only the double has all its
// values. The integer came first, and so has the field's name. Once a layout is stored, a query may
// have seen that, and Iceberg can turn neither column into the other. Until then they can trade names.

// NameDoubles returns l with such a field's name on its double, and the integer as price_int or price_long,
// if old has neither column. l is as Relate has returned it. A schema that isDeleted may have
// been a mistake, so its double takes no name.
func NameDoubles(old, l Layout, isDeleted func(schemaID int) bool) Layout {
	lastOld := column.LastID(old.Typed)
	if column.LastID(l.Typed) == lastOld {
		return l
	}
	l.Typed = column.Clone(l.Typed)
	n := doubleNamer{
		binder:    newBinder(&l, newHistory(l, nil)),
		lastOld:   lastOld,
		members:   newJSONMembers(l),
		isDeleted: isDeleted,
	}
	n.visit(l.Typed, 0, "")
	return l
}

// A doubleNamer holds the state of one NameDoubles.
type doubleNamer struct {
	*binder
	lastOld   int // the highest id that a query may have seen
	members   *jsonMembers
	isDeleted func(schemaID int) bool
}

// visit trades names among the columns of one parent, and under them.
func (n *doubleNamer) visit(columns []column.Column, parentID int, path string) {
	for i := range columns {
		if j := n.doubleOf(columns[i], columns, parentID); j > i {
			n.trade(&columns[i], &columns[j], path)
		}
		n.visit(columns[i].Children, columns[i].ID, join(path, columns[i].Name))
	}
}

// doubleOf returns the index of the sibling that should have the name of a new column of integers, or -1.
func (n *doubleNamer) doubleOf(integer column.Column, siblings []column.Column, parentID int) int {
	isOfField := func(c column.Column) bool {
		return slices.Equal(n.history.meanings[c.ID].fields, []string{integer.Name})
	}
	kind := innermost(integer).Kind
	if integer.ID <= n.lastOld || kind != column.Int && kind != column.Long || !isOfField(integer) {
		return -1
	}
	return slices.IndexFunc(siblings, func(c column.Column) bool {
		return c.ID > n.lastOld && innermost(c).Kind == column.Double && isOfField(c) && converts(&c, &integer) && n.hasAll(c, integer, parentID)
	})
}

// hasAll reports whether double is filled in every row that integer is, and a schema that is not deleted asks for it.
// Fields of different records can share a name, and then neither column has the other's values.
func (n *doubleNamer) hasAll(double, integer column.Column, parentID int) bool {
	from, to := innermost(integer).ID, innermost(double).ID
	isEchoed := slices.ContainsFunc(n.members.columns[jsonMember{parentID, integer.Name}], func(f *Field) bool { return f.Column == double.ID })
	filled := map[int]map[int]bool{from: {}, to: {}} // the plans that have a Fill for each
	for _, f := range n.layout.Fills {
		if plans, wanted := filled[f.Column]; wanted {
			for _, p := range f.Plans {
				plans[p] = true
			}
		}
	}
	isAskedFor := false
	for i, p := range n.layout.Plans {
		if fieldOf(p.Root, to) != nil {
			isAskedFor = isAskedFor || !n.isDeleted(p.SchemaID)
			continue
		}
		hasInteger := filled[from][i] || fieldOf(p.Root, from) != nil
		hasDouble := filled[to][i] || p.Type == JSON && isEchoed
		if hasInteger && !hasDouble {
			return false
		}
	}
	return isAskedFor
}

// trade swaps two columns' places too, since a name that is made up comes after the field's own: see columnFor.
func (n *doubleNamer) trade(integer, double *column.Column, parent string) {
	madeUp := double.Name // as price_list, which suits both
	if len(integer.Children) == 0 {
		madeUp = integer.Name + "_" + string(integer.Kind)
		if n.paths[join(parent, madeUp)] {
			return
		}
		n.paths[join(parent, madeUp)] = true
	}
	double.Name = integer.Name
	integer.Name = madeUp
	*integer, *double = *double, *integer
}

// innermost returns what a list or a map holds, at any depth, or else c.
func innermost(c column.Column) column.Column {
	for c.Kind == column.List || c.Kind == column.Map {
		c = c.Children[len(c.Children)-1]
	}
	return c
}
