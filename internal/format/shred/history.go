package shred

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A column keeps its meaning, and its name and type do not tell all of that. A
// string may be text or JSON, a long may count milliseconds or microseconds, and
// price_double may be a field, or the name that Tarn made up for another.
//
// None of this is stored with the columns. It follows from the plans that fill
// them, so it is known for the tables of every release.

// maxRecalledBytes bounds the text of the earlier schemas that one Evolve parses again.
const maxRecalledBytes = 4 << 20

// A meaning is what a table's plans put into one column. Where an older release has
// mixed two in a column, the later one counts: that is what its queries expect by now.
type meaning struct {
	fields []string // their names
	rivals []string // the names of spare fields that have been beside those, and differ only in case
	text   textKind
	whole  bool // it holds all of a JSON value, and not a member that is called "value"
	branch bool // it holds a branch of a union, and not a member of a record that once had the same struct
	nuance
}

// A textKind says what a string column holds.
type textKind uint8

const (
	noText textKind = iota // nothing, or only nulls
	plainText
	textOfJSON
)

// A nuance is what an Avro or JSON schema says of a field, and its plan has no need for.
type nuance struct {
	unit     string // the logical type of a time that is kept as a number
	fullName string // of a named type that is a branch of a union
	namesake bool   // another branch has the same short name
}

func (f *Field) textKind() textKind {
	switch {
	case f.Kind != column.String || f.Wire == wireNull || f.Wire == wireOptional:
		return noText
	case f.Wire == wireText, f.Wire == wireStruct, f.Wire == wireValue, f.Wire == wireList:
		return textOfJSON
	}
	return plainText
}

// A history has the meaning of each column, by id.
type history struct {
	meanings map[int]meaning
	// unrecalled are the stored plans whose nuances it lacks, and schemas may have their texts.
	unrecalled []Plan
	schemas    []Schema
}

func newHistory(l Layout, schemas []Schema) *history {
	h := &history{meanings: map[int]meaning{}, unrecalled: l.Plans, schemas: schemas}
	for id, isJSON := range l.IsJSON {
		h.meanings[id] = meaning{text: plainText}
		if isJSON {
			h.meanings[id] = meaning{text: textOfJSON}
		}
	}
	for id, name := range l.Made {
		h.meanings[id] = meaning{fields: []string{name}, text: plainText}
	}
	if l.Inferred != nil {
		h.note(l.Inferred)
	}
	for _, p := range l.Plans {
		h.note(p.Root)
	}
	return h
}

// note adds the fields under parent, which have been bound.
func (h *history) note(parent *Field) {
	spares := map[string][]string{} // as column.FoldCase gives them
	for _, member := range parent.value().Fields {
		if member.Wire == wireSpare {
			name := column.FoldCase(member.Name)
			spares[name] = append(spares[name], member.Name)
		}
	}
	for _, member := range parent.value().Fields {
		if member.Column == 0 {
			continue
		}
		m, f := h.meanings[member.Column], member.value()
		if len(spares) > 0 {
			m.rivals = append(m.rivals, spares[column.FoldCase(member.Name)]...)
		}
		if !slices.Contains(m.fields, member.Name) {
			m.fields = append(m.fields, member.Name)
		}
		m.text = cmp.Or(f.textKind(), m.text)
		m.whole = parent.Wire == wireBare
		m.branch = parent.Wire == wireUnion
		m.nuance = member.ownNuance().or(m.nuance)
		h.meanings[member.Column] = m
		h.note(member)
	}
}

// ownNuance looks through an optional for the unit, but its one branch has no column of its own.
func (f *Field) ownNuance() nuance {
	n := f.nuance
	n.unit = f.value().unit
	return n
}

// or fills in what n leaves open.
func (n nuance) or(other nuance) nuance {
	return nuance{cmp.Or(n.unit, other.unit), cmp.Or(n.fullName, other.fullName), n.namesake || other.namesake}
}

// recall learns the nuances of the stored plans from their schemas, newest first.
// Few schemas have any, so it is put off until one does.
func (h *history) recall() {
	parsedBytes := 0
	for _, p := range slices.Backward(h.unrecalled) {
		i := slices.IndexFunc(h.schemas, func(s Schema) bool { return s.ID == p.SchemaID })
		if p.Type == Protobuf || i < 0 {
			continue
		}
		parsedBytes += h.schemas[i].textBytes()
		if parsedBytes > maxRecalledBytes {
			break
		}
		if tooDear := h.schemas[i].TooDear; tooDear != nil && tooDear() {
			continue
		}
		if again, err := new(Layout).parse(h.schemas[i]); err == nil {
			h.recallFields(p.Root, again[0].Root)
		}
	}
	h.unrecalled = nil
}

func (h *history) recallFields(stored, parsed *Field) {
	storedFields, parsedFields := stored.value().Fields, parsed.value().Fields
	if len(storedFields) != len(parsedFields) {
		return
	}
	for i, member := range storedFields {
		if m, bound := h.meanings[member.Column]; bound {
			m.nuance = m.nuance.or(parsedFields[i].ownNuance())
			h.meanings[member.Column] = m
			h.recallFields(member, parsedFields[i])
		}
	}
}

// meaningFor returns what is known of c, as far as it matters to f.
func (h *history) meaningFor(f *Field, c *column.Column) meaning {
	if f.ownNuance() != (nuance{}) {
		h.recall()
	}
	return h.meanings[c.ID]
}

// isOf reports whether c is the column of a member, in an earlier version of it.
func (h *history) isOf(member *Field, c *column.Column) bool {
	m := h.meaningFor(member, c)
	// A layout that a repair has derived from table files has columns and no plans. Only
	// their names are left to go by: the member's own, or one that was made up from it.
	if len(m.fields) == 0 {
		return c.Name == member.Name || member.fullName == ""
	}
	if member.branch != m.branch {
		return false
	}
	// A branch goes by its short name, and may move to another namespace, until two share one.
	if member.fullName != "" && m.fullName != "" && (member.namesake || m.namesake) {
		return member.fullName == m.fullName
	}
	// An object and its member "value" cannot both be in one column.
	if takesObjects := member.Wire == wireText || member.Kind == column.Map; takesObjects && member.whole != m.whole {
		return false
	}
	if member.namesake || m.namesake {
		return slices.Contains(m.fields, member.Name)
	}
	return slices.ContainsFunc(m.fields, func(name string) bool { return sameInSQL(name, member.Name) })
}

// fits reports whether c can hold f, perhaps after widening, and would mean what it has meant.
func (h *history) fits(f *Field, c *column.Column) bool {
	f = f.value()
	if f.awkward != nil {
		return true // bind refuses it, under any name
	}
	jsonInteger := f.Kind == column.Long && f.Wire == wireNatural
	if t := f.columnType(); !c.Holds(t) && !t.Holds(c) && !(jsonInteger && c.Kind == column.Double) {
		return false
	}
	switch c.Kind {
	case column.List:
		return h.fits(f.Fields[0], &c.Children[0])
	case column.Map: // Iceberg does not let a key change at all
		return f.Fields[0].columnType().Type() == c.Children[0].Type() && h.fits(f.Fields[1], &c.Children[1])
	}
	m := h.meaningFor(f, c)
	return agree(f.textKind(), m.text) && agree(f.unit, m.unit)
}

// agree reports whether a and b are the same, or one is not set.
func agree[T comparable](a, b T) bool {
	var unset T
	return a == b || a == unset || b == unset
}
