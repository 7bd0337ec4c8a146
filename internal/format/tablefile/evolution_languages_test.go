package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// maxSeconds keeps times within some eight thousand years of 1970.
const maxSeconds = 250e9

// Avro

// maxAvroBytes is where a value is cut short, which is one more kind of damage.
const maxAvroBytes = 4000

// nullable reports whether t has a null already, since Avro's unions do not nest.
func nullable(t *randomType) bool { return t.kind == "option" || t.kind == "union" || t.kind == "null" }

func (g *generator) avroSchema(t *randomType) string {
	switch t.kind {
	case "bool":
		return `"boolean"`
	case "sint32":
		return `"int"`
	case "uint64":
		return `"long"`
	case "any":
		return `"string"`
	case "enum":
		symbols := []string{`["A","B","C"]`, `["C","A","B"]`, `["B","A","Z"]`}[t.variant%3]
		return fmt.Sprintf(`{"type":"enum","name":%q,"symbols":%s}`, g.uniqueName("E"), symbols)
	case "date":
		return `{"type":"int","logicalType":"date"}`
	case "time":
		return fmt.Sprintf(`{"type":"long","logicalType":"timestamp-%s"}`, []string{"millis", "micros"}[t.variant%2])
	case "decimal":
		return fmt.Sprintf(`{"type":"bytes","logicalType":"decimal","precision":%d,"scale":0}`, t.size)
	case "fixed":
		logical := ""
		if t.variant%2 == 1 {
			logical = fmt.Sprintf(`,"logicalType":"decimal","precision":%d`, min(38, 2*t.size))
		}
		return fmt.Sprintf(`{"type":"fixed","name":%q,"size":%d%s}`, g.uniqueName("F"), t.size, logical)
	case "list":
		return `{"type":"array","items":` + g.avroSchema(t.element()) + `}`
	case "map":
		return `{"type":"map","values":` + g.avroSchema(t.element()) + `}`
	case "option":
		if nullable(t.element()) {
			return g.avroSchema(t.element())
		}
		return `["null",` + g.avroSchema(t.element()) + `]`
	case "union":
		var branches []string
		for _, m := range t.members {
			branches = append(branches, g.avroSchema(m.randomType))
		}
		return "[" + strings.Join(branches, ",") + "]"
	case "struct", "empty":
		var fields []string
		for _, m := range t.members {
			fields = append(fields, fmt.Sprintf(`{"name":%q,"type":%s}`, m.name, g.avroSchema(m.randomType)))
		}
		return fmt.Sprintf(`{"type":"record","name":%q,"fields":[%s]}`, g.uniqueName("R"), strings.Join(fields, ","))
	}
	return `"` + t.kind + `"`
}

func (g *generator) appendAvro(dst []byte, t *randomType) []byte {
	if len(dst) > maxAvroBytes {
		return dst
	}
	switch t.kind {
	case "bool":
		return append(dst, byte(g.IntN(2)))
	case "int", "sint32", "date":
		return binary.AppendVarint(dst, int64(int32(g.number())))
	case "long", "uint64", "time":
		return binary.AppendVarint(dst, g.number())
	case "float":
		return le.AppendUint32(dst, uint32(g.number()))
	case "double":
		return le.AppendUint64(dst, uint64(g.number()))
	case "string", "bytes", "any":
		text := g.text()
		return append(binary.AppendVarint(dst, int64(len(text))), text...)
	case "enum":
		return binary.AppendVarint(dst, g.Int64N(3))
	case "decimal":
		size := 1 + g.IntN(t.size/2+1)
		return g.appendUnscaled(binary.AppendVarint(dst, int64(size)), size)
	case "fixed":
		return g.appendUnscaled(dst, t.size)
	case "list", "map":
		return g.appendAvroBlocks(dst, t)
	case "option":
		if nullable(t.element()) {
			return g.appendAvro(dst, t.element())
		}
		if g.oneIn(3) {
			return binary.AppendVarint(dst, 0)
		}
		return g.appendAvro(binary.AppendVarint(dst, 1), t.element())
	case "union":
		branch := g.IntN(len(t.members))
		return g.appendAvro(binary.AppendVarint(dst, int64(branch)), t.members[branch].randomType)
	}
	for _, m := range t.members {
		dst = g.appendAvro(dst, m.randomType)
	}
	return dst
}

// appendUnscaled appends a big-endian number, any part of which only extends its sign.
func (g *generator) appendUnscaled(dst []byte, size int) []byte {
	sign, padding := pick[byte](g, 0, 0xff), g.IntN(size+1)
	for i := range size {
		if i < padding {
			dst = append(dst, sign)
		} else {
			dst = append(dst, byte(g.number()))
		}
	}
	return dst
}

func (g *generator) appendAvroBlocks(dst []byte, t *randomType) []byte {
	for range pick(g, 1, 1, 1, 2) {
		items := g.length()
		if items > 0 {
			dst = binary.AppendVarint(dst, int64(items))
		}
		for range items {
			if t.kind == "map" {
				dst = g.appendAvro(dst, primitive("string"))
			}
			dst = g.appendAvro(dst, t.element())
		}
	}
	return binary.AppendVarint(dst, 0)
}

// JSON

func jsonSchema(t *randomType) string {
	switch t.kind {
	case "bool":
		return `{"type":"boolean"}`
	case "int", "long", "sint32", "uint64":
		return `{"type":"integer"}`
	case "float", "double", "decimal":
		return `{"type":"number"}`
	case "date":
		return `{"type":"string","format":"date"}`
	case "time":
		return `{"type":"string","format":"date-time"}`
	case "null":
		return `{"type":"null"}`
	case "any", "empty":
		return `{}`
	case "list":
		return `{"type":"array","items":` + jsonSchema(t.element()) + `}`
	case "map":
		return `{"type":"object","additionalProperties":` + jsonSchema(t.element()) + `}`
	case "option":
		return `{"anyOf":[{"type":"null"},` + jsonSchema(t.element()) + `]}`
	case "union":
		return `{"oneOf":[` + jsonSchema(t.members[0].randomType) + `,` + jsonSchema(t.members[1].randomType) + `]}`
	case "struct":
		var properties []string
		for _, m := range t.members {
			properties = append(properties, fmt.Sprintf(`%q:%s`, m.name, jsonSchema(m.randomType)))
		}
		return `{"type":"object","properties":{` + strings.Join(properties, ",") + `}}`
	}
	return `{"type":"string"}`
}

// jsonValue takes one from room for each value that it makes, and then makes nulls.
func (g *generator) jsonValue(t *randomType, room *int) string {
	*room--
	if *room < 0 {
		return "null"
	}
	if !g.calm && g.oneIn(25) {
		t = g.anyType(2)
	}
	switch t.kind {
	case "bool":
		return fmt.Sprint(g.oneIn(2))
	case "int", "long", "sint32", "uint64":
		return fmt.Sprint(g.number()) + pick(g, "", "", "", "", ".0", "e0")
	case "float", "double", "decimal":
		price := fmt.Sprint(float64(g.number()) / 100)
		padded := fmt.Sprintf("%.*f", g.IntN(20), g.NormFloat64())
		return pick(g, price, padded, "-0", "-0.0", fmt.Sprint(g.number()))
	case "date":
		return time.Unix(g.number()%maxSeconds, 0).UTC().Format(`"` + time.DateOnly + `"`)
	case "time":
		zone := time.FixedZone("", 15*60*(g.IntN(9)-4))
		return time.Unix(g.number()%maxSeconds, g.Int64N(1e9)).In(zone).Format(`"` + time.RFC3339Nano + `"`)
	case "null":
		return "null"
	case "any", "empty":
		return g.jsonValue(g.anyType(1), room)
	case "option":
		if g.oneIn(3) {
			return "null"
		}
		return g.jsonValue(t.element(), room)
	case "union":
		return g.jsonValue(t.members[g.IntN(2)].randomType, room)
	case "list", "map", "struct":
		return g.jsonContainer(t, room)
	}
	return string(must(json.Marshal(g.text())))
}

func (g *generator) jsonContainer(t *randomType, room *int) string {
	space := []string{"", " "}[g.style%2]
	var parts []string
	switch t.kind {
	case "list":
		for range g.length() {
			parts = append(parts, g.jsonValue(t.element(), room))
		}
		return "[" + strings.Join(parts, ","+space) + "]"
	case "map":
		for range g.length() {
			parts = append(parts, g.jsonValue(primitive("string"), room)+":"+g.jsonValue(t.element(), room))
		}
	case "struct":
		for _, m := range t.members {
			for range g.repeats() {
				parts = append(parts, `"`+m.name+`":`+space+g.jsonValue(m.randomType, room))
			}
		}
	}
	if g.oneIn(5) {
		g.Shuffle(len(parts), func(i, j int) { parts[i], parts[j] = parts[j], parts[i] })
	}
	return "{" + strings.Join(parts, ","+space) + "}"
}

// Protobuf

var protobufTypes = map[string]string{
	"bool": "bool", "int": "int32", "long": "int64", "float": "float", "double": "double", "string": "string",
	"bytes": "bytes", "enum": "Enum", "date": "sfixed32", "time": "google.protobuf.Timestamp", "decimal": "fixed64",
	"fixed": "uint32", "null": "sint64", "empty": "Empty", "uint64": "uint64", "sint32": "sint32", "any": "string",
}

// boxed gives Protobuf a message wherever it cannot nest otherwise.
func boxed(t *randomType) *randomType {
	switch t.kind {
	case "list", "map":
		return &randomType{kind: "struct", members: []member{{t, "a", false}}}
	case "option":
		return boxed(t.element())
	case "union":
		return &randomType{kind: "struct", members: []member{{t.members[0].randomType, "a", true}, {t.members[1].randomType, "b", true}}}
	}
	return t
}

// mapKey returns the kind of the keys of a map that is its message's i'th field.
func mapKey(i int) string { return []string{"string", "int"}[i%2] }

func (g *generator) protobufSchema(root *randomType) string {
	var messages []string
	g.protobufType(root, &messages)
	return `syntax="proto3"; import "google/protobuf/timestamp.proto";` + strings.Join(messages, " ") + ` message Empty{} enum Enum{Z=0;Y=1;}`
}

// protobufType returns t's name, and adds the messages that it needs, its own first.
func (g *generator) protobufType(t *randomType, messages *[]string) string {
	t = boxed(t)
	if t.kind != "struct" {
		return protobufTypes[t.kind]
	}
	name, place := g.uniqueName("M"), len(*messages)
	*messages = append(*messages, "")
	var fields, oneof string
	for i, m := range t.members {
		rest := fmt.Sprintf(" %s = %d;", m.name, i+1)
		switch {
		case m.kind == "list":
			fields += "repeated " + g.protobufType(m.element(), messages) + rest
		case m.kind == "map":
			fields += "map<" + protobufTypes[mapKey(i)] + "," + g.protobufType(m.element(), messages) + ">" + rest
		case m.inOneof:
			oneof += g.protobufType(m.randomType, messages) + rest
		case m.kind == "option":
			fields += "optional " + g.protobufType(m.randomType, messages) + rest
		default:
			fields += g.protobufType(m.randomType, messages) + rest
		}
	}
	if oneof != "" {
		fields += "oneof pick {" + oneof + "}"
	}
	(*messages)[place] = "message " + name + "{" + fields + "}"
	return name
}

func bytesField(number int, body []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, protowire.Number(number), protowire.BytesType), body)
}

func varintField(number int, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(nil, protowire.Number(number), protowire.VarintType), value)
}

func (g *generator) protobufField(number int, t *randomType, room *int) []byte {
	t = boxed(t)
	switch t.kind {
	case "struct":
		return bytesField(number, g.protobufMessage(t, room))
	case "float", "date":
		return le.AppendUint32(protowire.AppendTag(nil, protowire.Number(number), protowire.Fixed32Type), uint32(g.number()))
	case "double", "decimal":
		return le.AppendUint64(protowire.AppendTag(nil, protowire.Number(number), protowire.Fixed64Type), uint64(g.number()))
	case "string", "bytes", "any":
		return bytesField(number, []byte(g.text()))
	case "empty":
		return bytesField(number, nil)
	case "time":
		seconds, nanos := varintField(1, uint64(g.number()%maxSeconds)), varintField(2, g.Uint64N(1e9))
		return bytesField(number, append(seconds, nanos...))
	case "bool", "enum":
		if g.oneIn(20) {
			return varintField(number, 3) // neither a boolean nor a symbol
		}
		return varintField(number, g.Uint64N(2))
	case "int", "sint32", "fixed":
		return varintField(number, uint64(g.number())&math.MaxInt32)
	}
	return varintField(number, uint64(g.number()))
}

// protobufMember returns one occurrence of a message's i'th field.
func (g *generator) protobufMember(i int, t *randomType, room *int) []byte {
	number := i + 1
	switch t.kind {
	case "list":
		field := g.protobufField(number, t.element(), room)
		_, wireType, tagBytes := protowire.ConsumeTag(field)
		if wireType != protowire.BytesType && g.oneIn(2) {
			packed := slices.Repeat(field[tagBytes:], 2)
			return bytesField(number, packed)
		}
		return field
	case "map":
		var entry []byte
		for range g.repeats() {
			entry = append(entry, g.protobufField(1, primitive(mapKey(i)), room)...)
		}
		for range g.repeats() {
			entry = append(entry, g.protobufField(2, t.element(), room)...)
		}
		return bytesField(number, entry)
	}
	return g.protobufField(number, t, room)
}

// protobufMessage takes one from room for each field that it makes.
func (g *generator) protobufMessage(t *randomType, room *int) []byte {
	var fields [][]byte
	for i, m := range t.members {
		times := g.repeats()
		if m.kind == "list" || m.kind == "map" {
			times = g.length()
		}
		for ; times > 0 && *room > 0; times-- {
			*room--
			fields = append(fields, g.protobufMember(i, m.randomType, room))
		}
	}
	if g.oneIn(4) {
		g.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	return slices.Concat(fields...)
}
