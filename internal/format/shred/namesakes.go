package shred

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A query finds a column by the name that engines are shown, in any case. So a JSON member that has no
// column can still seem to have one. It then fills that column, or else its row has an error.
// If only another format declares it, no decoder defines the name for that row, so the column becomes Unbound and loses the name.
//
// An inferred column takes every spelling of its name, until one object has two of them. Those are then two fields,
// which must not be mixed, and a query cannot say which it means. So the column becomes Contested: it takes only its
// own spelling, and loses the name unless a JSON Schema declares that.

// namesakeIn returns the field of object f that a member with no field of its own is to fill, or nil.
// That is one which is inferred or which only other versions declare, in another case, unless the object has had it too.
func (s *Shredder) namesakeIn(f *field, name []byte, instance uint64) *field {
	if len(f.respelled)+len(f.foreign) == 0 || s.peek() == 'n' {
		return nil
	}
	folded := column.FoldCase(string(name))
	switch member := f.respelled[folded]; {
	case member == nil:
	case member.seen != instance:
		member.respelledIn = instance
		member.spelling = string(name)
		s.respelledAt = s.at
		s.sighted.noteRespelled(member)
		return member
	case member.respelledIn != instance || member.spelling != string(name):
		s.contest(member)
	case member.inferredAs != 0: // it comes twice, and the last counts
		s.respelledAt = s.at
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

// noteRepeated is for a member that an object has for the second time. Its value comes next.
func (s *Shredder) noteRepeated(member *field, instance uint64) {
	if member.respelledIn == instance && s.respelledAt != s.at {
		member.respelledIn = 0
		s.contest(member)
	}
}

// contest is for a member that an object has in two spellings. The row's error lasts only if the layout cannot grow.
func (s *Shredder) contest(member *field) {
	if member.inferredAs == 0 {
		return
	}
	s.noteLack(member.path, "the value has this name in two spellings")
	if v := s.sighted; v != nil && !slices.Contains(v.contested, member.inferredAs) {
		v.contested = append(v.contested, member.inferredAs)
	}
}

// noteRespelled may be called on nil.
func (v *Survey) noteRespelled(member *field) {
	if v != nil && member.vector == nil {
		v.respelled = true
	}
}

// HasRespelled reports whether some members were seen under another spelling of their object's name.
// A survey under an earlier layout, in which that object had no column, did not take them for its members.
func (v *Survey) HasRespelled() bool { return v.respelled }

// Contest returns l with some more columns Contested. The result must go to Relate.
func (l Layout) Contest(ids ...int) Layout {
	for _, id := range ids {
		if _, known := l.Contested[id]; !known {
			contested := map[int]int{id: 0}
			maps.Copy(contested, l.Contested)
			l.Contested = contested
			l.Related = relateAgain
		}
	}
	return l
}

func (l Layout) inferredColumns() map[int]bool {
	ids := map[int]bool{}
	if l.Inferred != nil {
		l.Inferred.Each(func(f *Field) { ids[f.Column] = true })
	}
	return ids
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
func (s *Shredder) noteNamesakes(f *field) {
	for _, child := range f.children {
		s.noteNamesakes(child)
		for _, filled := range append([]*field{child}, child.echoes...) {
			if s.inferredIDs[filled.Column] {
				child.inferredAs = filled.Column
			}
		}
		_, isContested := s.contested[child.inferredAs]
		takesAny := child.Borrowed || child.Adopted || child.inferredAs != 0
		if takesAny && !isContested && f.Kind == column.Struct {
			if f.respelled == nil {
				f.respelled = map[string]*field{}
			}
			f.respelled[column.FoldCase(child.Name)] = child
		}
	}
	if f.Kind != column.Struct || len(s.madeUp) == 0 {
		return
	}
	for _, n := range f.node.Children {
		if name := s.madeUp[n.ID]; name != "" {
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
