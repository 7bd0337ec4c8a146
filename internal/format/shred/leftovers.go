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
// would then keep each new field's name unavailable for a whole backfill. See journal/names-and-leftovers.md.

// Leftovers tells what rows may hold, without an error, that a later column could show.
// The zero Leftovers of a table with plain JSON assumes the worst.
type Leftovers struct {
	// Since is a version. Rows that were last shredded before it may hold anything.
	Since int `json:"since,omitempty"`
	// Paths has the members of plain JSON that later rows hold, as JoinPath spells them, in order.
	Paths []string `json:"paths,omitempty"`
}

// These stand for many members of one object in Paths. No column's name has a quote.
const (
	AnyDataKey = `"#` // those whose names look like data
	Anything   = `"*` // all, at any depth
)

// Each new path costs a version of the layout, so beyond these an object's members are noted as anything.
const (
	maxLeftoverPaths = 256
	maxLeftoverBytes = 8 << 10
)

// AwaitOlderRows gives a Gain to each column that l has and old lacks, unless it has one.
func (l *Layout) AwaitOlderRows(old Layout) {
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
		l.Inferred.Each(func(f *Field) { memberNames[f.Column] = f.Name })
	}
	var seen, unseen []int
	var visit func(columns []column.Column, parent string)
	visit = func(columns []column.Column, parent string) {
		for _, c := range columns {
			switch name := cmp.Or(memberNames[c.ID], c.Name); {
			case c.ID <= lastID:
				visit(c.Children, JoinPath(parent, name))
			case hasGain[c.ID]:
			case old.mayHaveLeftOver(parent, name):
				seen = append(seen, c.ID)
			default:
				unseen = append(unseen, c.ID)
			}
		}
	}
	visit(l.Typed, "")
	l.AddGain(l.Version, seen)
	if old.Leftovers.Since > 0 {
		l.AddGain(old.Leftovers.Since, unseen)
	}
	if len(seen) > 0 && !old.knowsLeftovers() || l.ReadsValues() && !old.ReadsValues() {
		// Names now wait for all rows with leftovers, so it costs nothing to note those afresh.
		l.Leftovers = Leftovers{Since: l.Version}
	}
}

// ReadsValues reports whether l has any plan. Until it has, a value that is kept whole gets no error.
func (l Layout) ReadsValues() bool { return l.Inferred != nil || len(l.Plans) > 0 }

// knowsLeftovers reports whether l's Leftovers rule anything out.
func (l Layout) knowsLeftovers() bool {
	if l.Inferred == nil {
		return l.ReadsValues()
	}
	return l.Leftovers.Since > 0 && !l.Leftovers.has(Anything)
}

func (l Layout) mayHaveLeftOver(object, name string) bool {
	isData := IsNumeric(name) && l.Leftovers.has(JoinPath(object, AnyDataKey))
	return !l.knowsLeftovers() || isData || l.Leftovers.covers(JoinPath(object, name))
}

// MayLackSpellings returns the inferred columns of an earlier Edition whose names some rows may have
// among their leftovers, in another case. Those rows have no error.
func (l Layout) MayLackSpellings() (ids []int) {
	var visit func(object *Field, path string)
	visit = func(object *Field, path string) {
		for _, f := range object.Fields {
			if l.Leftovers.covers(JoinPath(path, f.Name)) {
				ids = append(ids, f.Column)
			}
			visit(f, JoinPath(path, f.Name))
		}
	}
	if l.Edition < SpellingsEdition && l.Inferred != nil {
		visit(l.Inferred, "")
	}
	return ids
}

func (o Leftovers) has(path string) bool {
	_, found := slices.BinarySearch(o.Paths, path)
	return found
}

// covers reports whether o has a path, or anything under an object on the way to it.
func (o Leftovers) covers(path string) bool {
	for i := range len(path) {
		if path[i] == '.' && o.has(path[:i+1]+Anything) {
			return true
		}
	}
	return o.has(path) || o.has(Anything)
}

// WithUnknownLeftovers returns l for a table that has no room to note them. The Version rises by one if that changes it.
func (l Layout) WithUnknownLeftovers() Layout {
	if l.Inferred != nil && !l.Whole && l.knowsLeftovers() {
		l.Leftovers.Paths = []string{Anything}
		l.Version++
	}
	return l
}

// Add notes one member of an object. Without room it notes anything in that object, or else in the whole value.
func (o *Leftovers) Add(object, name string) {
	if o.covers(JoinPath(object, name)) {
		return
	}
	for _, path := range []string{JoinPath(object, name), JoinPath(object, Anything), Anything} {
		if prefix, isWide := strings.CutSuffix(path, Anything); isWide {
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
	l.AddGain(version, ids)
	l.Leftovers.Since = version
	return l
}
