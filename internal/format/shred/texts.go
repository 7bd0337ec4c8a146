package shred

import (
	"encoding/json"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A TextSurvey tells from stored rows which string columns hold JSON text, for a table that has lost its
// plans. Names cannot: city and city_json may be one field's columns, or two fields. The zero value is ready.
type TextSurvey struct {
	signs map[int]*textSigns // of each string column, by id
}

// textSigns are what rows have shown of one column.
type textSigns struct {
	verbatim bool // a shape renders a cell as it is, which it does only with JSON text
	encoded  bool // a shape quotes a cell, or renders it in Avro or Protobuf
	notJSON  bool // a cell is none
}

// Add looks at some rows. It takes the vectors of all their leaves, and that of their shapes.
func (v *TextSurvey) Add(vectors []column.Vector, shapes *column.Vector) {
	if v.signs == nil {
		v.signs = map[int]*textSigns{}
	}
	for i := range vectors {
		cells := &vectors[i]
		if cells.Leaf.ID < column.FirstTypedID || cells.Leaf.Kind != column.String {
			continue
		}
		if v.signs[cells.Leaf.ID] == nil {
			v.signs[cells.Leaf.ID] = &textSigns{}
		}
		signs := v.signs[cells.Leaf.ID]
		for value := 0; value < cells.Values() && !signs.notJSON; value++ {
			signs.notJSON = !json.Valid(cells.At(value))
		}
	}
	for value := range shapes.Values() {
		v.addShape(shapes.At(value))
	}
}

// addShape steps through a shape as Render does.
func (v *TextSurvey) addShape(shape []byte) {
	if len(shape) == 0 || shape[0] != shapeVersion {
		return
	}
	for at := 1; at < len(shape); {
		code, pre := op(shape[at]&opMask), prefix(shape[at]>>opBits)
		at++
		if code == opLiteral {
			_, at = appendLiteral(nil, shape, at, uint32(pre))
			continue
		}
		if pre == prefixByte {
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
		if signs := v.signs[int(id)]; signs != nil && code > opSkip && code != opExtra {
			signs.verbatim = signs.verbatim || code == opVerbatim
			signs.encoded = signs.encoded || code != opVerbatim
		}
	}
}

// IsJSON returns Layout.IsJSON. It leaves out a column of which the rows tell nothing, or both.
func (v *TextSurvey) IsJSON() map[int]bool {
	isJSON := map[int]bool{}
	for id, signs := range v.signs {
		switch {
		case signs.verbatim != signs.encoded:
			isJSON[id] = signs.verbatim
		case !signs.verbatim && signs.notJSON:
			// Shapes only skip an echo, which is all that is left of a version whose own rows have expired.
			isJSON[id] = false
		}
	}
	return isJSON
}
