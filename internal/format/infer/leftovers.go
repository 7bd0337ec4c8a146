package infer

import (
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// NoteLeftovers is Infer for a table that is to get no inferred columns now.
func NoteLeftovers(old shred.Layout, v *shred.Survey) shred.Layout {
	l := old
	if noteLeftovers(&l, v, old.Version+1) {
		l.Version = old.Version + 1
	}
	return l
}

// noteLeftovers adds the members that a survey saw and l has no column for, and reports whether that
// changed l, which must then be stored under the given version. It changes no slice that l had.
func noteLeftovers(l *shred.Layout, v *shred.Survey, version int) (changed bool) {
	if l.Inferred == nil || l.Whole || l.PlainJSON != 0 {
		return false
	}
	next := shred.Leftovers{Since: cmp.Or(l.Leftovers.Since, version), Paths: slices.Clone(l.Leftovers.Paths)}
	if v.OnlySchemas { // a rival has inferred the first columns since
		next.Add("", shred.Anything)
	}
	noteUnder(&next, l.Inferred, &v.Root, "")
	changed = next.Since != l.Leftovers.Since || !slices.Equal(next.Paths, l.Leftovers.Paths)
	l.Leftovers = next
	return changed
}

// noteUnder adds what was seen under f, and has no field there.
func noteUnder(o *shred.Leftovers, f *shred.Field, seen *shred.Sighting, path string) {
	// The values under a map's forgotten keys may have had members of their own.
	hasUnseenValues := seen.HadDataKeys && f.Kind == column.Map
	if seen.Partial || hasUnseenValues {
		o.Add(path, shred.Anything)
	}
	if seen.HadDataKeys {
		o.Add(path, shred.AnyDataKey)
	}
	switch f.Kind {
	case column.Struct:
		fields := map[string]*shred.Field{}
		for _, child := range f.Fields {
			fields[child.Name] = child
		}
		for _, m := range seen.Members {
			switch {
			case fields[m.Name] != nil:
				noteUnder(o, fields[m.Name], m, shred.JoinPath(path, m.Name))
			case m.Rows == 0, !shred.IsColumnName(m.Name, path == ""): // it was always null, or will never be a column
			case shred.IsNumeric(m.Name):
				o.Add(path, shred.AnyDataKey)
			default:
				o.Add(path, m.Name)
			}
		}
	case column.List, column.Map:
		element := f.Fields[len(f.Fields)-1]
		noteUnder(o, element, entriesOf(seen, f.Kind), shred.JoinPath(path, element.Name))
	}
}
