package evolve

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A binder gives each Field a column, and adds those that the table lacks. A
// member that can have none becomes spare: see shred/spare.go.
type binder struct {
	layout  *shred.Layout
	history *history
	lastID  int
	// paths has the columns' names as engines compare them: they ignore case, and
	// join the names of nested columns with dots.
	paths map[string]bool
	added []string // to paths, in order
	// awkward is why the first spare member is spare.
	awkward error
	// planBytes is the least that the plans so far take when stored.
	planBytes int
	// isJSON says that the fields are members of JSON objects.
	isJSON bool
}

func newBinder(l *shred.Layout, h *history) *binder {
	b := &binder{layout: l, history: h, lastID: max(column.LastID(l.Typed), column.FirstTypedID-1), paths: map[string]bool{}}
	shred.NotePaths(b.paths, l.Typed, "")
	return b
}

// BindInferred gives a column to each of l's Inferred fields that has none in old.
func BindInferred(l *shred.Layout, old shred.Layout) {
	l.Typed = column.Clone(old.Typed)
	b := newBinder(l, newHistory(old, nil))
	b.isJSON = true
	_ = b.bindStruct(l.Inferred, &l.Typed, "") // a root needs no column
}

// A use is what one version of a struct does with a name.
type use uint8

const (
	unused   use = iota
	asField      // one of its fields has the name, and no column yet
	asColumn     // the column of that name is bound
)

// bindStruct matches fields to columns by name. It fails if parent is left with no
// column, or is a union with a branch that can have none.
func (b *binder) bindStruct(parent *shred.Field, columns *[]column.Column, path string) error {
	taken := map[string]use{}
	for _, f := range parent.Fields {
		taken[f.Name] = asField
	}
	var bound int
	var refused error
	for _, f := range parent.Fields {
		if parent.Wire == shred.WireUnion && f.Wire == shred.WireNull {
			continue
		}
		err := f.Awkward
		if err == nil {
			err = b.bindMember(f, columns, path, taken)
		}
		switch {
		case err == nil:
			bound++
		case parent.Wire == shred.WireUnion:
			return err
		default:
			refused = err
			b.makeSpare(f, err)
		}
	}
	// JSON has no types to keep, and a plan need not name what it leaves to _kafka_extra.
	parent.Fields = slices.DeleteFunc(parent.Fields, func(f *shred.Field) bool { return f.Wire == shred.WireSpare && f.Spare == nil })
	if bound == 0 && path != "" {
		return refused
	}
	return nil
}

func (b *binder) makeSpare(f *shred.Field, reason error) {
	*f = shred.Field{Name: f.Name, Number: f.Number, Wire: shred.WireSpare, Spare: f.SpareType}
	if b.awkward == nil {
		b.awkward = reason
	}
}

// bindMember leaves the columns as they were if it fails. A field whose type has
// changed in a way that Iceberg cannot follow gets a second column, such as price_double.
func (b *binder) bindMember(f *shred.Field, columns *[]column.Column, parent string, taken map[string]use) error {
	respelled := *f
	respelled.Name = b.spellingOf(f, *columns, parent, taken)
	name, i := b.columnFor(&respelled, *columns, taken)
	c := column.Column{Name: name}
	if i >= 0 {
		c = column.Clone((*columns)[i : i+1])[0]
	} else if len(name) > shred.MaxNameBytes || !shred.IsColumnName(name, parent == "") {
		return notTable("the field name %q is reserved, empty or too long, or holds a quote, a backslash or a control character", name)
	}

	lastID, added := b.lastID, len(b.added)
	if err := b.bind(f, &c, parent); err != nil {
		for _, path := range b.added[added:] {
			delete(b.paths, path)
		}
		b.lastID, b.added = lastID, b.added[:added]
		return err
	}

	taken[name] = asColumn
	if i >= 0 {
		(*columns)[i] = c
	} else {
		*columns = append(*columns, c)
	}
	return nil
}

// spellingOf returns f's name as the table spells it. SQL's names have no case, so a query of orderId reads the
// column orderID, and a field that is renamed so must go on filling it. Fields that have been side by side stay apart.
func (b *binder) spellingOf(f *shred.Field, columns []column.Column, parent string, taken map[string]use) string {
	// A JSON value may have both members, whatever its schema says.
	if b.isJSON || f.Namesake || !b.paths[shred.JoinPath(parent, f.Name)] || hasColumn(columns, f.Name) {
		return f.Name
	}
	i := slices.IndexFunc(columns, func(c column.Column) bool { return shred.SameInSQL(c.Name, f.Name) })
	if i < 0 || taken[columns[i].Name] != unused {
		return f.Name
	}
	m := b.history.meaningFor(f, &columns[i])
	contested := m.Namesake || slices.Contains(m.rivals, f.Name)
	for other := range taken {
		contested = contested || other != f.Name && shred.SameInSQL(other, f.Name)
	}
	if contested && !slices.Contains(m.fields, f.Name) {
		return f.Name
	}
	return columns[i].Name
}

// columnFor returns the name of f's column, and its index or -1 if it is to be new.
func (b *binder) columnFor(f *shred.Field, columns []column.Column, taken map[string]use) (name string, index int) {
	retyped := f.Name + "_" + string(f.Value().Kind)
	second := retyped
	if f.Value().Wire == shred.WireText {
		second = f.Name + "_json"
	}
	index = -1
	for i := range columns {
		c := &columns[i]
		// Of several that fit, the oldest counts. That is the first, unless an earlier release has moved it.
		if index >= 0 && c.ID > columns[index].ID {
			continue
		}
		madeUp := strings.HasPrefix(c.Name, retyped) || strings.HasPrefix(c.Name, second)
		if taken[c.Name] == asColumn || c.Name != f.Name && !madeUp && f.FullName == "" {
			continue
		}
		// An older release let a field share the column that was made up for another. The field keeps it.
		neighbours := f.FullName == "" && madeUp && taken[c.Name] == asField && slices.Contains(b.history.meanings[c.ID].fields, c.Name)
		// A name is made up only once the field's own is in use. That matters where no plan tells whose a column is.
		lookalike := madeUp && len(b.history.meanings[c.ID].fields) == 0 && !hasColumn(columns[:i], f.Name)
		if !neighbours && !lookalike && b.history.isOf(f, c) && b.history.fits(f, c) {
			index = i
		}
	}
	if index >= 0 {
		return columns[index].Name, index
	}

	if !hasColumn(columns, f.Name) {
		return f.Name, -1
	}
	name = second
	for n := 2; taken[name] != unused || hasColumn(columns, name); n++ {
		name = fmt.Sprint(second, "_", n)
	}
	return name, -1
}

func hasColumn(columns []column.Column, name string) bool {
	return slices.ContainsFunc(columns, func(c column.Column) bool { return c.Name == name })
}

// bind ties a field to c, which either fits it or is new and has only a name.
func (b *binder) bind(outer *shred.Field, c *column.Column, parent string) error {
	f, path := outer.Value(), shred.JoinPath(parent, c.Name)
	if err := cmp.Or(outer.Awkward, f.Awkward); err != nil {
		return err
	}
	if c.ID == 0 {
		if err := b.addColumn(f, c, path); err != nil {
			return err
		}
	}
	switch {
	case f.ColumnType().Holds(c):
		c.Kind = f.Kind
		c.Precision = f.Precision
	case c.Kind == column.Double && f.Kind == column.Long:
		f.Kind = column.Double // to JSON, an integer is a number like any other
	}
	outer.Column, f.Column = c.ID, c.ID
	if f.Numbers != nil {
		f.Enum = b.enum(f.Numbers)
	}
	f.Precision = 0
	f.Scale = 0
	f.Numbers = nil

	if f.Kind == column.Struct {
		return b.bindStruct(f, &c.Children, path)
	}
	for i := range c.Children {
		if err := b.bind(f.Fields[i], &c.Children[i], path); err != nil {
			return err
		}
	}
	return nil
}

func (b *binder) addColumn(f *shred.Field, c *column.Column, path string) error {
	switch {
	case b.paths[path]:
		return notTable("SQL cannot tell the field %q from another", c.Name)
	case b.lastID == column.MaxID:
		return notTable("with all earlier versions, the table would have more than %d columns", column.MaxID-column.FirstTypedID)
	}
	b.paths[path] = true
	b.added = append(b.added, path)

	b.lastID++
	c.ID = b.lastID
	c.Kind = f.Kind
	c.Precision = f.Precision
	c.Scale = f.Scale
	switch f.Kind {
	case column.List:
		c.Children = []column.Column{{Name: "element"}}
	case column.Map:
		c.Children = []column.Column{{Name: "key", Required: true}, {Name: "value"}}
	}
	return nil
}

// enum returns the index of symbols among the layout's Enums, and adds them if need be.
func (b *binder) enum(symbols shred.Enum) int {
	i := slices.IndexFunc(b.layout.Enums, func(e shred.Enum) bool { return maps.Equal(e, symbols) })
	if i < 0 {
		i = len(b.layout.Enums)
		b.layout.Enums = append(b.layout.Enums, symbols)
	}
	return i
}

// limitFields marks as awkward what lies beyond MaxFields. It goes level by level,
// so that one large nested type cannot take the columns of its neighbours.
func limitFields(plans []shred.Plan) {
	var level []*shred.Field
	for _, p := range plans {
		level = append(level, p.Root.Fields...)
	}
	for count := 0; len(level) > 0; {
		var next []*shred.Field
		for _, f := range level {
			if f.Awkward != nil || f.Wire == shred.WireNull {
				continue
			}
			count++
			if count > MaxFields {
				f.Awkward = notTable("it has more than %d fields", MaxFields)
			} else {
				next = append(next, f.Value().Fields...)
			}
		}
		level = next
	}
}

// maxPlanBytes bounds the plans of one schema while they are made. Each has a copy of
// the types that it needs, so a short schema can have vast ones. No layout of this
// size could be stored.
const maxPlanBytes = 2 << 20

// leastBytes is less than f takes in a stored layout, without the Fields under it.
func leastBytes(f *shred.Field) int {
	const fieldBytes, symbolBytes = 10, 6
	size := fieldBytes + len(f.Name)
	for _, symbol := range f.Symbols {
		size += symbolBytes + len(symbol)
	}
	return size
}

// keepRecords returns those of all that the spare fields under root need, and renumbers
// them. It adds to b.planBytes, and leaves off once that is over maxPlanBytes.
func (b *binder) keepRecords(root *shred.Field, all []*shred.Field) (kept []*shred.Field) {
	numbers := map[int]int{}
	var renumber func(t *shred.Field) *shred.Field
	renumber = func(t *shred.Field) *shred.Field {
		if b.planBytes > maxPlanBytes {
			return t
		}
		b.planBytes += leastBytes(t)
		c := *t
		c.Fields = nil
		if len(t.Fields) > 0 {
			c.Fields = make([]*shred.Field, len(t.Fields))
		}
		for i, child := range t.Fields {
			c.Fields[i] = renumber(child)
		}
		if t.Record != 0 && numbers[t.Record] == 0 {
			// Take the number first, since the record may contain itself.
			kept = append(kept, nil)
			n := len(kept)
			numbers[t.Record] = n
			record := renumber(all[t.Record-1])
			kept[n-1] = record
		}
		c.Record = numbers[t.Record]
		return &c
	}

	var visit func(f *shred.Field)
	visit = func(f *shred.Field) {
		b.planBytes += leastBytes(f)
		if f.Spare != nil {
			f.Spare = renumber(f.Spare)
		}
		f.SpareType = nil
		for _, child := range f.Fields {
			visit(child)
		}
	}
	visit(root)
	return kept
}
