package shred

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A JSON Schema goes on filling the columns that were inferred before it, though it may allow more than they
// hold: a fraction where a long was guessed, or an integer that a double would round. Such a value is no
// stray, so the first one makes its column Drifted, and the name moves to a column that holds it. The same
// goes for a type beside an alternative that takes anything, as in anyOf: [integer, {}].
// It goes for a map whose field is an object now, or the reverse.
// And it goes for an id, which nobody adds up: its name moves to text at the first value that its number cannot be.
// An inferred long that meets a fraction gives its name to a double.
// Any other number that only text can hold is withheld: see isTextForOtherType.
//
// Giving the name to the schema's type at once is simpler. But that would round the ids in a long
// for a schema that calls them numbers, and rewrite every table whose schema says "integer".

// allows reports whether f's schema allows a JSON value that its column cannot hold.
func (f *Field) allows(value []byte) bool {
	if f.Allows == "" || f.Allows == column.String {
		return f.Allows != ""
	}
	var n number
	if !n.scan(value) {
		return false
	}
	if f.Allows == column.Long {
		_, _, fits := n.integer()
		return fits
	}
	_, _, _, fits := n.double()
	return fits
}

// guessedIDs returns the columns that inference has made longs, and whose names are those of ids.
func (l Layout) guessedIDs() map[int]bool {
	ids := map[int]bool{}
	if l.Inferred == nil {
		return ids
	}
	l.Inferred.Each(func(f *Field) {
		if leaf := f.leaf(); leaf.Kind == column.Long && IsIDName(f.Name) {
			ids[leaf.Column] = true
		}
	})
	return ids
}

// narrowedColumns returns the longs that are filled in place of a double which has been outgrown.
func (l Layout) narrowedColumns(members *JSONMembers) map[int]bool {
	narrowed := map[int]bool{}
	if len(l.Drifted) == 0 {
		return narrowed
	}
	isOutgrown := func(f *Field) bool {
		return f.leaf().Kind == column.Double && slices.Contains(l.Drifted, f.leaf().Column)
	}
	for _, columns := range members.Columns {
		if !slices.ContainsFunc(columns, isOutgrown) {
			continue
		}
		for _, f := range columns {
			narrowed[f.leaf().Column] = f.leaf().Kind == column.Long
		}
	}
	return narrowed
}

// leaf returns what a JSON list or map holds, at any depth, or else f.
func (f *Field) leaf() *Field {
	for (f.Kind == column.List || f.Kind == column.Map) && len(f.Fields) > 0 {
		f = f.Fields[len(f.Fields)-1]
	}
	return f
}

// noteOutgrown tells the survey if a value that does not fit f must have a place all the same.
func (s *Shredder) noteOutgrown(f *field, value []byte) {
	// The only number that does not fit a double is one that it would change.
	wouldRound := f.Kind == column.Double && new(number).scan(value)
	isGuessed := s.followed == nil && s.plain == nil || f.Adopted
	hasFraction := s.narrowed[f.Column] && new(number).scan(value)
	isDeclaredNumber := !isGuessed && f.Allows != column.Long
	if s.isReshaped || wouldRound && (f.isID() || isDeclaredNumber) || isGuessed && s.guessedIDs[f.Column] || hasFraction || f.allows(value) {
		s.sighted.addOutgrown(f.node.ID)
		return
	}
	// A number has a meaning among numbers, so it is no stray.
	if isGuessed && IsNumber(f.Kind) && isFiniteNumber(value) && s.sighted != nil {
		s.sighted.addOutgrown(f.node.ID)
		s.sighted.inexact = SortedSet(append(s.sighted.inexact, f.node.ID))
	}
}

func isFiniteNumber(value []byte) bool {
	var n number
	if !n.scan(value) {
		return false
	}
	_, _, _, fits := n.double()
	return fits
}

// isReshapedAs reports whether f has a map where its echo has an object, or the reverse.
func (f *field) isReshapedAs(echo *field) bool {
	for f.repeated && f.Kind == echo.Kind {
		f, echo = f.children[len(f.children)-1], echo.children[len(echo.children)-1]
	}
	return AreObjectAndMap(f.Kind, echo.Kind) && echo.Wire != WireUnion
}

// AreObjectAndMap reports whether one kind is a struct, and the other a map.
func AreObjectAndMap(a, b column.Kind) bool {
	return a == column.Struct && b == column.Map || a == column.Map && b == column.Struct
}

func (f *field) isID() bool {
	for f.parent != nil && f.parent.Kind != column.Struct { // an element goes by the name of its list
		f = f.parent
	}
	return IsIDName(f.Name)
}

// HasOutgrown reports whether some value needs its field's name on another column.
func (v *Survey) HasOutgrown() bool { return len(v.outgrown)+len(v.unbound)+len(v.contested) > 0 }

func (v *Survey) addOutgrown(id int) {
	if v == nil {
		return
	}
	if v.outgrown == nil {
		v.outgrown = map[int]bool{}
	}
	v.outgrown[id] = true
}

// Outgrow returns l with the columns Drifted in which a survey found no place for a value
// that must have one. The result must go to Relate, which moves their names.
func (l Layout) Outgrow(v *Survey) Layout {
	for _, id := range slices.Sorted(maps.Keys(v.outgrown)) {
		if !slices.Contains(l.Drifted, id) {
			l.Drifted = append(slices.Clip(l.Drifted), id)
			l.Related = relateAgain
		}
	}
	l.Inexact = SortedSet(slices.Concat(l.Inexact, v.inexact))
	if unbound := SortedSet(slices.Concat(l.Unbound, v.unbound)); len(unbound) > len(l.Unbound) {
		l.Unbound = unbound
		l.Related = relateAgain
	}
	return l.Contest(v.contested...)
}

// Doubts counts the columns that Outgrow has marked. It only rises.
func (l Layout) Doubts() int { return len(l.Drifted) + len(l.Unbound) + len(l.Contested) }
