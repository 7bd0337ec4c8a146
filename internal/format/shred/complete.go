package shred

import (
	"cmp"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// This file decides which rows a new column's name must wait for, whatever has made the column.
// Whether a table or a union read has any such row follows from its files: see Progress.
//
// Invariant: a layout notes a member in its Leftovers before any file is stored that has the member in no column.
//
// Letting every new column wait for all rows with leftovers is simpler. But one "tags": [] in a table
// would then keep each new field's name away for a whole backfill. See journal/bug-a-name-before-its-values.md.

// Leftovers tells what rows may hold, without an error, that a later column could show.
// The zero Leftovers of a table with plain JSON assumes the worst.
type Leftovers struct {
	// Since is a version. Rows that were last shredded before it may hold anything.
	Since int `json:"since,omitempty"`
	// Paths has the members of plain JSON that later rows hold, as join spells them, in order.
	Paths []string `json:"paths,omitempty"`
}

// These stand for many members of one object in Paths. No column's name has a quote.
const (
	anyDataKey = `"#` // those whose names look like data
	anything   = `"*` // all, at any depth
)

// Each new path costs a version of the layout, so beyond these an object's members are noted as anything.
const (
	maxLeftoverPaths = 256
	maxLeftoverBytes = 8 << 10
)

// awaitOlderRows gives a Gain to each column that l has and old lacks, unless it has one.
func (l *Layout) awaitOlderRows(old Layout) {
	lastID := column.LastID(old.Typed)
	hasGain := map[int]bool{}
	for _, g := range l.Gains {
		for _, id := range g.Columns {
			hasGain[id] = true
		}
	}
	// Leftovers has the names of members, and a column's may be made up.
	memberNames := map[int]string{}
	if l.Inferred != nil {
		l.Inferred.each(func(f *Field) { memberNames[f.Column] = f.Name })
	}
	var seen, unseen []int
	var visit func(columns []column.Column, parent string)
	visit = func(columns []column.Column, parent string) {
		for _, c := range columns {
			switch name := cmp.Or(memberNames[c.ID], c.Name); {
			case c.ID <= lastID:
				visit(c.Children, join(parent, name))
			case hasGain[c.ID]:
			case old.mayHaveLeftOver(parent, name):
				seen = append(seen, c.ID)
			default:
				unseen = append(unseen, c.ID)
			}
		}
	}
	visit(l.Typed, "")
	l.addGain(l.Version, seen)
	if old.Leftovers.Since > 0 {
		l.addGain(old.Leftovers.Since, unseen)
	}
	if len(seen) > 0 && !old.knowsLeftovers() || l.readsValues() && !old.readsValues() {
		// Names now wait for all rows with leftovers, so it costs nothing to note those afresh.
		l.Leftovers = Leftovers{Since: l.Version}
	}
}

// readsValues reports whether l has any plan. Until it has, a value that is kept whole gets no error.
func (l Layout) readsValues() bool { return l.Inferred != nil || len(l.Plans) > 0 }

// knowsLeftovers reports whether l's Leftovers rule anything out.
func (l Layout) knowsLeftovers() bool {
	if l.Inferred == nil {
		return l.readsValues()
	}
	return l.Leftovers.Since > 0 && !l.Leftovers.has(anything)
}

func (l Layout) mayHaveLeftOver(object, name string) bool {
	isData := isNumeric(name) && l.Leftovers.has(join(object, anyDataKey))
	return !l.knowsLeftovers() || isData || l.Leftovers.covers(join(object, name))
}

func (o Leftovers) has(path string) bool {
	_, found := slices.BinarySearch(o.Paths, path)
	return found
}

// covers reports whether o has a path, or anything under an object on the way to it.
func (o Leftovers) covers(path string) bool {
	for i := range len(path) {
		if path[i] == '.' && o.has(path[:i+1]+anything) {
			return true
		}
	}
	return o.has(path) || o.has(anything)
}

// NoteLeftovers is Infer for a table that is to get no inferred columns now.
func NoteLeftovers(old Layout, v *Survey) Layout {
	l := old
	if l.noteLeftovers(v, old.Version+1) {
		l.Version = old.Version + 1
	}
	return l
}

// WithUnknownLeftovers returns l for a table that has no room to note them. The Version rises by one if that changes it.
func (l Layout) WithUnknownLeftovers() Layout {
	if l.Inferred != nil && !l.Whole && l.knowsLeftovers() {
		l.Leftovers.Paths = []string{anything}
		l.Version++
	}
	return l
}

// noteLeftovers adds the members that a survey saw and l has no column for, and reports whether that
// changed l, which must then be stored under the given version. It changes no slice that l had.
func (l *Layout) noteLeftovers(v *Survey, version int) (changed bool) {
	if l.Inferred == nil || l.Whole || l.PlainJSON != 0 {
		return false
	}
	next := Leftovers{Since: cmp.Or(l.Leftovers.Since, version), Paths: slices.Clone(l.Leftovers.Paths)}
	if v.OnlySchemas { // a rival has inferred the first columns since
		next.add("", anything)
	}
	next.note(l.Inferred, &v.root, "")
	changed = next.Since != l.Leftovers.Since || !slices.Equal(next.Paths, l.Leftovers.Paths)
	l.Leftovers = next
	return changed
}

// note adds what was seen under f, and has no field there.
func (o *Leftovers) note(f *Field, seen *sighting, path string) {
	// The values under a map's forgotten keys may have had members of their own.
	hasUnseenValues := seen.hadDataKeys && f.Kind == column.Map
	if seen.partial || hasUnseenValues {
		o.add(path, anything)
	}
	if seen.hadDataKeys {
		o.add(path, anyDataKey)
	}
	switch f.Kind {
	case column.Struct:
		fields := map[string]*Field{}
		for _, child := range f.Fields {
			fields[child.Name] = child
		}
		for _, m := range seen.members {
			switch {
			case fields[m.name] != nil:
				o.note(fields[m.name], m, join(path, m.name))
			case m.rows == 0, !isColumnName(m.name, path == ""): // it was always null, or will never be a column
			case isNumeric(m.name):
				o.add(path, anyDataKey)
			default:
				o.add(path, m.name)
			}
		}
	case column.List, column.Map:
		element := f.Fields[len(f.Fields)-1]
		o.note(element, seen.entries(f.Kind), join(path, element.Name))
	}
}

// add notes one member of an object. Without room it notes anything in that object, or else in the whole value.
func (o *Leftovers) add(object, name string) {
	if o.covers(join(object, name)) {
		return
	}
	for _, path := range []string{join(object, name), join(object, anything), anything} {
		if prefix, isWide := strings.CutSuffix(path, anything); isWide {
			o.Paths = slices.DeleteFunc(o.Paths, func(p string) bool { return strings.HasPrefix(p, prefix) })
		}
		size := len(path)
		for _, p := range o.Paths {
			size += len(p)
		}
		if len(o.Paths) < maxLeftoverPaths && size <= maxLeftoverBytes {
			i, _ := slices.BinarySearch(o.Paths, path)
			o.Paths = slices.Insert(o.Paths, i, path)
			return
		}
	}
}

// Reopened returns l for a table whose columns are filled again, after a time in which values were kept whole.
func (l Layout) Reopened(version int) Layout {
	var ids []int
	for _, c := range l.Typed {
		ids = append(ids, c.ID)
	}
	l.addGain(version, ids)
	l.Leftovers.Since = version
	return l
}
