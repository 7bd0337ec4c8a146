package evolve

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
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
	shred.Nuance
}

// A textKind says what a string column holds.
type textKind uint8

const (
	noText textKind = iota // nothing, or only nulls
	plainText
	textOfJSON
)

func textKindOf(f *shred.Field) textKind {
	switch {
	case f.Kind != column.String || f.Wire == shred.WireNull || f.Wire == shred.WireOptional:
		return noText
	case f.Wire == shred.WireText, f.Wire == shred.WireStruct, f.Wire == shred.WireValue, f.Wire == shred.WireList:
		return textOfJSON
	}
	return plainText
}

// A history has the meaning of each column, by id.
type history struct {
	meanings map[int]meaning
	// unrecalled are the stored plans whose nuances it lacks, and schemas may have their texts.
	unrecalled []shred.Plan
	schemas    []shred.Schema
}

func newHistory(l shred.Layout, schemas []shred.Schema) *history {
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
func (h *history) note(parent *shred.Field) {
	spares := map[string][]string{} // as column.FoldCase gives them
	for _, member := range parent.Value().Fields {
		if member.Wire == shred.WireSpare {
			name := column.FoldCase(member.Name)
			spares[name] = append(spares[name], member.Name)
		}
	}
	for _, member := range parent.Value().Fields {
		if member.Column == 0 {
			continue
		}
		m, f := h.meanings[member.Column], member.Value()
		if len(spares) > 0 {
			m.rivals = append(m.rivals, spares[column.FoldCase(member.Name)]...)
		}
		if !slices.Contains(m.fields, member.Name) {
			m.fields = append(m.fields, member.Name)
		}
		m.text = cmp.Or(textKindOf(f), m.text)
		m.whole = parent.Wire == shred.WireBare
		m.branch = parent.Wire == shred.WireUnion
		m.Nuance = orNuance(ownNuance(member), m.Nuance)
		h.meanings[member.Column] = m
		h.note(member)
	}
}

// ownNuance looks through an optional for the unit, but its one branch has no column of its own.
func ownNuance(f *shred.Field) shred.Nuance {
	n := f.Nuance
	n.Unit = cmp.Or(f.Value().Unit, f.StoredUnit)
	return n
}

// orNuance fills in what n leaves open.
func orNuance(n shred.Nuance, other shred.Nuance) shred.Nuance {
	return shred.Nuance{Unit: cmp.Or(n.Unit, other.Unit), FullName: cmp.Or(n.FullName, other.FullName), Namesake: n.Namesake || other.Namesake}
}

// recall learns the nuances of the stored plans from their schemas, newest first.
// Few schemas have any, so it is put off until one does.
func (h *history) recall() {
	parsedBytes := 0
	for _, p := range slices.Backward(h.unrecalled) {
		i := slices.IndexFunc(h.schemas, func(s shred.Schema) bool { return s.ID == p.SchemaID })
		if p.Type == shred.Protobuf || i < 0 {
			continue
		}
		parsedBytes += textBytes(h.schemas[i])
		if parsedBytes > maxRecalledBytes {
			break
		}
		if tooDear := h.schemas[i].TooDear; tooDear != nil && tooDear() {
			continue
		}
		if again, err := parseSchema(new(shred.Layout), h.schemas[i]); err == nil {
			h.recallFields(p.Root, again[0].Root)
		}
	}
	h.unrecalled = nil
}

func (h *history) recallFields(stored, parsed *shred.Field) {
	storedFields, parsedFields := stored.Value().Fields, parsed.Value().Fields
	if len(storedFields) != len(parsedFields) {
		return
	}
	for i, member := range storedFields {
		if m, bound := h.meanings[member.Column]; bound {
			m.Nuance = orNuance(m.Nuance, ownNuance(parsedFields[i]))
			h.meanings[member.Column] = m
			h.recallFields(member, parsedFields[i])
		}
	}
}

// meaningFor returns what is known of c, as far as it matters to f.
func (h *history) meaningFor(f *shred.Field, c *column.Column) meaning {
	if ownNuance(f) != (shred.Nuance{}) {
		h.recall()
	}
	return h.meanings[c.ID]
}

// isOf reports whether c is the column of a member, in an earlier version of it.
func (h *history) isOf(member *shred.Field, c *column.Column) bool {
	m := h.meaningFor(member, c)
	// A layout that a repair has derived from table files has columns and no plans. Only
	// their names are left to go by: the member's own, or one that was made up from it.
	if len(m.fields) == 0 {
		return c.Name == member.Name || member.FullName == ""
	}
	if member.Branch != m.branch {
		return false
	}
	// A branch goes by its short name, and may move to another namespace, until two share one.
	if member.FullName != "" && m.FullName != "" && (member.Namesake || m.Namesake) {
		return member.FullName == m.FullName
	}
	// An object and its member "value" cannot both be in one column.
	if takesObjects := member.Wire == shred.WireText || member.Kind == column.Map; takesObjects && member.Whole != m.whole {
		return false
	}
	if member.Namesake || m.Namesake {
		return slices.Contains(m.fields, member.Name)
	}
	return slices.ContainsFunc(m.fields, func(name string) bool { return shred.SameInSQL(name, member.Name) })
}

// fits reports whether c can hold f, perhaps after widening, and would mean what it has meant.
func (h *history) fits(f *shred.Field, c *column.Column) bool {
	f = f.Value()
	if f.Awkward != nil {
		return true // bind refuses it, under any name
	}
	jsonInteger := f.Kind == column.Long && f.Wire == shred.WireNatural
	if t := f.ColumnType(); !c.Holds(t) && !t.Holds(c) && !(jsonInteger && c.Kind == column.Double) {
		return false
	}
	switch c.Kind {
	case column.List:
		return h.fits(f.Fields[0], &c.Children[0])
	case column.Map: // Iceberg does not let a key change at all
		return f.Fields[0].ColumnType().Type() == c.Children[0].Type() && h.fits(f.Fields[1], &c.Children[1])
	}
	m := h.meaningFor(f, c)
	return shred.Agree(textKindOf(f), m.text) && shred.Agree(f.Unit, m.Unit)
}

// TextKinds returns IsJSON as the plans have it, for a table file's footer. It is nil
// if no column holds JSON text, which spares most files the room: any row then shows as much.
func TextKinds(l shred.Layout) map[int]bool {
	isJSON, some := map[int]bool{}, false
	for id, m := range newHistory(l, nil).meanings {
		if m.text != noText {
			isJSON[id] = m.text == textOfJSON
			some = some || isJSON[id]
		}
	}
	if !some {
		return nil
	}
	return isJSON
}
