package evolve

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// WithCarried is Evolve for a schema that values carry, as Kafka Connect's JsonConverter writes it.
// It returns old if that has the schema, or takes no such schemas. The result must go to Relate.
func WithCarried(old shred.Layout, schema []byte) (shred.Layout, error) {
	digest := shred.DigestOf(schema)
	if !old.TakesCarried() || slices.ContainsFunc(old.Plans, func(p shred.Plan) bool { return bytes.Equal(p.Digest, digest) }) {
		return old, nil
	}
	payload, err := parseConnectSchema(schema)
	if err != nil {
		return old, invalid(err)
	}
	// Other JSON may well say "schema":{"type":"string"}. That must neither decide what a table is, nor take the name of all its rows' payloads.
	if payload.Kind != column.Struct {
		return old, notTable("it is no struct")
	}
	payload.Name = shred.PayloadMember
	text := jsonText()
	text.Name = shred.SchemaMember
	plan := shred.Plan{Type: shred.Connect, Digest: digest, Root: &shred.Field{Kind: column.Struct, Fields: []*shred.Field{text, payload}}}
	limitFields([]shred.Plan{plan})

	l := old
	l.Version++
	l.Typed = column.Clone(old.Typed)
	if len(old.Typed) == 0 {
		l.Edition = shred.Edition
	}
	if err := newBinder(&l, newHistory(old, nil)).bindPlan(&plan); err != nil {
		return old, err
	}
	l.Plans = append(slices.Clip(old.Plans), plan)
	return l, nil
}

// A connectNode is one type of such a schema. It is a map, since encoding/json would match a struct's names in any case.
type connectNode = map[string]any

func parseConnectSchema(text []byte) (*shred.Field, error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var root any
	if err := decoder.Decode(&root); err != nil {
		return nil, err
	}
	return connectField(root, 1)
}

// connectPrimitives are by the converter's names. Avro's are for looking up timeTypes.
var connectPrimitives = map[string]struct {
	shred.Field
	avro string
}{
	"boolean": {Field: shred.Field{Kind: column.Boolean}},
	"int8":    {Field: shred.Field{Kind: column.Int, Wire: shred.WireSigned, Size: 1}},
	"int16":   {Field: shred.Field{Kind: column.Int, Wire: shred.WireSigned, Size: 2}},
	"int32":   {Field: shred.Field{Kind: column.Int, Wire: shred.WireSigned, Size: 4}, avro: "int"},
	"int64":   {Field: shred.Field{Kind: column.Long, Wire: shred.WireSigned, Size: 8}, avro: "long"},
	"float":   {Field: shred.Field{Kind: column.Float}},
	"double":  {Field: shred.Field{Kind: column.Double}},
	"string":  {Field: shred.Field{Kind: column.String}},
	"bytes":   {Field: shred.Field{Kind: column.Binary}},
}

func connectField(schema any, depth int) (*shred.Field, error) {
	n, _ := schema.(connectNode)
	f, err := connectType(n, depth)
	if err != nil {
		return nil, err
	}
	if f.ColumnType().Nested() && (depth >= maxSchemaDepth || len(f.Fields) == 0) {
		f = jsonText()
	}
	f.StoredUnit = f.Unit
	f.Nullable = n["optional"] == true
	if n["default"] != nil {
		f.Default, err = json.Marshal(n["default"])
		f.Default = append(f.Default, ' ') // a number at the very end may have been cut short
	}
	f.Required = !f.Nullable && f.Default == nil
	return f, err
}

func connectType(n connectNode, depth int) (*shred.Field, error) {
	typ, _ := n["type"].(string)
	switch typ {
	case "struct":
		return connectStruct(n, depth)
	case "array":
		element, err := connectField(n["items"], depth+1)
		if err != nil {
			return nil, err
		}
		element.Name = "element"
		return &shred.Field{Kind: column.List, Fields: []*shred.Field{element}}, nil
	case "map":
		return connectMap(n, depth)
	}
	return connectPrimitive(n, typ)
}

func connectStruct(n connectNode, depth int) (*shred.Field, error) {
	members, ok := n["fields"].([]any)
	if !ok {
		return nil, errors.New("a struct has no array of fields")
	}
	f := &shred.Field{Kind: column.Struct}
	byName := map[string]*shred.Field{}
	for _, member := range members {
		child, err := connectField(member, depth+1)
		if err != nil {
			return nil, err
		}
		child.Name, ok = member.(connectNode)["field"].(string)
		if !ok || byName[child.Name] != nil {
			return nil, errors.New("a field has no name, or another's")
		}
		byName[child.Name] = child
		f.Fields = append(f.Fields, child)
	}
	if n["name"] == variableScaleDecimal && len(byName) == 2 && byName["scale"] != nil && byName["value"] != nil {
		return new(decimalText(shred.WireScaledDigits)), nil
	}
	return f, nil
}

func connectMap(n connectNode, depth int) (*shred.Field, error) {
	_, keyErr := connectField(n["keys"], depth+1)
	value, err := connectField(n["values"], depth+1)
	if err := errors.Join(keyErr, err); err != nil {
		return nil, err
	}
	if n["keys"].(connectNode)["type"] != "string" { // it is an array of pairs
		return jsonText(), nil
	}
	value.Name = "value"
	return &shred.Field{Kind: column.Map, Fields: []*shred.Field{{Name: "key", Kind: column.String}, value}}, nil
}

func connectPrimitive(n connectNode, typ string) (*shred.Field, error) {
	plain, ok := connectPrimitives[typ]
	if !ok {
		return nil, fmt.Errorf("unknown type %q", typ)
	}
	name, _ := n["name"].(string)
	if !isConnectName(name) {
		return &plain.Field, nil
	}
	if f, ok := timeTypes[plain.avro+" "+name]; ok {
		if f.Wire == shred.WireZigzag {
			f.Wire = shred.WireCount
		}
		return &f, nil
	}
	switch {
	case typ == "int32" && name == connectTime:
		return new(clockField(3)), nil
	case typ == "string" && name == zonedTimestamp:
		return &shred.Field{Kind: column.TimestampTZ}, nil
	case typ == "bytes" && name == connectDecimal:
		parameters, _ := n["parameters"].(connectNode)
		scale, ok := integerProperty(parameters["scale"])
		if !ok {
			return nil, errors.New("a decimal has no scale")
		}
		precision, ok := integerProperty(parameters["connect.decimal.precision"])
		if !ok || precision <= 0 {
			precision = unknownPrecision
		} else if precision == unknownPrecision { // here it means what it says
			precision++
		}
		return decimalField(&plain.Field, precision, scale), nil
	case shred.IsNumber(plain.Kind): // a year, or a duration
		plain.Unit = name
	}
	return &plain.Field, nil
}
