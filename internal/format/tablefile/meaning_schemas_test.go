package tablefile

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/bufbuild/protocompile"
	"github.com/twmb/avro"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// A model is a type that changes as users change theirs, in one language.
type model struct {
	kind     string
	name     string   // as a member
	typeName string   // of a record or a message
	number   int      // as a Protobuf field
	parts    []*model // members, branches, or the one element

	aliases  []string // its earlier names
	fallback int      // if it is an Avro field with a default, the number in that
}

var modelScalars = map[shred.Type][]string{
	shred.JSON:     {"int", "int", "double", "string", "string", "either", "any"},
	shred.Avro:     {"int", "long", "float", "double", "string", "time-millis", "time-micros"},
	shred.Protobuf: {"int", "long", "double", "string"},
}

// modelNames has some that Tarn makes up for a second column.
var modelNames = []string{"a", "b", "c", "d", "a_double", "a_json", "a_string", "b_long"}

// firstFallback is above the number of any scalar that is planted.
const firstFallback = 1_000_000

// A modeler makes models, and values in which every scalar has a number of its own.
type modeler struct {
	*generator
	language shred.Type
	serial   int
	// renaming renames members and gives them defaults. No name is then used twice.
	renaming bool
	// planted has the path of each scalar of the latest value. In it a union's branch
	// and a time's unit begin with a colon.
	planted map[int][]string
}

func (m *modeler) next() int {
	m.serial++
	return m.serial
}

func (m *modeler) anyModel(depth int) *model {
	if depth == 0 || !m.oneIn(3) {
		return &model{kind: m.scalarKind()}
	}
	switch kind := pick(m.generator, "struct", "struct", "list", "map", "union"); {
	case kind == "list" || kind == "map":
		element := m.anyModel(depth - 1)
		if m.language == shred.Protobuf && (element.kind == "list" || element.kind == "map") {
			return element
		}
		return &model{kind: kind, parts: []*model{element}}
	case kind == "union" && m.language == shred.Avro:
		return &model{kind: kind, parts: []*model{m.branch(depth), m.branch(depth)}}
	}
	return m.structModel(depth)
}

// branch has a short name that others are likely to share.
func (m *modeler) branch(depth int) *model {
	t := m.structModel(depth)
	t.typeName = m.uniqueName("space") + pick(m.generator, ".Event", ".Event", ".Other")
	return t
}

func (m *modeler) structModel(depth int) *model {
	t := &model{kind: "struct", typeName: m.uniqueName("T")}
	for range 1 + m.IntN(4) {
		m.addMember(t, depth)
	}
	return t
}

func (m *modeler) addMember(t *model, depth int) {
	member := m.anyModel(max(depth-1, 0))
	member.name, member.number = pick(m.generator, modelNames...), m.next()
	if m.renaming {
		member.name = fmt.Sprint("f", member.number, "x")
		if m.language == shred.Avro && member.kind != "union" && m.oneIn(2) {
			member.fallback = firstFallback + member.number
		}
	}
	if !slices.ContainsFunc(t.parts, func(other *model) bool { return other.name == member.name }) {
		t.parts = slices.Insert(t.parts, m.IntN(len(t.parts)+1), member)
	}
}

// changed returns t with a change here and there. It need not be a compatible one.
func (m *modeler) changed(t *model, depth int) *model {
	next := *t
	next.parts = nil
	for _, part := range t.parts {
		next.parts = append(next.parts, m.changed(part, max(depth-1, 0)))
	}
	switch {
	case !m.oneIn(3):
	case t.kind == "struct" && len(t.parts) > 1 && m.oneIn(2):
		i := m.IntN(len(t.parts))
		next.parts = slices.Delete(next.parts, i, i+1)
	case m.language == shred.JSON && m.oneIn(6):
		next.kind, next.parts = "any", nil
	case t.kind == "struct":
		m.addMember(&next, depth)
	case t.kind == "union":
		next.parts = slices.Insert(next.parts, m.IntN(len(t.parts)+1), m.branch(depth))
	case t.kind == "any":
		other := m.anyModel(depth)
		next.kind, next.parts = other.kind, other.parts
	case len(t.parts) == 0:
		next.kind = m.scalarKind()
	}
	if m.renaming && t.name != "" && m.oneIn(5) {
		next.aliases = append(slices.Clip(t.aliases), t.name)
		next.name = fmt.Sprint(m.stem(t.name), "_as", m.next())
	}
	return &next
}

func (m *modeler) scalarKind() string {
	kinds := modelScalars[m.language]
	if m.renaming { // a library that resolves a time does not tell its unit
		kinds = slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool { return strings.HasPrefix(kind, "time") })
	}
	return pick(m.generator, kinds...)
}

// stem returns the part of a member's name that it always keeps.
func (m *modeler) stem(name string) string {
	stem, _, _ := strings.Cut(name, "_as")
	return stem
}

// plant returns the number for a new scalar.
func (m *modeler) plant(path []string, more ...string) int {
	n := m.next()
	m.planted[n] = slices.Concat(path, more)
	return n
}

// entries calls add for each element of a list or a map, with its key.
func (m *modeler) entries(t *model, path []string, add func(key string, path []string)) {
	for i := range m.IntN(3) {
		key := fmt.Sprint(i)
		if t.kind == "map" {
			key = modelNames[i]
		}
		add(key, append(slices.Clip(path), key))
	}
}

// JSON

func (t *model) jsonSchema(closed bool) string {
	switch t.kind {
	case "list":
		return `{"type":"array","items":` + t.parts[0].jsonSchema(closed) + `}`
	case "map":
		return `{"type":"object","additionalProperties":` + t.parts[0].jsonSchema(closed) + `}`
	case "struct":
		var properties []string
		for _, member := range t.parts {
			properties = append(properties, fmt.Sprintf("%q:%s", member.name, member.jsonSchema(closed)))
		}
		return fmt.Sprintf(`{"type":"object","properties":{%s},"additionalProperties":%t}`, strings.Join(properties, ","), !closed)
	}
	return map[string]string{
		"int": `{"type":"integer"}`, "double": `{"type":"number"}`, "string": `{"type":"string"}`,
		"either": `{"type":["string","integer"]}`, "any": `{}`,
	}[t.kind]
}

func (m *modeler) json(t *model, path []string) string {
	var parts []string
	switch t.kind {
	case "int":
		return fmt.Sprint(m.plant(path))
	case "double":
		return fmt.Sprint(m.plant(path), pick(m.generator, "", ".5"))
	case "string":
		return fmt.Sprintf(`"s%d"`, m.plant(path))
	case "either":
		return m.json(&model{kind: pick(m.generator, "int", "string")}, path)
	case "any":
		return m.json(m.anyModel(1), path)
	case "list":
		m.entries(t, path, func(_ string, path []string) { parts = append(parts, m.json(t.parts[0], path)) })
		return "[" + strings.Join(parts, ",") + "]"
	case "map":
		m.entries(t, path, func(key string, path []string) { parts = append(parts, `"`+key+`":`+m.json(t.parts[0], path)) })
	case "struct":
		for _, member := range t.parts {
			if !m.oneIn(6) {
				parts = append(parts, `"`+member.name+`":`+pick(m.generator, "", " ")+m.json(member, append(slices.Clip(path), member.name)))
			}
		}
	}
	return "{" + strings.Join(parts, ",") + "}"
}

// Avro

func (t *model) avroSchema() string {
	var parts []string
	switch t.kind {
	case "time-millis":
		return `{"type":"int","logicalType":"time-millis"}`
	case "time-micros":
		return `{"type":"long","logicalType":"time-micros"}`
	case "list":
		return `{"type":"array","items":` + t.parts[0].avroSchema() + `}`
	case "map":
		return `{"type":"map","values":` + t.parts[0].avroSchema() + `}`
	case "union":
		for _, branch := range t.parts {
			parts = append(parts, branch.avroSchema())
		}
		return `["null",` + strings.Join(parts, ",") + `]`
	case "struct":
		for _, member := range t.parts {
			schema, fallback := member.avroSchema(), "null"
			if member.fallback != 0 {
				fallback = member.avroDefault(member.fallback)
			} else if member.kind != "union" {
				schema = `["null",` + schema + `]`
			}
			aliases := must(json.Marshal(append([]string{}, member.aliases...)))
			parts = append(parts, fmt.Sprintf(`{"name":%q,"aliases":%s,"type":%s,"default":%s}`, member.name, aliases, schema, fallback))
		}
		return fmt.Sprintf(`{"type":"record","name":%q,"fields":[%s]}`, t.typeName, strings.Join(parts, ","))
	}
	return `"` + t.kind + `"`
}

func (t *model) avroDefault(n int) string {
	switch t.kind {
	case "string":
		return fmt.Sprintf(`"s%d"`, n)
	case "list":
		return "[" + t.parts[0].avroDefault(n) + "," + t.parts[0].avroDefault(n) + "]"
	case "map":
		return `{"k":` + t.parts[0].avroDefault(n) + "}"
	case "struct":
		return "{}" // each member has its own
	case "union":
		return "null"
	}
	return fmt.Sprint(n)
}

func (m *modeler) avro(dst []byte, t *model, path []string) []byte {
	text := func(s string) { dst = append(binary.AppendVarint(dst, int64(len(s))), s...) }
	switch t.kind {
	case "int", "long":
		return binary.AppendVarint(dst, int64(m.plant(path)))
	case "time-millis", "time-micros":
		return binary.AppendVarint(dst, int64(m.plant(path, ":"+t.kind)))
	case "float":
		return le.AppendUint32(dst, math.Float32bits(float32(m.plant(path))))
	case "double":
		return le.AppendUint64(dst, math.Float64bits(float64(m.plant(path))))
	case "string":
		text(fmt.Sprint("s", m.plant(path)))
	case "list", "map":
		m.entries(t, path, func(key string, path []string) {
			dst = binary.AppendVarint(dst, 1)
			if t.kind == "map" {
				text(key)
			}
			dst = m.avro(dst, t.parts[0], path)
		})
		return binary.AppendVarint(dst, 0)
	case "union":
		i := m.IntN(len(t.parts))
		return m.avro(binary.AppendVarint(dst, int64(1+i)), t.parts[i], append(slices.Clip(path), ":"+t.parts[i].typeName))
	case "struct":
		for _, member := range t.parts {
			if member.kind != "union" && member.fallback == 0 {
				dst = binary.AppendVarint(dst, 1)
			}
			dst = m.avro(dst, member, append(slices.Clip(path), member.name))
		}
	}
	return dst
}

// Protobuf

// protobufType returns t's name, and adds the messages that it needs.
func (t *model) protobufType(messages map[string]string) string {
	switch t.kind {
	case "list":
		return "repeated " + t.parts[0].protobufType(messages)
	case "map":
		return "map<string," + t.parts[0].protobufType(messages) + ">"
	case "struct":
		text := "message " + t.typeName + " {"
		for _, member := range t.parts {
			text += fmt.Sprintf(" %s %s = %d;", member.protobufType(messages), member.name, member.number)
		}
		messages[t.typeName] = text + " }"
		return t.typeName
	}
	return map[string]string{"int": "int32", "long": "int64", "double": "double", "string": "string"}[t.kind]
}

func (m *modeler) protobufMessage(t *model, path []string) (message []byte) {
	for _, member := range t.parts {
		message = append(message, m.protobufField(member.number, member, append(slices.Clip(path), member.name))...)
	}
	return message
}

func (m *modeler) protobufField(number int, t *model, path []string) (field []byte) {
	switch t.kind {
	case "int", "long":
		return varintField(number, uint64(m.plant(path)))
	case "double":
		return le.AppendUint64(protowire.AppendTag(nil, protowire.Number(number), protowire.Fixed64Type), math.Float64bits(float64(m.plant(path))))
	case "string":
		return bytesField(number, fmt.Append(nil, "s", m.plant(path)))
	case "struct":
		return bytesField(number, m.protobufMessage(t, path))
	}
	m.entries(t, path, func(key string, path []string) {
		if t.kind == "list" {
			field = append(field, m.protobufField(number, t.parts[0], path)...)
		} else {
			field = append(field, bytesField(number, append(bytesField(1, []byte(key)), m.protobufField(2, t.parts[0], path)...))...)
		}
	})
	return field
}

// Other people's decoders

// decoderFor returns what a stock library makes of a schema's values, as maps, slices and scalars.
func decoderFor(t failer, schema shred.Schema, message string) func(body []byte) any {
	switch schema.Type {
	case shred.Avro:
		parsed := must(avro.Parse(schema.Text))
		return func(body []byte) (value any) {
			_, err := parsed.Decode(body, &value)
			check(t, err)
			return value
		}
	case shred.Protobuf:
		source := protocompile.SourceAccessorFromMap(map[string]string{"schema": schema.Text})
		files := must((&protocompile.Compiler{Resolver: &protocompile.SourceResolver{Accessor: source}}).Compile(context.Background(), "schema"))
		return func(body []byte) any {
			value := dynamicpb.NewMessage(files[0].Messages().ByName(protoreflect.Name(message)))
			check(t, proto.Unmarshal(body, value))
			return plainProtobuf(protoreflect.ValueOfMessage(value))
		}
	}
	return func(body []byte) (value any) {
		check(t, json.Unmarshal(body, &value))
		return value
	}
}

// resolverFor returns what a stock library that has the reader's schema makes of the writer's values, or nil if it refuses them.
func resolverFor(t failer, writer, reader version) func(body []byte) any {
	if reader.schema.Type != shred.Avro {
		return reader.decode
	}
	resolved, err := avro.Resolve(must(avro.Parse(writer.schema.Text)), must(avro.Parse(reader.schema.Text)))
	if err != nil {
		return nil
	}
	return func(body []byte) (value any) {
		_, err := resolved.Decode(body, &value)
		check(t, err)
		return value
	}
}

func plainProtobuf(value protoreflect.Value) any {
	members := map[string]any{}
	switch v := value.Interface().(type) {
	case protoreflect.Message:
		for field, member := range v.Range {
			members[string(field.Name())] = plainProtobuf(member)
		}
	case protoreflect.Map:
		for key, member := range v.Range {
			members[key.String()] = plainProtobuf(member)
		}
	case protoreflect.List:
		for i := range v.Len() {
			members[fmt.Sprint(i)] = plainProtobuf(v.Get(i))
		}
	default:
		return v
	}
	return members
}

// eachScalar finds the numbers that were planted in a decoded value.
func eachScalar(value any, path []string, found func(n int, path []string)) {
	switch v := value.(type) {
	case nil:
	case map[string]any:
		for name, member := range v {
			eachScalar(member, append(slices.Clip(path), name), found)
		}
	case []any:
		for i, element := range v {
			eachScalar(element, append(slices.Clip(path), fmt.Sprint(i)), found)
		}
	case time.Duration: // the two units cannot be told apart here, and the wrong number is not planted
		found(int(v.Milliseconds()), path)
		found(int(v.Microseconds()), path)
	default:
		var n float64
		if _, err := fmt.Sscan(strings.TrimPrefix(fmt.Sprint(v), "s"), &n); err == nil && n != 0 {
			found(int(n), path)
		}
	}
}
