package shred

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A column has two names. The one in a Layout is that of the table's files, and never changes, since
// shapes render JSON members by it. Engines find columns by field id, and see the names that Shown gives.
//
// Invariant: Shown puts a field's name only on a column that has every value of that field, in all
// the table's rows. While there is none, no column has the name, so a query fails and is never short.
//
// Leaving each name on its first column is simpler, but after a change from integer to number
// sum(price) of 5 and 5.5 is then 5. See journal/column-names.md.

// A NameBinding tells which column is to have the name of a field that has several, or whose column
// has another name in the files. See evolve/namebinding.go.
type NameBinding struct {
	Parent int    `json:"parent,omitempty"` // the id of the struct, or 0
	Name   string `json:"name"`
	// Column has every value once its Gain is done. It is 0 if no type can hold them all.
	Column int `json:"column,omitempty"`

	// If either of these is set, no column gets the name. RenamedTo is what later versions call the field.
	RenamedTo string    `json:"renamed_to,omitempty"`
	Ambiguity ambiguity `json:"doubt,omitempty"`
	// Parts are the columns that have the field's values, if none gets its name.
	Parts []int `json:"parts,omitempty"`

	// Was had the name before the Layout of version Since. It may keep it until Column has caught up, for
	// as long as no row has a value that it lacks. It is 0 if files' statistics could not tell that.
	Was   int `json:"was,omitempty"`
	Since int `json:"since,omitempty"`
}

// An ambiguity is why no decoder defines what a name is to show. The numbers are stored.
type ambiguity uint8

const (
	Unambiguous     ambiguity = iota
	AmbiguousField            // some rows have a member that may be the field, or may not
	AmbiguousType             // it is no text, and only text holds all that it has been
	AmbiguousBranch           // it is a union, with no branch for a type that it has had
	AmbiguousJSON             // some JSON has it, and only another format declares it
	AmbiguousCase             // it is inferred, and some object has had it in two spellings
)

// IsWithheld reports whether c's name is unavailable whatever the table's rows are.
func (c NameBinding) IsWithheld() bool { return c.RenamedTo != "" || c.Ambiguity != Unambiguous }

// A Gain lists columns that may lack values in rows which were last shredded before the Layout of some version.
type Gain struct {
	Version int   `json:"version"`
	Columns []int `json:"columns"` // each is a member of a struct, and is in no other Gain
}

// Progress is how far a table's files have caught up with its Layout.
type Progress struct {
	// Settled is the newest version of which no row has anything left to gain.
	Settled int
	// Outgrown is the Since of the newest NameBinding whose Was has lost its name: see Layout.Outgrown.
	Outgrown int
}

// A Naming is all of a Progress that matters to the names of one Layout's columns.
type Naming struct {
	// Pending counts the last Gains, which are not done.
	Pending int
	// Keeps says that each NameBinding among those leaves its name on its Was.
	Keeps bool
}

// An UnavailableName is a field's name that no column has.
type UnavailableName struct {
	Name   string // with those of the structs around it, and dots between
	Reason string
}

// The reasons for an UnavailableName.
const (
	reasonBackfill  = "older rows are being backfilled, and the name returns when that is done"
	reasonNoType    = "no one type holds all its values, or they are in different units"
	reasonNoRoom    = "the table cannot fill it in for other versions of the schema"
	reasonRenamed   = "the field has been renamed %s, which has its values"
	reasonField     = "the schemas do not tell which field of older rows it is"
	reasonType      = "its type does not hold all the values that it has had, and text does"
	reasonBranch    = "its union has no branch for a type that it has had"
	reasonJSON      = "some JSON values have it, and no JSON Schema of the topic declares it"
	reasonCase      = "some JSON has two fields whose names differ only in case, and no JSON Schema tells which is meant; the other is in _kafka_extra"
	reasonDuplicate = "engines cannot tell it from another field's name, so its column has its id after it"
)

// Outgrown returns p.Outgrown for a table that gains files with the given statistics.
func (l Layout) Outgrown(p Progress, added [][]column.Stats) int {
	outgrown := p.Outgrown
	for _, c := range l.NameBindings {
		if c.Was == 0 || c.Since <= outgrown {
			continue
		}
		lacksValue := func(stats []column.Stats) bool { return column.Filled(stats, c.Column) > column.Filled(stats, c.Was) }
		// A late file can unsettle a table again, and the name must not go back then.
		if c.Since <= p.Settled || slices.ContainsFunc(added, lacksValue) {
			outgrown = c.Since
		}
	}
	return outgrown
}

// Naming returns what p means for l's names.
func (l Layout) Naming(p Progress) Naming {
	var n Naming
	for _, g := range l.Gains {
		if g.Version > p.Settled {
			n.Pending++
		}
	}
	for _, c := range l.NameBindings {
		if c.Was == 0 || c.Since <= p.Settled {
			continue
		}
		if c.Since <= p.Outgrown {
			return Naming{Pending: n.Pending}
		}
		n.Keeps = true
	}
	return n
}

// Shown returns l's typed columns under the names that engines are to see, and the names that are unavailable.
func (l Layout) Shown(n Naming) ([]column.Column, []UnavailableName) {
	v := &view{keeps: n.Keeps, bindings: map[int][]NameBinding{}, pending: map[int]int{}, lacking: SetOf(l.Lacking), retired: SetOf(l.Retired), paths: map[string]bool{}}
	for _, g := range l.Gains[max(len(l.Gains)-n.Pending, 0):] {
		for _, id := range g.Columns {
			v.pending[id] = g.Version
		}
	}
	for _, c := range l.NameBindings {
		v.bindings[c.Parent] = append(v.bindings[c.Parent], c)
	}
	NotePaths(v.paths, l.Typed, "")
	// A struct that takes another name brings its members along, and "a.b" may be a field's name too.
	shown, renamed := column.Distinct(v.members(l.Typed, 0, ""))
	for _, name := range renamed {
		v.unavailable = append(v.unavailable, UnavailableName{name, reasonDuplicate})
	}
	return shown, v.unavailable
}

// NestedFileNames is for an engine that goes by the files' names within a list or map that lies directly in another.
// It returns that name for each such column that is shown under a different one, unless it is the name of a field whose
// values the column may lack. It then returns "" if the engine finds them all in another column, and else the shown name.
func (l Layout) NestedFileNames(shown []column.Column) map[int]string {
	var names map[int]string
	var visit func(parent column.Column, stored []column.Column, nested bool)
	visit = func(parent column.Column, stored []column.Column, nested bool) {
		for _, c := range parent.Children {
			if !nested && !c.Nested() {
				continue
			}
			file := withID(stored, c.ID)
			if nested && file.Name != c.Name {
				if names == nil {
					names = map[int]string{}
				}
				names[c.ID] = l.nestedName(parent, stored, c)
			}
			visit(c, file.Children, nested || parent.Kind != column.Struct && c.Kind != column.Struct)
		}
	}
	visit(column.Column{Kind: column.Struct, Children: shown}, l.Typed, false)
	return names
}

// nestedName is NestedFileNames for one member of a shown struct, whose members in the files are given.
func (l Layout) nestedName(parent column.Column, stored []column.Column, member column.Column) string {
	isUsable := func(c column.Column) bool {
		return l.holdsBoundName(c) && !l.isNameBound(parent.ID, withID(stored, c.ID).Name)
	}
	name := withID(stored, member.ID).Name
	switch {
	case isUsable(member):
		return name
	case slices.ContainsFunc(parent.Children, func(c column.Column) bool { return c.Name == name && isUsable(c) }):
		return ""
	}
	return member.Name
}

func withID(columns []column.Column, id int) column.Column {
	return columns[slices.IndexFunc(columns, func(c column.Column) bool { return c.ID == id })]
}

func (l Layout) holdsBoundName(shown column.Column) bool {
	return slices.ContainsFunc(l.NameBindings, func(c NameBinding) bool { return c.Column == shown.ID && c.Name == shown.Name })
}

func (l Layout) isNameBound(parentID int, name string) bool {
	return slices.ContainsFunc(l.NameBindings, func(c NameBinding) bool { return c.Parent == parentID && c.Name == name })
}

// A view holds the state of one Shown.
type view struct {
	keeps            bool
	bindings         map[int][]NameBinding // by Parent
	pending          map[int]int           // the version of each column's Gain, if that is not done
	lacking, retired map[int]bool
	paths            map[string]bool // that are in use, as in a binder
	unavailable      []UnavailableName
}

// flaw returns why a column cannot have a field's name, or "".
func (v *view) flaw(id int) string {
	switch {
	case id == 0:
		return reasonNoType
	case v.lacking[id]:
		return reasonNoRoom
	case v.pending[id] > 0:
		return reasonBackfill
	}
	return ""
}

// members names the columns of one struct.
func (v *view) members(columns []column.Column, parentID int, path string) (shown []column.Column) {
	names := map[int]string{}
	bound := map[string]int{} // by the name in one case: the column that has it, or 0
	// The struct may be shown under another name than it has in the files, so its members' paths are noted again.
	for _, c := range columns {
		isFree := slices.ContainsFunc(v.bindings[parentID], func(binding NameBinding) bool { return binding.Column == c.ID && !binding.IsWithheld() })
		v.paths[column.FoldCase(dotted(path, c.Name))] = !isFree
	}
	for _, c := range v.bindings[parentID] {
		v.paths[column.FoldCase(dotted(path, c.Name))] = true
	}
	parts := map[int][]int{} // the columns with the values of each UnavailableName, by its index
	for _, c := range v.bindings[parentID] {
		bound[column.FoldCase(c.Name)] = v.grant(c, names, path)
		if bound[column.FoldCase(c.Name)] == 0 {
			parts[len(v.unavailable)-1] = c.Parts
		}
	}

	for _, c := range columns {
		_, isNameBound := bound[column.FoldCase(c.Name)]
		switch {
		case names[c.ID] != "":
			c.Name = names[c.ID]
		case v.retired[c.ID]:
			continue
		case isNameBound:
			c.Name = v.makeUp(path, c.Name+"_"+string(c.Kind))
		case v.flaw(c.ID) != "":
			if v.lacking[c.ID] {
				parts[len(v.unavailable)] = []int{c.ID}
			}
			v.unavailable = append(v.unavailable, UnavailableName{dotted(path, c.Name), v.flaw(c.ID)})
			c.Name = v.makeUp(path, c.Name+column.IncompleteSuffix)
		}
		if parentID == 0 {
			c.Name = SafeName(c.Name, c.ID)
		}
		shown = append(shown, v.within(c, dotted(path, c.Name)))
	}
	for i, ids := range parts {
		v.unavailable[i].Reason += whereToLook(shown, ids, path)
	}
	if len(shown) == 0 && parentID != 0 { // a struct needs a member, even if all have been retired
		return columns
	}

	// A name that has moved keeps its place among the others.
	for _, c := range columns {
		holder := bound[column.FoldCase(c.Name)]
		from := slices.IndexFunc(shown, func(s column.Column) bool { return s.ID == holder })
		to := slices.IndexFunc(shown, func(s column.Column) bool { return s.ID >= c.ID })
		if holder != 0 && to >= 0 && from > to {
			moved := shown[from]
			shown = slices.Insert(slices.Delete(shown, from, from+1), to, moved)
		}
	}
	return shown
}

// whereToLook returns the end of a reason, with the names of some of a struct's columns.
func whereToLook(shown []column.Column, ids []int, path string) string {
	var names []string
	for _, c := range shown {
		if slices.Contains(ids, c.ID) {
			names = append(names, dotted(path, c.Name))
		}
	}
	if len(names) == 0 {
		return ""
	}
	return "; look for its values in " + strings.Join(names, ", ")
}

// reason returns why c IsWithheld.
func (c NameBinding) reason(path string) string {
	switch {
	case c.RenamedTo != "":
		return fmt.Sprintf(reasonRenamed, dotted(path, c.RenamedTo))
	case c.Ambiguity == AmbiguousType:
		return reasonType
	case c.Ambiguity == AmbiguousBranch:
		return reasonBranch
	case c.Ambiguity == AmbiguousJSON:
		return reasonJSON
	case c.Ambiguity == AmbiguousCase:
		return reasonCase
	}
	return reasonField
}

// grant adds a NameBinding's columns to names, and returns the one that has its name, or 0.
func (v *view) grant(c NameBinding, names map[int]string, path string) (holder int) {
	flaw := v.flaw(c.Column)
	if flaw == "" && !c.IsWithheld() {
		names[c.Column] = c.Name
		return c.Column
	}
	if c.Column != 0 && flaw != "" {
		names[c.Column] = v.makeUp(path, c.Name+column.IncompleteSuffix)
	}
	if c.IsWithheld() {
		flaw = c.reason(path)
	}
	if v.keeps && flaw == reasonBackfill && v.pending[c.Column] == c.Since && v.flaw(c.Was) == "" {
		names[c.Was] = c.Name
		return c.Was
	}
	v.unavailable = append(v.unavailable, UnavailableName{dotted(path, c.Name), flaw})
	return 0
}

// within names the columns under c.
func (v *view) within(c column.Column, path string) column.Column {
	if c.Kind == column.Struct {
		c.Children = v.members(c.Children, c.ID, path)
		return c
	}
	c.Children = slices.Clone(c.Children)
	for i, child := range c.Children {
		c.Children[i] = v.within(child, dotted(path, child.Name))
	}
	return c
}

// makeUp returns a name that no other column has.
func (v *view) makeUp(path, wanted string) string {
	name := wanted
	for n := 2; v.paths[column.FoldCase(dotted(path, name))]; n++ {
		name = fmt.Sprint(wanted, "_", n)
	}
	v.paths[column.FoldCase(dotted(path, name))] = true
	return name
}

func dotted(path, name string) string {
	if path == "" {
		return name
	}
	return path + "." + name
}

// SafeName returns the name under which engines can take a top-level column, in Iceberg and in
// Parquet. It differs only for one that an earlier release gave a name which some engine reserves.
func SafeName(name string, id int) string {
	if id < column.FirstTypedID || !slices.Contains(reservedNames, column.FoldCase(name)) {
		return name
	}
	return fmt.Sprint(strings.TrimLeft(name, "_$"), "_", id)
}

// AddGain notes that some members of structs are complete only from a version on. It changes no slice that l had.
func (l *Layout) AddGain(version int, ids []int) {
	if len(ids) == 0 {
		return
	}
	moved := SetOf(ids)
	var gains []Gain
	for _, g := range l.Gains {
		if g.Version == version {
			ids = slices.Concat(ids, g.Columns)
			continue
		}
		g.Columns = slices.DeleteFunc(slices.Clone(g.Columns), func(id int) bool { return moved[id] })
		if len(g.Columns) > 0 {
			gains = append(gains, g)
		}
	}
	l.Gains = append(gains, Gain{version, SortedSet(ids)})
	slices.SortFunc(l.Gains, func(a, b Gain) int { return a.Version - b.Version })
}

// SetOf returns ids as a set.
func SetOf(ids []int) map[int]bool {
	set := make(map[int]bool, len(ids))
	for _, id := range ids {
		set[id] = true
	}
	return set
}

// SortedSet returns items in order, each once.
func SortedSet[T cmp.Ordered](items []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(items)))
}

// MemberOf returns the id of the member of a struct that n is, or is an element, key or value of.
func MemberOf(n *column.Node) int {
	for n.Parent.Kind != column.Struct {
		n = n.Parent
	}
	return n.ID
}
