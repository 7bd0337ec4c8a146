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
	case !guessed[f.Column]:
	case isOtherNumber:
		f.Allows = declared.Kind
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
// that its schema allows. The result must go to Relate, which moves their names.
func (l Layout) Outgrow(v *Survey) Layout {
	for _, id := range slices.Sorted(maps.Keys(v.outgrown)) {
		if !slices.Contains(l.Drifted, id) {
			l.Drifted = append(slices.Clip(l.Drifted), id)
			l.Related = 0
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
