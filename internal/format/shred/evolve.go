package shred

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Type is a schema's language, as the registry names it.
type Type string

// The empty Type means Avro, as it does in the registry.
const (
	Avro     Type = "AVRO"
	JSON     Type = "JSON"
	Protobuf Type = "PROTOBUF"
)

// A Schema is one version of a topic's subject.
type Schema struct {
	ID         int // positive: the id that framed values carry
	Type       Type
	Text       string
	References []Reference // all that Text needs, directly or not, in any order
}

// A Reference is a schema under the name by which another imports it.
type Reference struct{ Name, Text string }

// Why Evolve refuses a schema. The error goes on to give the reason.
var (
	ErrInvalid  = errors.New("invalid schema")
	ErrNotTable = errors.New("the schema cannot become a table")
)

const (
	// MaxFields bounds one schema with its references expanded.
	MaxFields = 1000
	// maxSchemaDepth leaves room under column.MaxDepth for a bare root.
	maxSchemaDepth = column.MaxDepth - 2
	maxNameBytes   = 255

	// bareName names the column of a schema that is not a record or object.
	bareName = "value"
)

// reservedNames are metadata columns that make Spark refuse or misread a table.
var reservedNames = []string{"_partition", "_file", "_pos", "_deleted", "_spec_id", "_row_id", "_last_updated_sequence_number"}

// Evolve returns old with all the schemas that it lacks, which come oldest
// first. Values that are not framed follow the last JSON Schema among them.
// The Version rises by one if anything changed. old is left as it was.
func Evolve(old Layout, schemas []Schema) (Layout, error) {
	l := old
	l.Typed, l.Enums, l.Plans = column.Clone(old.Typed), slices.Clip(old.Enums), slices.Clip(old.Plans)
	for _, s := range schemas {
		if s.Type == JSON {
			l.PlainJSON = s.ID
		}
		if !l.Knows(s.ID) {
			if err := l.add(s); err != nil {
				return old, err
			}
		}
	}
	if len(l.Plans) == len(old.Plans) && l.PlainJSON == old.PlainJSON {
		return old, nil
	}
	l.Version++
	return l, nil
}

func (l *Layout) add(s Schema) error {
	plans, err := parse(s)
	if err != nil {
		return err
	}
	b := binder{layout: l, lastID: max(column.LastID(l.Typed), column.FirstTypedID-1)}
	for _, p := range plans {
		for _, f := range p.Root.Fields {
			if name := strings.ToLower(f.Name); strings.HasPrefix(name, column.OwnPrefix) || slices.Contains(reservedNames, name) {
				return notTable("the field name %q is reserved", f.Name)
			}
		}
		b.bindStruct(p.Root, &l.Typed)
		p.SchemaID = s.ID
		l.Plans = append(l.Plans, p)
	}
	if b.lastID > column.MaxID {
		return notTable("with all earlier versions, the table would have more than %d columns", column.MaxID-column.FirstTypedID)
	}
	return checkNames(l.Typed, "", map[string]string{})
}

func parse(s Schema) ([]Plan, error) {
	switch {
	case s.ID <= 0:
		return nil, invalid(fmt.Errorf("its id is %d", s.ID))
	case s.Type == Avro || s.Type == "":
		return parseAvro(s)
	case s.Type == JSON:
		return parseJSONSchema(s)
	case s.Type == Protobuf:
		return parseProtobuf(s)
	}
	return nil, invalid(fmt.Errorf("unknown type %q", s.Type))
}

// A binder gives each Field a column, and adds those that the table lacks.
type binder struct {
	layout *Layout
	lastID int
}

// bindStruct matches fields to columns by name. A field whose type has changed
// in a way that Iceberg cannot follow gets a second column, such as price_double.
func (b *binder) bindStruct(parent *Field, columns *[]column.Column) {
	taken := map[string]bool{}
	for _, f := range parent.Fields {
		taken[f.Name] = true
	}
	for _, f := range parent.Fields {
		if parent.Wire == wireUnion && f.Wire == wireNull {
			continue
		}
		for name, n := f.Name, 1; ; n++ {
			i := slices.IndexFunc(*columns, func(c column.Column) bool { return c.Name == name })
			if free := n == 1 || !taken[name]; free && (i < 0 || fits(f, &(*columns)[i])) {
				if i < 0 {
					i, *columns = len(*columns), append(*columns, column.Column{Name: name})
				}
				taken[name] = true
				b.bind(f, &(*columns)[i])
				break
			}
			if name = f.Name + "_" + string(f.value().Kind); n > 1 {
				name = fmt.Sprint(name, "_", n)
			}
		}
	}
}

// value returns the branch of an optional that is not null, or else f.
func (f *Field) value() *Field {
	for _, branch := range f.Fields {
		if f.Wire == wireOptional && branch.Wire != wireNull {
			return branch
		}
	}
	return f
}

func (f *Field) columnType() *column.Column {
	return &column.Column{Kind: f.Kind, Precision: f.precision, Scale: f.scale}
}

// fits reports whether c can hold f, perhaps after widening.
func fits(f *Field, c *column.Column) bool {
	f = f.value()
	jsonInteger := f.Kind == column.Long && f.Wire == wireNatural
	if t := f.columnType(); !c.Holds(t) && !t.Holds(c) && !(jsonInteger && c.Kind == column.Double) {
		return false
	}
	switch c.Kind {
	case column.List:
		return fits(f.Fields[0], &c.Children[0])
	case column.Map: // Iceberg does not let a key change at all
		return f.Fields[0].columnType().Type() == c.Children[0].Type() && fits(f.Fields[1], &c.Children[1])
	}
	return true
}

// bind ties f to c, which either fits it or is new and has only a name.
func (b *binder) bind(outer *Field, c *column.Column) {
	f := outer.value()
	if c.ID == 0 {
		b.lastID++
		c.ID, c.Kind, c.Precision, c.Scale = b.lastID, f.Kind, f.precision, f.scale
		switch f.Kind {
		case column.List:
			c.Children = []column.Column{{Name: "element"}}
		case column.Map:
			c.Children = []column.Column{{Name: "key", Required: true}, {Name: "value"}}
		}
	}
	switch {
	case f.columnType().Holds(c):
		c.Kind = f.Kind
	case c.Kind == column.Double && f.Kind == column.Long:
		f.Kind = column.Double // to JSON, an integer is a number like any other
	}
	outer.Column, f.Column = c.ID, c.ID
	if f.symbols != nil {
		enums := &b.layout.Enums
		if f.Enum = slices.IndexFunc(*enums, func(e Enum) bool { return maps.Equal(e, f.symbols) }); f.Enum < 0 {
			f.Enum, *enums = len(*enums), append(*enums, f.symbols)
		}
	}
	f.precision, f.scale, f.symbols = 0, 0, nil
	if f.Kind == column.Struct {
		b.bindStruct(f, &c.Children)
		return
	}
	for i := range c.Children {
		b.bind(f.Fields[i], &c.Children[i])
	}
}

// checkNames refuses what engines cannot tell apart: they ignore case, and
// join the names of nested columns with dots.
func checkNames(columns []column.Column, parent string, seen map[string]string) error {
	for _, c := range columns {
		path := parent + c.Name
		if c.Name == "" || len(c.Name) > maxNameBytes || strings.ContainsAny(c.Name, `"\`) || strings.ContainsFunc(c.Name, unicode.IsControl) {
			return notTable("the field name %q is empty, too long, or holds a quote, a backslash or a control character", path)
		}
		if other, ok := seen[strings.ToLower(path)]; ok {
			return notTable("SQL cannot tell the field %q from %q", path, other)
		}
		seen[strings.ToLower(path)] = path
		if err := checkNames(c.Children, path+".", seen); err != nil {
			return err
		}
	}
	return nil
}

// An expansion bounds the walk that turns a schema into Fields. Named types
// are copied wherever they are used, so a short schema can be a vast table.
type expansion struct {
	fields int
	open   []string // the types being expanded; those without a name are ""
}

// enter must be followed by leave if it succeeds.
func (e *expansion) enter(name string) error {
	switch e.fields++; {
	case name != "" && slices.Contains(e.open, name):
		return notTable("%s contains itself, and columns cannot recurse", name)
	case e.fields > MaxFields:
		return notTable("it has more than %d fields", MaxFields)
	case len(e.open) >= maxSchemaDepth:
		return notTable("it nests more than %d deep", maxSchemaDepth)
	}
	e.open = append(e.open, name)
	return nil
}

func (e *expansion) leave() { e.open = e.open[:len(e.open)-1] }

// bare makes a root of a field that is not a struct.
func bare(f *Field, w wire) *Field {
	f.Name = bareName
	return &Field{Kind: column.Struct, Wire: w, Fields: []*Field{f}}
}

func invalid(err error) error { return fmt.Errorf("%w: %v", ErrInvalid, err) }

func notTable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrNotTable, fmt.Sprintf(format, args...))
}
