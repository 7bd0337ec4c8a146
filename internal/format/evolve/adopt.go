package evolve

import (
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// adopt makes an object of a JSON Schema go on filling the columns that were
// inferred before it, so that registering it turns no query's answer into nulls.
// It gains the members that it lacks, and takes their types where JSON spells
// both alike.
func adopt(object, inferred *shred.Field) {
	for _, old := range inferred.Fields {
		if f := memberNamed(object, old.Name); f != nil {
			adoptType(f, old)
		} else {
			object.Fields = append(object.Fields, old.Clone())
		}
	}
}

func adoptType(f, inferred *shred.Field) {
	switch {
	case f.Kind == inferred.Kind && f.ColumnType().Nested():
		adopt(f, inferred)
	case f.Wire == shred.WireText || shred.JSONTypeOf(f.Kind) == shred.JSONTypeOf(inferred.Kind):
		required, nullable := f.Required, f.Nullable
		*f = *inferred.Clone()
		f.Required, f.Nullable = required, nullable
	}
}

// toldApart returns the inferred columns whose names an object of a JSON Schema has in several spellings.
func toldApart(object, inferred *shred.Field) (ids []int) {
	spellings := map[string][]*shred.Field{}
	for _, f := range object.Fields {
		spellings[column.FoldCase(f.Name)] = append(spellings[column.FoldCase(f.Name)], f)
	}
	for _, old := range inferred.Fields {
		declared := spellings[column.FoldCase(old.Name)]
		if len(declared) > 1 {
			ids = append(ids, old.Column)
		}
		for _, f := range declared {
			ids = append(ids, toldApart(f, old)...)
		}
	}
	return ids
}
