package shred

import (
	"encoding/json"
	"regexp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A TextSurvey tells from stored rows which string columns hold JSON text, for a table that has lost its
// plans. Names cannot: city and city_json may be one field's columns, or two fields. The zero value is ready.
type TextSurvey struct {
	signs map[int]*textSigns // of each string column, by id
	// named tells of each column that shapes use whether any renders its name, as that of a JSON member.
	named map[int]bool
	names map[int]string // of the columns, by id

	// Partial is to be set if some of the table's rows were not added.
	Partial bool
}

// textSigns are what rows have shown of one column.
type textSigns struct {
	verbatim bool // a shape renders a cell as it is, which it does with JSON text, and with what is no string
	encoded  bool // a shape quotes a cell, or renders it in Avro or Protobuf
	notJSON  bool // a cell is none
	quoting  bool // in some rows, each cell is a sibling's in quotes
	quoted   bool // it is that sibling
}

// Add looks at some rows. It takes the vectors of all their leaves, and that of their shapes.
func (v *TextSurvey) Add(vectors []column.Vector, shapes *column.Vector) {
	if v.signs == nil {
		v.signs = map[int]*textSigns{}
		v.named = map[int]bool{}
		v.names = map[int]string{}
	}
	var texts []*column.Vector
	for i := range vectors {
		cells := &vectors[i]
		for n := cells.Leaf; n.Parent != nil; n = n.Parent {
			v.names[n.ID] = n.Name
		}
		if cells.Leaf.ID < column.FirstTypedID || cells.Leaf.Kind != column.String {
			continue
		}
		if v.signs[cells.Leaf.ID] == nil {
			v.signs[cells.Leaf.ID] = &textSigns{}
		}
		texts = append(texts, cells)
		signs := v.signs[cells.Leaf.ID]
		for value := 0; value < cells.Values() && !signs.notJSON; value++ {
			signs.notJSON = !json.Valid(cells.At(value))
		}
	}
	v.addEchoes(texts)
	for value := range shapes.Values() {
		v.addShape(shapes.At(value))
	}
}

// addEchoes looks for a JSON member that is in two columns, as "Oslo" and as Oslo. That tells
// which is which, even if all the rows of the version that made one of them have expired.
func (v *TextSurvey) addEchoes(texts []*column.Vector) {
	for _, cells := range texts {
		for _, sibling := range texts {
			if !v.signs[cells.Leaf.ID].notJSON && cells.Leaf.Parent == sibling.Leaf.Parent && quotes(cells, sibling) {
				v.signs[cells.Leaf.ID].quoting = true
				v.signs[sibling.Leaf.ID].quoted = true
			}
		}
	}
}

// quotes reports whether a has cells, and they are just the JSON strings of b's, in the same rows.
func quotes(a, b *column.Vector) bool {
	if a.Values() == 0 || a.Values() != b.Values() {
		return false
	}
	for value := range a.Values() {
		var text string
		cell := a.At(value)
		if len(cell) == 0 || cell[0] != '"' || json.Unmarshal(cell, &text) != nil || text != string(b.At(value)) {
			return false
		}
	}
	return slices.Equal(a.Def, b.Def)
}

// addShape steps through a shape as Render does.
func (v *TextSurvey) addShape(shape []byte) {
	if len(shape) == 0 || shape[0] != shapeVersion {
		return
	}
	var before []byte // what the shape itself holds since the last value
	for at := 1; at < len(shape); {
		code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
		at++
		if code == opLiteral {
			before, at = appendLiteral(before, shape, at, uint32(pre))
			continue
		}
		if pre == prefixByte && at < len(shape) {
			before = append(before, shape[at])
			at++
		}
		if code == opBegin || code == opEnd {
			continue
		}
		var id uint32
		id, at = argumentAt(shape, at)
		if code >= opEscaped {
			_, at = argumentAt(shape, at)
		}
		hasName := pre == prefixName || pre == prefixNextName || pre == prefixSpacedName || pre == prefixNextSpacedName
		v.named[int(id)] = v.named[int(id)] || hasName || endsInName(before, v.names[int(id)])
		if code != opSkip {
			before = before[:0]
		}
		if signs := v.signs[int(id)]; signs != nil && code > opSkip && code != opExtra {
			signs.verbatim = signs.verbatim || code == opVerbatim
			signs.encoded = signs.encoded || code != opVerbatim
		}
	}
}

// lastMember matches the name of a JSON member, however it is spaced. No column's name has a quote.
var lastMember = regexp.MustCompile(`(?:^|[{,])\s*("[^"]*")\s*:\s*$`)

// endsInName reports whether the value of the member with some name comes next after text.
func endsInName(text []byte, name string) bool {
	match := lastMember.FindSubmatch(text)
	var last string
	return match != nil && json.Unmarshal(match[1], &last) == nil && last == name
}

// IsJSON returns Layout.IsJSON. It leaves out a column of which the rows tell nothing, or both.
func (v *TextSurvey) IsJSON() map[int]bool {
	isJSON := map[int]bool{}
	for id, signs := range v.signs {
		switch {
		case signs.verbatim != signs.encoded, signs.encoded && signs.notJSON:
			isJSON[id] = !signs.encoded
		case !signs.verbatim && signs.notJSON:
			// Shapes only skip an echo, which is all that is left of a version whose own rows have expired.
			isJSON[id] = false
		case !signs.verbatim && signs.quoting != signs.quoted:
			isJSON[id] = signs.quoting
		}
	}
	return isJSON
}

// IsUndecided reports whether further rows could matter: two of columns may be
// one field's text and JSON text, and the rows so far leave one of them open.
// Or a column's name may be made up, and no row has used it.
func (v *TextSurvey) IsUndecided(columns []column.Column) bool {
	return hasUntoldPair(columns, v.IsJSON()) || v.missesMadeUp(columns)
}

func (v *TextSurvey) missesMadeUp(columns []column.Column) bool {
	return slices.ContainsFunc(columns, func(c column.Column) bool {
		return !v.hasMet(c) && MayBeMadeUp(c, columns) || v.missesMadeUp(c.Children)
	})
}

func (v *TextSurvey) hasMet(c column.Column) bool {
	_, met := v.named[c.ID]
	return met || slices.ContainsFunc(c.Children, v.hasMet)
}

// Complete returns the layout of a table file with what only rows can tell: its Members and Made, and IsJSON if the file lacks that.
func (v *TextSurvey) Complete(l Layout) Layout {
	if l.IsJSON == nil {
		l.IsJSON = v.IsJSON()
	}
	l.Made = map[int]string{}
	var visit func(siblings []column.Column)
	visit = func(siblings []column.Column) {
		for _, c := range siblings {
			// A retyped field's second column is in use wherever its first is. So one that is rare is another field's.
			isRare := v.Partial && !v.hasMet(c) && MayBeMadeUp(c, siblings)
			isMember := v.named[c.ID] || isRare
			if isMember {
				l.Members = append(l.Members, c.ID)
			}
			if isMember && !l.IsJSON[c.ID] && MayBeNoMember(c, siblings) { // Made stands for plain text
				l.Made[c.ID] = c.Name
			}
			visit(c.Children)
		}
	}
	visit(l.Typed)
	return l
}

func hasUntoldPair(columns []column.Column, isJSON map[int]bool) bool {
	isUntold := func(c column.Column) bool {
		_, told := isJSON[Innermost(c).ID]
		return !told
	}
	for _, c := range columns {
		isOpenSecond := func(other column.Column) bool {
			isMadeUp := other.Name == c.Name+"_json" || other.Name == c.Name+"_"+string(c.Kind)
			return isMadeUp && other.Kind == c.Kind && Innermost(other).Kind == column.String && (isUntold(c) || isUntold(other))
		}
		if Innermost(c).Kind == column.String && slices.ContainsFunc(columns, isOpenSecond) || hasUntoldPair(c.Children, isJSON) {
			return true
		}
	}
	return false
}

// Innermost returns what a list or a map holds, at any depth, or else c.
func Innermost(c column.Column) column.Column {
	for c.Kind == column.List || c.Kind == column.Map {
		c = c.Children[len(c.Children)-1]
	}
	return c
}
