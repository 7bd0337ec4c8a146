package evolve

import (
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func parseAvro(s shred.Schema) ([]shred.Plan, error) { return new(avroWalk).parse(s) }

func (w *avroWalk) parse(s shred.Schema) (_ []shred.Plan, err error) {
	// An event can name any schema of the registry for ever, so none may stop a node.
	defer func() {
		if cause := recover(); cause != nil {
			err = invalid(fmt.Errorf("it cannot be read: %v", cause))
		}
	}()

	var parser avroschema.Parser
	// A reference parses only after those that it uses, so go round until none is left.
	for waiting := slices.Clone(s.References); len(waiting) > 0; {
		var err error
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(r shred.Reference) bool {
			var reference *avro.Schema
			if reference, _, err = parser.Parse(r.Text); err == nil {
				w.references = append(w.references, reference)
			}
			return err == nil
		})
		if len(waiting) == before {
			return nil, invalid(err)
		}
	}
	parsed, _, err := parser.Parse(s.Text)
	if err != nil {
		return nil, invalid(err)
	}
	w.named = map[string]*shred.Field{}
	rootType, err := w.typeOf(parsed.Root(), "")
	if err != nil {
		return nil, err
	}
	// Confluent's serializers write a value whose whole schema is bytes as it is.
	rootType.Rest = parsed.Root().Type == "bytes"
	root := w.expand(rootType)
	root.Rest = rootType.Rest
	switch {
	case root.Wire == shred.WireEmpty:
		root = &shred.Field{Kind: column.Struct, Declared: root.Declared}
	case root.Kind != column.Struct || root.Wire == shred.WireUnion:
		root.SpareType = rootType
		root = bare(root, shred.WireNatural) // a record adds nothing to its field's encoding
	}
	return []shred.Plan{{Type: shred.Avro, Root: root, Records: w.records}}, nil
}

// An avroWalk first reads a schema's types, in which each record occurs once and may
// contain itself. It then expands them into the tree of Fields that columns need.
type avroWalk struct {
	expansion
	named   map[string]*shred.Field
	records []*shred.Field
	// declares asks for the declarations of named types and of fields.
	declares bool

	// These are for avro_keywords.go.
	references []*avro.Schema
	referred   map[string]*avro.SchemaNode // their named types, once one is needed
}

var avroPrimitives = map[string]shred.Field{
	"null":    {Kind: column.String, Wire: shred.WireNull},
	"boolean": {Kind: column.Boolean, Wire: shred.WireVarint},
	"int":     {Kind: column.Int, Wire: shred.WireZigzag},
	"long":    {Kind: column.Long, Wire: shred.WireZigzag},
	"float":   {Kind: column.Float, Wire: shred.WireFixed32},
	"double":  {Kind: column.Double, Wire: shred.WireFixed64},
	"string":  {Kind: column.String, Wire: shred.WireBytes},
	"bytes":   {Kind: column.Binary, Wire: shred.WireBytes},
	"fixed":   {Kind: column.Binary, Wire: shred.WireFixed},
	"enum":    {Kind: column.String, Wire: shred.WireEnum},
	"record":  {Kind: column.Struct},
	"error":   {Kind: column.Struct},
	"array":   {Kind: column.List},
	"map":     {Kind: column.Map},
	"union":   {Kind: column.Struct, Wire: shred.WireUnion},
}

// typeOf names the result after its type, which is what a union's branch needs.
func (w *avroWalk) typeOf(n *avro.SchemaNode, namespace string) (*shred.Field, error) {
	if usesNamedType(n) {
		return w.namedType(n.Type, namespace)
	}
	t := avroPrimitives[n.Type]
	t.Name = n.Type
	if n.Name != "" {
		name := avroschema.FullName(n.Namespace, n.Name)
		dot := strings.LastIndexByte(name, '.')
		namespace = name[:max(dot, 0)]
		t.Name = name[dot+1:]
		t.FullName = name
		t.TypeName = name
		w.named[name] = &t
	}
	if n.Name != "" && w.declares {
		t.Declared = &shred.Declaration{Names: []string{t.FullName}}
		for _, alias := range n.Aliases {
			t.Declared.Names = append(t.Declared.Names, avroschema.FullName(namespace, alias))
		}
	}
	t.Shown = annotated(n, &t)

	parent := &t
	var parts []*avro.SchemaNode
	switch {
	case t.Kind == column.Binary:
		t.Size = n.Size
	case t.Wire == shred.WireEnum:
		t.Fallback = n.EnumDefault
		t.Numbers, t.Symbols = shred.Enum{}, map[int32]string{}
		for i, symbol := range n.Symbols {
			t.Numbers[symbol] = int32(i)
			t.Symbols[int32(i)] = symbol
		}
	case t.Kind == column.List:
		parts = append(parts, n.Items)
	case t.Kind == column.Map:
		parts = append(parts, n.Values)
	case t.Wire == shred.WireUnion:
		for i := range n.Branches {
			parts = append(parts, &n.Branches[i])
		}
	case t.Kind == column.Struct:
		parent = &shred.Field{Kind: column.Struct}
		w.records = append(w.records, parent)
		t.Record = len(w.records)
		for i := range n.Fields {
			parts = append(parts, fieldType(&n.Fields[i]))
		}
	}

	for i, part := range parts {
		child, err := w.typeOf(part, namespace)
		if err != nil {
			return nil, err
		}
		if t.Record != 0 {
			child.Name = n.Fields[i].Name
		}
		if t.Record != 0 && w.declares {
			field := &n.Fields[i]
			child.Declared = &shred.Declaration{Names: append([]string{child.Name}, avroschema.Aliases(field)...), Defaulted: field.Default != nil}
			child.Declared.DefaultsToNull = field.HasDefault && field.Default == nil
			child.Declared.Field = func() *avro.SchemaField { return field }
		}
		parent.Fields = append(parent.Fields, child)
	}
	return new(t), nil
}

// expand returns the Fields for one use of a type.
func (w *avroWalk) expand(t *shred.Field) *shred.Field {
	if t.Shown != nil {
		shown := *t.Shown
		shown.Name = t.Name
		shown.Size = t.Size
		shown.Declared = t.Declared
		t = &shown
	}
	f := *t
	f.Fields = nil
	f.Record = 0
	f.Symbols = nil
	f.FullName = "" // only a branch goes by its type
	var name string
	if t.Record != 0 {
		name = fmt.Sprint("record ", t.Record)
	}
	f.Awkward = w.enter(name)
	if f.Awkward != nil {
		return &f
	}
	defer w.leave()

	switch {
	case t.Record != 0:
		for _, member := range w.records[t.Record-1].Fields {
			child := w.expand(member)
			child.SpareType = member
			f.Fields = append(f.Fields, child)
		}
		if len(f.Fields) == 0 {
			f.Kind, f.Wire = column.Boolean, shred.WireEmpty
		}
	case t.Kind == column.List:
		f.Fields = []*shred.Field{w.expand(t.Fields[0])}
		f.Fields[0].Name = "element"
	case t.Kind == column.Map:
		f.Fields = []*shred.Field{{Name: "key", Kind: column.String, Wire: shred.WireBytes}, w.expand(t.Fields[0])}
		f.Fields[1].Name = "value"
	case t.Wire == shred.WireUnion:
		w.expandBranches(&f, t)
	}
	return &f
}

func (w *avroWalk) expandBranches(union, t *shred.Field) {
	values := 0
	taken, uses := map[string]bool{}, map[string]int{}
	for _, branch := range t.Fields {
		uses[strings.ToLower(branch.Name)]++
	}
	for _, branch := range t.Fields {
		f := w.expand(branch)
		f.Branch = true
		f.FullName = branch.FullName
		f.Namesake = uses[strings.ToLower(branch.Name)] > 1
		// Types of different namespaces may share a name. One that grows too long gets no column anyway.
		for len(f.Name) <= shred.MaxNameBytes && taken[strings.ToLower(f.Name)] {
			f.Name += "_"
		}
		taken[strings.ToLower(f.Name)] = true
		union.Fields = append(union.Fields, f)
		if f.Wire != shred.WireNull {
			values++
		}
	}
	if values <= 1 {
		union.Kind, union.Wire = column.String, shred.WireOptional // the Kind matters only if it is always null
	}
}
