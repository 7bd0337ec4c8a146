package shred

import (
	"slices"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/column"
)

func parseAvro(s Schema) ([]Plan, error) {
	var cache avro.SchemaCache
	// A reference parses only after those that it uses, so go round until none is left.
	for waiting := slices.Clone(s.References); len(waiting) > 0; {
		var err error
		before := len(waiting)
		waiting = slices.DeleteFunc(waiting, func(r Reference) bool {
			_, err = cache.Parse(r.Text)
			return err == nil
		})
		if len(waiting) == before {
			return nil, invalid(err)
		}
	}
	parsed, err := cache.Parse(s.Text)
	if err != nil {
		return nil, invalid(err)
	}
	w := avroWalk{named: map[string]*avro.SchemaNode{}}
	root, err := w.field(parsed.Root(), "")
	switch {
	case err != nil:
		return nil, err
	case root.Wire == wireEmpty:
		root = &Field{Kind: column.Struct}
	case root.Kind != column.Struct || root.Wire == wireUnion:
		root = bare(root, wireNatural) // a record adds nothing to its field's encoding
	}
	return []Plan{{Type: Avro, Root: root}}, nil
}

type avroWalk struct {
	expansion
	named map[string]*avro.SchemaNode
}

var avroPrimitives = map[string]Field{
	"null":    {Kind: column.String, Wire: wireNull},
	"boolean": {Kind: column.Boolean, Wire: wireVarint},
	"int":     {Kind: column.Int, Wire: wireZigzag},
	"long":    {Kind: column.Long, Wire: wireZigzag},
	"float":   {Kind: column.Float, Wire: wireFixed32},
	"double":  {Kind: column.Double, Wire: wireFixed64},
	"string":  {Kind: column.String, Wire: wireBytes},
	"bytes":   {Kind: column.Binary, Wire: wireBytes},
	"fixed":   {Kind: column.Binary, Wire: wireFixed},
	"enum":    {Kind: column.String, Wire: wireEnum},
	"record":  {Kind: column.Struct},
	"error":   {Kind: column.Struct},
	"array":   {Kind: column.List},
	"map":     {Kind: column.Map},
	"union":   {Kind: column.Struct, Wire: wireUnion},

	"int date":                    {Kind: column.Date, Wire: wireZigzag},
	"long timestamp-millis":       {Kind: column.TimestampTZ, Wire: wireMillis},
	"long timestamp-micros":       {Kind: column.TimestampTZ, Wire: wireZigzag},
	"long local-timestamp-millis": {Kind: column.Timestamp, Wire: wireMillis},
	"long local-timestamp-micros": {Kind: column.Timestamp, Wire: wireZigzag},
}

// field names the result after its type, which is what a union's branch needs.
func (w *avroWalk) field(n *avro.SchemaNode, namespace string) (*Field, error) {
	if _, ok := avroPrimitives[n.Type]; !ok {
		name := n.Type
		if n = w.named[fullName(namespace, name)]; n == nil {
			n = w.named[name]
		}
		if n == nil {
			return nil, notTable("the type %s cannot be found", name)
		}
	}
	f, ok := avroPrimitives[n.Type+" "+n.LogicalType]
	if !ok {
		f = avroPrimitives[n.Type]
	}
	f.Name = n.Type
	var name string
	if n.Name != "" {
		name = fullName(n.Namespace, n.Name)
		dot := strings.LastIndexByte(name, '.')
		w.named[name], namespace, f.Name = n, name[:max(dot, 0)], name[dot+1:]
	}
	if err := w.enter(name); err != nil {
		return nil, err
	}
	defer w.leave()

	switch {
	case f.Kind == column.Binary:
		if f.Size = n.Size; n.LogicalType == "decimal" && 0 < n.Precision && n.Precision <= column.MaxPrecision {
			f.Kind, f.precision, f.scale = column.Decimal, n.Precision, n.Scale
		}
	case f.Wire == wireEnum:
		f.symbols = Enum{}
		for i, symbol := range n.Symbols {
			f.symbols[symbol] = int32(i)
		}
	case f.Kind == column.List:
		return &f, w.addChild(&f, "element", n.Items, namespace)
	case f.Kind == column.Map:
		f.Fields = []*Field{{Name: "key", Kind: column.String, Wire: wireBytes}}
		return &f, w.addChild(&f, "value", n.Values, namespace)
	case f.Wire == wireUnion:
		return &f, w.addBranches(&f, n, namespace)
	case f.Kind == column.Struct:
		for i := range n.Fields {
			if err := w.addChild(&f, n.Fields[i].Name, &n.Fields[i].Type, namespace); err != nil {
				return nil, err
			}
		}
		if len(f.Fields) == 0 {
			f.Kind, f.Wire = column.Boolean, wireEmpty
		}
	}
	return &f, nil
}

func (w *avroWalk) addChild(parent *Field, name string, n *avro.SchemaNode, namespace string) error {
	f, err := w.field(n, namespace)
	if err == nil {
		f.Name, parent.Fields = name, append(parent.Fields, f)
	}
	return err
}

func (w *avroWalk) addBranches(union *Field, n *avro.SchemaNode, namespace string) error {
	values := 0
	for i := range n.Branches {
		f, err := w.field(&n.Branches[i], namespace)
		if err != nil {
			return err
		}
		// Types of different namespaces may share a name.
		for slices.ContainsFunc(union.Fields, func(other *Field) bool { return strings.EqualFold(other.Name, f.Name) }) {
			f.Name += "_"
		}
		if union.Fields = append(union.Fields, f); f.Wire != wireNull {
			values++
		}
	}
	if values <= 1 {
		union.Kind, union.Wire = column.String, wireOptional // the Kind matters only if it is always null
	}
	return nil
}

func fullName(namespace, name string) string {
	if namespace == "" || strings.Contains(name, ".") {
		return name
	}
	return namespace + "." + name
}
