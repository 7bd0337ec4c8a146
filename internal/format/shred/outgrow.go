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
// Any other number that only text can hold is withheld: see isTextForOtherType.
//
// Giving the name to the schema's type at once is simpler. But that would round the ids in a long
// for a schema that calls them numbers, and rewrite every table whose schema says "integer".

// noteAllowed sets Allows in l's plans from the given one on. It changes no plan that l had.
func (l *Layout) noteAllowed(first int, schemas map[int]Schema) {
	guessed := map[int]bool{}
	if l.Inferred != nil {
		l.Inferred.each(func(f *Field) { guessed[f.Column] = true })
	}
	l.Plans = slices.Clone(l.Plans)
	bytesLeft := maxRelatedBytes
	for i := len(l.Plans) - 1; i >= first && bytesLeft > 0; i-- {
		p := &l.Plans[i]
		s := schemas[p.SchemaID]
		if p.Type != JSON || s.Type != JSON || !s.isParsable() {
			continue
		}
		bytesLeft -= s.textBytes()
		if parsed, err := parseJSONSchema(s); err == nil {
			p.Root = p.Root.clone()
			p.Root.allow(parsed[0].Root, guessed)
		}
	}
}

// allow compares f and all under it with what their schema declares.
func (f *Field) allow(declared *Field, guessed map[int]bool) {
	f.Adopted = false
	f.Decimals = declared.Decimals // an earlier release's plan lacks it
	isAny := declared.Wire == wireText
	isOtherNumber := isNumber(f.Kind) && isNumber(declared.Kind) && f.Kind != declared.Kind
	switch {
	case declared.Allows != "":
		f.Allows = declared.Allows
	case isOtherNumber:
		f.Allows = declared.Kind
	case !guessed[f.Column]:
	case isAny || declared.OrNumber || jsonTypeOf(f.Kind) != jsonTypeOf(declared.Kind):
		f.Allows = column.String
	}
	for _, child := range f.Fields {
		// Each is adopted until its declaration is found.
		child.Adopted = guessed[child.Column]
		child.each(func(under *Field) { under.Adopted = guessed[under.Column] })
		if isAny {
			child.allow(declared, guessed)
		}
		// An object may have been taken for a map, or a map for a struct.
		for i, theirs := range declared.Fields {
			isKey := declared.Kind == column.Map && i == 0
			bothNamed := f.Kind == column.Struct && declared.Kind == column.Struct
			if !isKey && (!bothNamed || theirs.Name == child.Name) {
				child.allow(theirs, guessed)
			}
		}
	}
}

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
	l.Inferred.each(func(f *Field) {
		if leaf := f.leaf(); leaf.Kind == column.Long && isIDName(f.Name) {
			ids[leaf.Column] = true
		}
	})
	return ids
}

// narrowedColumns returns the longs that are filled in place of a double which has been outgrown.
func (l Layout) narrowedColumns(members *jsonMembers) map[int]bool {
	narrowed := map[int]bool{}
	if len(l.Drifted) == 0 {
		return narrowed
	}
	isOutgrown := func(f *Field) bool {
		return f.leaf().Kind == column.Double && slices.Contains(l.Drifted, f.leaf().Column)
	}
	for _, columns := range members.columns {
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
	if s.isReshaped || wouldRound && (f.isID() || !isGuessed) || isGuessed && s.guessedIDs[f.Column] || hasFraction || f.allows(value) {
		s.sighted.addOutgrown(f.node.ID)
	}
}

// isReshapedAs reports whether f has a map where its echo has an object, or the reverse.
func (f *field) isReshapedAs(echo *field) bool {
	for f.repeated && f.Kind == echo.Kind {
		f, echo = f.children[len(f.children)-1], echo.children[len(echo.children)-1]
	}
	return areObjectAndMap(f.Kind, echo.Kind) && echo.Wire != wireUnion
}

func areObjectAndMap(a, b column.Kind) bool {
	return a == column.Struct && b == column.Map || a == column.Map && b == column.Struct
}

func (f *field) isID() bool {
	for f.parent != nil && f.parent.Kind != column.Struct { // an element goes by the name of its list
		f = f.parent
	}
	return isIDName(f.Name)
}

// HasOutgrown reports whether some value needs its field's name on another column.
func (v *Survey) HasOutgrown() bool { return len(v.outgrown) > 0 }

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
	return l
}

// onlyNumbers returns the long columns for which every schema that fills them allows numbers, and nothing else.
func (l Layout) onlyNumbers() map[int]bool {
	numbers, others := map[int]bool{}, map[int]bool{}
	for _, p := range l.Plans {
		p.Root.each(func(f *Field) {
			switch f.Allows {
			case column.Double:
				numbers[f.Column] = true
			case column.String:
				others[f.Column] = true
			}
		})
	}
	maps.DeleteFunc(numbers, func(id int, _ bool) bool { return others[id] })
	return numbers
}
