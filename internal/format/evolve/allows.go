package evolve

import (
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// noteAllowed sets Allows in l's plans from the given one on. It changes no plan that l had.
func noteAllowed(l *shred.Layout, first int, schemas map[int]shred.Schema) {
	guessed := map[int]bool{}
	if l.Inferred != nil {
		l.Inferred.Each(func(f *shred.Field) { guessed[f.Column] = true })
	}
	l.Plans = slices.Clone(l.Plans)
	bytesLeft := maxRelatedBytes
	for i := len(l.Plans) - 1; i >= first && bytesLeft > 0; i-- {
		p := &l.Plans[i]
		s := schemas[p.SchemaID]
		if p.Type != shred.JSON || s.Type != shred.JSON || !isParsable(s) {
			continue
		}
		bytesLeft -= textBytes(s)
		if parsed, err := parseJSONSchema(s); err == nil {
			p.Root = p.Root.Clone()
			noteAllows(p.Root, parsed[0].Root, guessed)
		}
	}
}

// noteAllows compares f and all under it with what their schema declares.
func noteAllows(f *shred.Field, declared *shred.Field, guessed map[int]bool) {
	f.Adopted = false
	f.Decimals = declared.Decimals // an earlier release's plan lacks it
	isAny := declared.Wire == shred.WireText
	isOtherNumber := shred.IsNumber(f.Kind) && shred.IsNumber(declared.Kind) && f.Kind != declared.Kind
	switch {
	case declared.Allows != "":
		f.Allows = declared.Allows
	case isOtherNumber:
		f.Allows = declared.Kind
	case !guessed[f.Column]:
	case isAny || declared.OrNumber || shred.JSONTypeOf(f.Kind) != shred.JSONTypeOf(declared.Kind):
		f.Allows = column.String
	}
	for _, child := range f.Fields {
		// Each is adopted until its declaration is found.
		child.Adopted = guessed[child.Column]
		child.Each(func(under *shred.Field) { under.Adopted = guessed[under.Column] })
		if isAny {
			noteAllows(child, declared, guessed)
		}
		// An object may have been taken for a map, or a map for a struct.
		for i, theirs := range declared.Fields {
			isKey := declared.Kind == column.Map && i == 0
			bothNamed := f.Kind == column.Struct && declared.Kind == column.Struct
			if !isKey && (!bothNamed || theirs.Name == child.Name) {
				noteAllows(child, theirs, guessed)
			}
		}
	}
}

// onlyNumbers returns the long columns for which every schema that fills them allows numbers, and nothing else.
func onlyNumbers(l shred.Layout) map[int]bool {
	numbers, others := map[int]bool{}, map[int]bool{}
	if l.Inferred != nil {
		l.Inferred.Each(func(f *shred.Field) {
			numbers[f.Column] = f.Kind == column.Long && slices.Contains(l.Inexact, f.Column)
		})
	}
	for _, p := range l.Plans {
		p.Root.Each(func(f *shred.Field) {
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
