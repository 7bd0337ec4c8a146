package shred

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/google/uuid"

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

	// Version orders the versions of the topic's subject. It is 0 for a schema from elsewhere, and
	// may be for a deleted one. Only Relate needs it.
	Version int
	// Elsewhere says that it has never been in the topic's subject, so that its id must tell its place. Only Relate needs it.
	Elsewhere bool
	// OrderID, if set, tells that place in the id's stead, since the ids in its own subject may be out of order.
	OrderID int
	// FormerVersions are the places that it had before it was deleted and registered again.
	FormerVersions []int
	// PrecedesForgotten says that the registry may have forgotten versions that came after it. Only Relate needs it.
	PrecedesForgotten bool
	// NamedOnly is for a schema from outside the topic's subject. It describes only the values that name it.
	NamedOnly bool
	// GUID, if set, lets events name the schema by that too. It needs Layout.Extra.
	GUID uuid.UUID
	// Messages are the indexes by which Protobuf values have named theirs. Each gets a plan, even
	// if the layout has the schema already. They need Layout.Extra.
	Messages [][]int
	// NoGuesses has each message of a file with several wait until a value names it, unless
	// an earlier version of it has a plan. It needs Layout.Extra.
	NoGuesses bool
	// TooDear, if set, is asked before an Avro schema that the layout has is parsed again.
	// A release without bounds may have planned one that would take all of a node's memory.
	TooDear func() bool
}

// A Reference is a schema under the name by which another imports it.
type Reference struct{ Name, Text string }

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
	maxNameBytes   = 255

	// bareName names the column of a schema that is not a record or object.
	bareName = "value"
)

// reservedNames are engines' own metadata columns. A table with one of them is refused or misread.
// They keep only new columns out: one that a table has already goes on being filled.
var reservedNames = []string{
	"_partition", "_file", "_pos", "_deleted", "_spec_id", "_row_id", "_last_updated_sequence_number", // Spark
	"$partition", "$path", "$file_modified_time", "$row_id", "$last_updated_sequence_number", // Trino
	"__filename", "__fragment_index", "__batch_index", "__last_in_fragment", // PyArrow, and so PyIceberg
}

// Evolve returns old with all the schemas that it lacks. The earlier ones have the first
// choice of names, and values that are not framed follow the last JSON Schema. Those that
// old has should be given too: they tell more of what its columns mean than its plans do.
// The Version rises by one if anything changed. old is left as it was.
func Evolve(old Layout, schemas []Schema) (Layout, error) {
	l, err := evolve(old, schemas)
	if err != nil || !old.isDerived() || l.oddities(old) == 0 {
		return l, err
	}
	// A repair has derived old from table files, which do not tell whether city is text and city_json is
	// JSON, or the other way round. The order in which the columns were made is one that explains them all.
	oldestFirst := slices.SortedStableFunc(slices.Values(schemas), func(a, b Schema) int { return cmp.Compare(a.ID, b.ID) })
	if replayed, err := evolve(old, oldestFirst); err == nil && replayed.oddities(old) < l.oddities(old) {
		replayed.PlainJSON = l.PlainJSON
		return replayed, nil
	}
	return l, nil
}

// oddities counts the signs that l's plans are not those that made old's columns: further
// columns, and JSON text under a name that is made up for plain text.
func (l Layout) oddities(old Layout) int {
	count := column.LastID(l.Typed) - column.LastID(old.Typed)
	var visit func(fields []*Field, columns []column.Column)
	visit = func(fields []*Field, columns []column.Column) {
		for _, f := range fields {
			i := slices.IndexFunc(columns, func(c column.Column) bool { return c.ID == f.Column })
			if i < 0 {
				continue
			}
			if f.Wire == wireText && columns[i].Name == f.Name+"_string" {
				count++
			}
			visit(f.Fields, columns[i].Children)
		}
	}
	for _, p := range l.Plans {
		if p.Type == JSON {
			visit(p.Root.Fields, l.Typed)
		}
	}
	return count
}

func evolve(old Layout, schemas []Schema) (Layout, error) {
	l := old
	l.Typed = column.Clone(old.Typed)
	l.Enums = slices.Clip(old.Enums)
	l.Plans = slices.Clone(old.Plans)
	changed := false
	history := sync.OnceValue(func() *history { return newHistory(old, schemas) })
	for _, s := range schemas {
		if s.Type == JSON && !s.NamedOnly {
			l.PlainJSON = s.ID
		}
		if !l.Knows(s.ID) || slices.ContainsFunc(s.Messages, func(index []int) bool { return l.LacksMessage(s.ID, index) }) {
			before := len(l.Plans)
			if err := l.add(s, history()); err != nil {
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
		l.Edition = Edition
	}
	return l, nil
}

// Check returns ErrInvalid for a schema that no table could be given, and for one with a field
// that is named like Tarn's own columns: a query for that would be answered from another column.
func Check(s Schema) error {
	plans, err := new(Layout).parse(s)
	if errors.Is(err, ErrInvalid) {
		return err
	}
	for _, p := range plans {
		for _, f := range p.Root.Fields {
			if len(f.Name) <= maxNameBytes && strings.HasPrefix(column.FoldCase(f.Name), column.OwnPrefix) {
				return invalid(fmt.Errorf("the field name %q is reserved for the table's own columns", f.Name))
			}
		}
	}
	return nil
}

func (l *Layout) add(s Schema, h *history) error {
	plans, err := l.parse(s)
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
func (b *binder) bindPlan(p *Plan) error {
	l := b.layout
	b.isJSON = p.Type == JSON
	if l.Inferred != nil && p.Type == JSON && p.Root.Wire != wireBare {
		adopt(p.Root, l.Inferred)
	}
	_ = b.bindStruct(p.Root, &l.Typed, "") // a root needs no column
	if p.Root.Wire == wireBare && len(p.Root.Fields) == 0 {
		// The whole value is no member, so it cannot be left over.
		p.Root = bare(jsonText(), wireBare)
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

// parse returns the plans that l is to gain, not yet bound to columns.
func (l *Layout) parse(s Schema) ([]Plan, error) {
	switch {
	case s.ID <= 0:
		return nil, invalid(fmt.Errorf("its id is %d", s.ID))
	case s.Type == Avro || s.Type == "":
		return parseAvro(s)
	case s.Type == JSON:
		return parseJSONSchema(s)
	case s.Type == Protobuf:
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
func bare(f *Field, w wire) *Field {
	f.Name = bareName
	f.whole = w == wireBare
	return &Field{Kind: column.Struct, Wire: w, Fields: []*Field{f}}
}

func invalid(err error) error { return fmt.Errorf("%w: %v", ErrInvalid, err) }

func notTable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrNotTable, fmt.Sprintf(format, args...))
}
