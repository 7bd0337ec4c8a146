package evolve

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A sort is a type, with what else decides whether its values can share a column with another's.
type sort struct {
	column.Column // only its Kind, Precision and Scale
	form          form
	unit          string
	wire          shred.Wire

	key     column.Column // of a map
	element *sort         // of a list or a map
}

// A form tells apart sorts that have the same Kind.
type form uint8

const (
	formPlain     form = iota
	formNull           // it never has a value
	formJSON           // a string that holds JSON text
	formUnion          // a struct of branches
	formEmpty          // a boolean that stands for a record without fields
	formDrifted        // its values have turned out to be of any type
	formFractions      // a long whose values have turned out to be any numbers
)

func formOf(f *shred.Field) form {
	switch f.Wire {
	case shred.WireNull, shred.WireOptional: // f is a value(), so an optional has only null
		return formNull
	case shred.WireUnion:
		return formUnion
	case shred.WireEmpty:
		return formEmpty
	}
	if textKindOf(f) == textOfJSON {
		return formJSON
	}
	return formPlain
}

var textSort = &sort{Column: column.Column{Kind: column.String}}

// leaf returns what a list or a map holds, at any depth, or else s.
func (s *sort) leaf() *sort {
	for s.element != nil {
		s = s.element
	}
	return s
}

// leaveToObject takes a JSON sort of which the newest version has made a map of an object, or the reverse. JSON spells
// both alike, so that part asks nothing of the column, until a value does not fit: see shred/outgrow.go.
func (s *sort) leaveToObject(newest *sort) {
	for s.element != nil && s.Kind == newest.Kind && newest.element != nil {
		s, newest = s.element, newest.element
	}
	if shred.AreObjectAndMap(s.Kind, newest.Kind) && s.form == formPlain && newest.form == formPlain {
		*s = sort{form: formNull}
	}
}

func (s *sort) isText() bool { return s.Kind == column.String && s.form == formPlain }

func (s *sort) hasText() bool { return s.leaf().isText() }

// column returns a new column of this sort, with ids that follow lastID. There is none for a struct.
func (s *sort) column(lastID *int) (c column.Column, ok bool) {
	if s.Kind == column.Struct || s.form != formPlain {
		return c, false
	}
	*lastID++
	c = column.Column{ID: *lastID, Kind: s.Kind, Precision: s.Precision, Scale: s.Scale}
	if s.element == nil {
		return c, true
	}
	name := "element"
	if s.Kind == column.Map {
		*lastID++
		key := s.key
		key.ID = *lastID
		c.Children = append(c.Children, key)
		name = "value"
	}
	element, ok := s.element.column(lastID)
	element.Name = name
	c.Children = append(c.Children, element)
	return c, ok
}

// A mix is the sorts that one field has had, the newest last.
type mix struct {
	sorts            []*sort
	allAvro, anyJSON bool
}

// common returns the narrowest sort that holds all of m. Text holds whatever nothing else does, except
// bytes, and numbers in different units: either would read as something that it is not.
func (m mix) common() (_ *sort, possible bool) {
	if len(m.sorts) == 0 {
		return textSort, true
	}
	if elements, alike := m.elements(); alike {
		element, possible := elements.common()
		wrapper := *m.sorts[0]
		wrapper.element = element
		return &wrapper, possible
	}
	var units []string
	for _, s := range m.sorts {
		if leaf := s.leaf(); leaf.unit != "" && leaf.Kind != column.String && !slices.Contains(units, leaf.unit) {
			units = append(units, leaf.unit)
		}
	}
	if len(units) > 1 {
		return nil, false
	}
	for _, s := range slices.Backward(slices.Concat(m.widerNumbers(), m.sorts)) {
		if m.allFit(s, false) {
			return s, true
		}
	}
	return textSort, !slices.ContainsFunc(m.sorts, func(s *sort) bool { return s.Kind == column.Binary })
}

// elements returns the mix of what m's sorts hold, if they are all lists, or all maps with one type of key.
func (m mix) elements() (_ mix, alike bool) {
	first, elements := m.sorts[0], mix{allAvro: m.allAvro, anyJSON: m.anyJSON}
	for _, s := range m.sorts {
		if s.element == nil || s.Kind != first.Kind || s.key.Type() != first.key.Type() {
			return mix{}, false
		}
		if s.element.form != formNull {
			elements.sorts = append(elements.sorts, s.element)
		}
	}
	return elements, true
}

// widerNumbers returns the sorts that may hold numbers of which none holds the others.
func (m mix) widerNumbers() (wider []*sort) {
	whole, scale := 0, 0
	for _, s := range m.sorts {
		_, digits := shred.WholeDigits(&s.Column)
		whole, scale = max(whole, digits), max(scale, s.Scale)
		if shred.IsFloating(s.Kind) && len(wider) == 0 {
			wider = append(wider, &sort{Column: column.Column{Kind: column.Double}})
		}
	}
	if precision := whole + scale; 0 < precision && precision <= column.MaxPrecision {
		wider = append(wider, &sort{Column: column.Column{Kind: column.Decimal, Precision: precision, Scale: scale}})
	}
	return wider
}

// allFit reports whether to holds all of m. asText lets a string hold any value as its text.
func (m mix) allFit(to *sort, asText bool) bool {
	return !slices.ContainsFunc(m.sorts, func(from *sort) bool { return !m.holds(to, from, asText) })
}

func (m mix) holds(to, from *sort, asText bool) bool {
	// Avro's readers round an integer for a float, and take a number for the time that their schema says it is.
	newest := m.sorts[len(m.sorts)-1].leaf()
	isReaders := m.allAvro && to.Kind == newest.Kind
	switch {
	case from.form == formNull, asText && to.isText():
		return true
	case to.form == formDrifted || from.form == formDrifted:
		return false
	case to.form == formUnion && from.form != formUnion: // its readers take the value for a branch
		return newest.form == formUnion
	case to.form != from.form:
		return to.Kind == column.Struct && to.form == formPlain && from.form == formEmpty
	case to.element != nil:
		return to.Kind == from.Kind && to.key.Type() == from.key.Type() && m.holds(to.element, from.element, asText)
	case to.Type() == from.Type():
		return true
	case to.Kind == column.Binary:
		return from.Kind == column.String && !m.anyJSON
	case to.Kind == column.Date:
		return isReaders && from.Kind == column.Int && from.unit == ""
	case shred.IsTime(to.Kind) && from.Kind == column.Date:
		// JSON is read again for each column of its name, and a count of days would pass there for one of milliseconds.
		return !m.anyJSON || to.wire == shred.WireNatural && from.wire == shred.WireNatural
	case shred.IsTime(to.Kind):
		return isReaders && (from.Kind == column.Int || from.Kind == column.Long) && from.unit == ""
	case to.Kind == column.Float && !isReaders, to.Kind == column.Decimal && m.anyJSON:
		return false
	case to.Kind == column.Double && from.Kind == column.Decimal:
		return from.Precision <= shred.ExactDigits
	}
	return isAnyNumber(to.Kind) && shred.Converts(&to.Column, &from.Column) && !shred.Narrows(&to.Column, &from.Column)
}
