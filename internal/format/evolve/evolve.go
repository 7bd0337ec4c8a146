// Package evolve turns the versions of a topic's schemas into a shred.Layout.
//
// Evolve parses each new version, and binds its fields to columns. Relate then decides which column
// has each name, and how the rows of every version fill it. See docs/use/schema-evolution.md.
package evolve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Why Evolve refuses a schema. The error goes on to give the reason. A Layout with
// Extra has a place for every field, so it all but never gives ErrNotTable.
var (
	ErrInvalid  = errors.New("invalid schema")
	ErrNotTable = errors.New("the schema cannot become a table")
)

const (
	// MaxFields bounds the columns of one schema.
	MaxFields = 1000
	// maxExpanded bounds the work on one. Alternatives count here each time, and as columns once.
	maxExpanded = 50 * MaxFields
	// maxSchemaDepth leaves room under column.MaxDepth for a bare root.
	maxSchemaDepth = column.MaxDepth - 2
)

// Evolve returns old with all the schemas that it lacks. The earlier ones have the first
// choice of names, and values that are not framed follow the last JSON Schema. Those that
// old has should be given too: they tell more of what its columns mean than its plans do.
// The Version rises by one if anything changed. old is left as it was.
func Evolve(old shred.Layout, schemas []shred.Schema) (shred.Layout, error) {
	l, err := evolve(old, schemas)
	if err != nil || !isDerived(old) || oddities(l, old) == 0 {
		return l, err
	}
	// A repair has derived old from table files, which do not tell whether city is text and city_json is
	// JSON, or the other way round. The order in which the columns were made is one that explains them all.
	oldestFirst := slices.SortedStableFunc(slices.Values(schemas), func(a, b shred.Schema) int { return cmp.Compare(a.ID, b.ID) })
	if replayed, err := evolve(old, oldestFirst); err == nil && oddities(replayed, old) < oddities(l, old) {
		replayed.PlainJSON = l.PlainJSON
		return replayed, nil
	}
	return l, nil
}

// oddities counts the signs that l's plans are not those that made old's columns: further
// columns, and JSON text under a name that is made up for plain text.
func oddities(l shred.Layout, old shred.Layout) int {
	count := column.LastID(l.Typed) - column.LastID(old.Typed)
	var visit func(fields []*shred.Field, columns []column.Column)
	visit = func(fields []*shred.Field, columns []column.Column) {
		for _, f := range fields {
			i := slices.IndexFunc(columns, func(c column.Column) bool { return c.ID == f.Column })
			if i < 0 {
				continue
			}
			if f.Wire == shred.WireText && columns[i].Name == f.Name+"_string" {
				count++
			}
			visit(f.Fields, columns[i].Children)
		}
	}
	for _, p := range l.Plans {
		if p.Type == shred.JSON {
			visit(p.Root.Fields, l.Typed)
		}
	}
	return count
}

func evolve(old shred.Layout, schemas []shred.Schema) (shred.Layout, error) {
	l := old
	l.Typed = column.Clone(old.Typed)
	l.Enums = slices.Clip(old.Enums)
	l.Plans = slices.Clone(old.Plans)
	changed := false
	history := sync.OnceValue(func() *history { return newHistory(old, schemas) })
	for _, s := range schemas {
		if s.Type == shred.JSON && !s.NamedOnly {
			l.PlainJSON = s.ID
		}
		if !l.Knows(s.ID) || slices.ContainsFunc(s.Messages, func(index []int) bool { return l.LacksMessage(s.ID, index) }) {
			before := len(l.Plans)
			if err := addSchema(&l, s, history()); err != nil {
				return old, err
			}
			changed = changed || len(l.Plans) > before
		}
		for i := range l.Plans {
			if p := &l.Plans[i]; p.SchemaID == s.ID && s.GUID != uuid.Nil && p.GUID != s.GUID {
				p.GUID = s.GUID
				changed = true
			}
		}
	}
	if !changed && l.PlainJSON == old.PlainJSON {
		return old, nil
	}
	l.Version++
	if len(old.Typed) == 0 && l.Extra {
		l.Edition = shred.Edition
	}
	return l, nil
}

// Check returns ErrInvalid for a schema that no table could be given, and for one with a field
// that is named like Tarn's own columns: a query for that would be answered from another column.
func Check(s shred.Schema) error {
	plans, err := parseSchema(new(shred.Layout), s)
	if errors.Is(err, ErrInvalid) {
		return err
	}
	for _, p := range plans {
		for _, f := range p.Root.Fields {
			if len(f.Name) <= shred.MaxNameBytes && strings.HasPrefix(column.FoldCase(f.Name), column.OwnPrefix) {
				return invalid(fmt.Errorf("the field name %q is reserved for the table's own columns", f.Name))
			}
		}
	}
	return nil
}

func addSchema(l *shred.Layout, s shred.Schema, h *history) error {
	plans, err := parseSchema(l, s)
	if err != nil {
		return err
	}
	limitFields(plans)
	b := newBinder(l, h)
	for _, p := range plans {
		p.SchemaID = s.ID
		if err := b.bindPlan(&p); err != nil {
			return err
		}
		l.Plans = append(l.Plans, p)
	}
	if !l.Extra {
		return b.awkward
	}
	return nil
}

// bindPlan ties a plan that has just been parsed to columns.
func (b *binder) bindPlan(p *shred.Plan) error {
	l := b.layout
	b.isJSON = p.Type == shred.JSON
	if l.Inferred != nil && p.Type == shred.JSON && p.Root.Wire != shred.WireBare {
		*l = l.Contest(toldApart(p.Root, l.Inferred)...)
		adopt(p.Root, l.Inferred)
	}
	_ = b.bindStruct(p.Root, &l.Typed, "") // a root needs no column
	if p.Root.Wire == shred.WireBare && len(p.Root.Fields) == 0 {
		// The whole value is no member, so it cannot be left over.
		p.Root = bare(jsonText(), shred.WireBare)
		if err := b.bindMember(p.Root.Fields[0], &l.Typed, "", map[string]use{}); err != nil {
			return err
		}
	}
	b.history.note(p.Root)
	if !l.Extra {
		p.Name = ""
	}
	p.Records = b.keepRecords(p.Root, p.Records)
	if b.planBytes > maxPlanBytes {
		return notTable("describing it takes more than %d bytes", maxPlanBytes)
	}
	return nil
}

// parseSchema returns the plans that l is to gain, not yet bound to columns.
func parseSchema(l *shred.Layout, s shred.Schema) ([]shred.Plan, error) {
	switch {
	case s.ID <= 0:
		return nil, invalid(fmt.Errorf("its id is %d", s.ID))
	case s.Type == shred.Avro || s.Type == "":
		return parseAvro(s)
	case s.Type == shred.JSON:
		return parseJSONSchema(s)
	case s.Type == shred.Protobuf:
		return parseProtobuf(l, s)
	}
	return nil, invalid(fmt.Errorf("unknown type %q", s.Type))
}

// An expansion bounds the walk that turns a schema into Fields. Named types
// are copied wherever they are used, so a short schema can be a vast table.
type expansion struct {
	fields int
	open   []string // the types being expanded; those without a name are ""
}

// enter must be followed by leave if it succeeds. If not, the type can have no columns here.
func (e *expansion) enter(name string) error {
	e.fields++
	switch {
	case name != "" && slices.Contains(e.open, name):
		return notTable("a type contains itself, and columns cannot recurse")
	case name != "" && e.fields > maxExpanded:
		return notTable("it has more than %d fields", MaxFields)
	case len(e.open) >= maxSchemaDepth:
		return notTable("it nests more than %d deep", maxSchemaDepth)
	}
	e.open = append(e.open, name)
	return nil
}

func (e *expansion) leave() { e.open = e.open[:len(e.open)-1] }

// bare makes a root of a field that is not a struct.
func bare(f *shred.Field, w shred.Wire) *shred.Field {
	f.Name = shred.BareName
	f.Whole = w == shred.WireBare
	return &shred.Field{Kind: column.Struct, Wire: w, Fields: []*shred.Field{f}}
}

func invalid(err error) error { return fmt.Errorf("%w: %v", ErrInvalid, err) }

func notTable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrNotTable, fmt.Sprintf(format, args...))
}
