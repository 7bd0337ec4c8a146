package shred

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A query finds a column by the name that engines are shown, in any case. So a JSON member that has no
// column can still seem to have one. It then fills that column, or else its row has an error.
// If only another format declares it, no decoder defines the name for that row, so the column becomes Unbound and loses the name.

// namesakeIn returns the field of object f that a member with no field of its own is to fill, or nil.
// That is one which only other versions declare, in another case, unless the object has had it too.
func (s *Shredder) namesakeIn(f *field, name []byte, instance uint64) *field {
	if len(f.respelled)+len(f.foreign) == 0 || s.peek() == 'n' {
		return nil
	}
	folded := column.FoldCase(string(name))
	if member := f.respelled[folded]; member != nil && member.seen != instance {
		return member
	}
	if reason := f.foreign[folded]; reason != "" {
		s.noteLack(dotted(f.path, string(name)), reason)
	}
	// The schema that an envelope carries decides what its names are.
	if id := f.unbound[folded]; id != 0 && !s.unbound[id] && !s.isEnvelope() {
		s.sighted.addUnbound(id)
	}
	return nil
}

// madeUpNames returns, by id, the names under which columns are shown that have given up their own.
func (l Layout) madeUpNames(tree *column.Tree) map[int]string {
	if len(l.NameBindings) == 0 {
		return nil
	}
	names := map[int]string{}
	var visit func([]column.Column)
	visit = func(columns []column.Column) {
		for _, c := range columns {
			if n := tree.Node(c.ID); n != nil && !SameInSQL(n.Name, c.Name) {
				names[c.ID] = c.Name
			}
			visit(c.Children)
		}
	}
	shown, _ := l.Shown(Naming{})
	visit(shown)
	for _, c := range l.NameBindings {
		delete(names, c.Column)
	}
	return names
}

// noteNamesakes prepares f, and all under it, for namesakeIn.
func (f *field) noteNamesakes(madeUp map[int]string) {
	for _, child := range f.children {
		child.noteNamesakes(madeUp)
		if (child.Borrowed || child.Adopted) && f.Kind == column.Struct {
			if f.respelled == nil {
				f.respelled = map[string]*field{}
			}
			f.respelled[column.FoldCase(child.Name)] = child
		}
	}
	if f.Kind != column.Struct || len(madeUp) == 0 {
		return
	}
	for _, n := range f.node.Children {
		if name := madeUp[n.ID]; name != "" {
			f.addForeign(name, "the column of this name has an earlier type of another field")
		}
	}
}

func (f *field) addUnbound(n *column.Node, reason string) {
	f.addForeign(n.Name, reason)
	if f.unbound == nil {
		f.unbound = map[string]int{}
	}
	f.unbound[column.FoldCase(n.Name)] = n.ID
}

func (v *Survey) addUnbound(id int) {
	if v != nil && !slices.Contains(v.unbound, id) {
		v.unbound = append(v.unbound, id)
	}
}

func (f *field) addForeign(name, reason string) {
	if f.foreign == nil {
		f.foreign = map[string]string{}
	}
	f.foreign[column.FoldCase(name)] = reason
}
