package evolve

import "github.com/tarnhq/tarn/internal/format/shred"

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
