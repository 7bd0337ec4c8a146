package evolve

import (
	"context"
	"math"
	"slices"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// isSole reports whether m is the first message of its file, and all the others at the top level are its parts.
func isSole(m indexedMessage) bool {
	if !slices.Equal(m.index, []int{0}) {
		return false
	}
	parts := map[protoreflect.FullName]bool{m.FullName(): true}
	addParts(parts, m.MessageDescriptor)
	all := m.ParentFile().Messages()
	for i := range all.Len() {
		if !parts[all.Get(i).FullName()] {
			return false
		}
	}
	return true
}

// mainFile is a path that no import can be expected to have.
const mainFile = "<schema>"

// parseProtobuf plans for those messages that a choice picks.
func parseProtobuf(l *shred.Layout, s shred.Schema) ([]shred.Plan, error) {
	listed, err := compileMessages(s)
	if err != nil {
		return nil, err
	}
	choice := newChoice(l, s, listed)
	messages := slices.DeleteFunc(slices.Clone(listed), func(m indexedMessage) bool { return besideAMap(m.MessageDescriptor) })
	plans := choice.settle(planMessages(choice.candidates(messages)), planMessages(messages))
	// A layout knows a schema by its plans, even if all its messages wait, or it has only enums.
	if len(plans) == 0 && !l.Knows(s.ID) {
		plans = []shred.Plan{{Type: shred.Protobuf, Root: &shred.Field{Kind: column.Struct}}}
		if len(messages) == 0 {
			plans[0].Message = []int{0}
		}
	}
	return plans, nil
}

// compileMessages returns all the messages of a schema's own file.
func compileMessages(s shred.Schema) ([]indexedMessage, error) {
	files := map[string]string{}
	for _, r := range s.References {
		files[r.Name] = r.Text
	}
	files[mainFile] = s.Text
	compiler := protocompile.Compiler{MaxParallelism: 1, Resolver: WithBuiltInImports(
		&protocompile.SourceResolver{Accessor: protocompile.SourceAccessorFromMap(files)})}
	compiled, err := compiler.Compile(context.Background(), mainFile)
	if err != nil {
		return nil, invalid(err)
	}
	return listMessages(compiled[0].Messages(), nil), nil
}

func planMessages(messages []indexedMessage) (plans []shred.Plan) {
	w := protobufWalk{recordOf: map[protoreflect.FullName]int{}, enums: map[protoreflect.FullName]*shred.Field{}}
	plans = slices.Grow(plans, len(messages))
	for _, m := range messages {
		root := &shred.Field{Kind: column.Struct, Sole: isSole(m)}
		w.addFields(root, m)
		plans = append(plans, shred.Plan{Type: shred.Protobuf, Message: m.index, Name: string(m.FullName()), Root: root})
	}
	for i := range plans {
		plans[i].Records = w.records
	}
	return plans
}

// besideAMap reports whether m is nested in a message that has a map. A map takes
// a number among the nested messages, and clients disagree on which, so a value's
// index could mean another message than m.
func besideAMap(m protoreflect.MessageDescriptor) bool {
	parent, nested := m.Parent().(protoreflect.MessageDescriptor)
	if !nested {
		return false
	}
	for i := range parent.Fields().Len() {
		if parent.Fields().Get(i).IsMap() {
			return true
		}
	}
	return besideAMap(parent)
}

type indexedMessage struct {
	protoreflect.MessageDescriptor
	index []int
}

func listMessages(all protoreflect.MessageDescriptors, parent []int) (list []indexedMessage) {
	for i := range all.Len() {
		index := append(slices.Clone(parent), i)
		list = append(append(list, indexedMessage{all.Get(i), index}), listMessages(all.Get(i).Messages(), index)...)
	}
	return list
}

type protobufWalk struct {
	expansion
	records  []*shred.Field                // each message once, for spare fields
	recordOf map[protoreflect.FullName]int // counts from 1
	enums    map[protoreflect.FullName]*shred.Field
}

const uint64Digits = 20

var protobufScalars = map[protoreflect.Kind]shred.Field{
	protoreflect.BoolKind:     {Kind: column.Boolean, Wire: shred.WireVarint},
	protoreflect.Int32Kind:    {Kind: column.Int, Wire: shred.WireVarint},
	protoreflect.Int64Kind:    {Kind: column.Long, Wire: shred.WireVarint},
	protoreflect.Uint32Kind:   {Kind: column.Long, Wire: shred.WireUint32},
	protoreflect.Uint64Kind:   {Kind: column.Decimal, Wire: shred.WireVarint, Precision: uint64Digits},
	protoreflect.Sint32Kind:   {Kind: column.Int, Wire: shred.WireZigzag},
	protoreflect.Sint64Kind:   {Kind: column.Long, Wire: shred.WireZigzag},
	protoreflect.Sfixed32Kind: {Kind: column.Int, Wire: shred.WireFixed32},
	protoreflect.Fixed32Kind:  {Kind: column.Long, Wire: shred.WireFixed32},
	protoreflect.FloatKind:    {Kind: column.Float, Wire: shred.WireFixed32},
	protoreflect.Sfixed64Kind: {Kind: column.Long, Wire: shred.WireFixed64},
	protoreflect.Fixed64Kind:  {Kind: column.Decimal, Wire: shred.WireFixed64, Precision: uint64Digits},
	protoreflect.DoubleKind:   {Kind: column.Double, Wire: shred.WireFixed64},
	protoreflect.StringKind:   {Kind: column.String, Wire: shred.WireBytes},
	protoreflect.BytesKind:    {Kind: column.Binary, Wire: shred.WireBytes},
	protoreflect.EnumKind:     {Kind: column.String, Wire: shred.WireEnum},
	protoreflect.MessageKind:  {Kind: column.Struct},
}

var wellKnownMessages = map[protoreflect.FullName]shred.Field{
	"google.protobuf.Timestamp": {Kind: column.TimestampTZ, Wire: shred.WireTimestamp},
	"google.protobuf.Struct":    {Kind: column.String, Wire: shred.WireStruct},
	"google.protobuf.Value":     {Kind: column.String, Wire: shred.WireValue},
	"google.protobuf.ListValue": {Kind: column.String, Wire: shred.WireList},
	"confluent.type.Decimal":    decimalText(shred.WireDecimalMessage),
}

func (w *protobufWalk) addFields(parent *shred.Field, m protoreflect.MessageDescriptor) {
	// Each message that has a plan gets its fields, however large the others are.
	if len(w.open) == 0 {
		w.fields = min(w.fields, maxExpanded-1)
	}
	parent.Awkward = w.enter(string(m.FullName()))
	if parent.Awkward != nil {
		return
	}
	defer w.leave()
	for i := range m.Fields().Len() {
		d := m.Fields().Get(i)
		f := w.field(d)
		f.Name, f.Number = string(d.Name()), int32(d.Number())
		f.Implicit = !d.HasPresence() && !d.IsList() && !d.IsMap() || m.IsMapEntry()
		if oneof := d.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			f.Oneof = oneof.Index() + 1
		}
		if d.HasDefault() && f.Oneof == 0 {
			f.Implicit, f.Default = true, encodeDefault(d)
		}
		f.SpareType = w.typeOf(d)
		parent.Fields = append(parent.Fields, f)
	}
}

func (w *protobufWalk) field(d protoreflect.FieldDescriptor) *shred.Field {
	if err := w.enter(""); err != nil {
		return &shred.Field{Awkward: err}
	}
	defer w.leave()
	f, ok := protobufScalars[d.Kind()]
	if !ok {
		return &shred.Field{Awkward: notTable("%s is a group; use a message", d.FullName())}
	}
	if d.Enum() != nil {
		f.Numbers = w.enum(d.Enum()).Numbers
	}
	if m := d.Message(); m != nil {
		if known, ok := wellKnownMessages[m.FullName()]; ok {
			f = known
		} else if m.Fields().Len() == 0 {
			f.Kind, f.Wire = column.Boolean, shred.WireEmpty
		} else {
			w.addFields(&f, m)
		}
	}
	switch {
	case d.IsMap():
		f.Kind = column.Map
	case d.IsList():
		f.Name = "element"
		return &shred.Field{Kind: column.List, Fields: []*shred.Field{&f}}
	}
	return &f
}

// enum returns an enum's symbols, both ways. A number goes by the first of its aliases.
func (w *protobufWalk) enum(d protoreflect.EnumDescriptor) *shred.Field {
	if known := w.enums[d.FullName()]; known != nil {
		return known
	}
	enum := &shred.Field{Numbers: shred.Enum{}, Symbols: map[int32]string{}}
	for i := range d.Values().Len() {
		number := d.Values().Get(i).Number()
		symbol := string(d.Values().ByNumber(number).Name())
		enum.Numbers[symbol] = int32(number)
		enum.Symbols[int32(number)] = symbol
	}
	w.enums[d.FullName()] = enum
	return enum
}

// typeOf returns the type that a field has if it is spare. A map is then the list of
// its entries, as it is on the wire. A group has none, and passes for an unknown field.
func (w *protobufWalk) typeOf(d protoreflect.FieldDescriptor) *shred.Field {
	scalar, ok := protobufScalars[d.Kind()]
	if !ok {
		return nil
	}
	t := &scalar
	if d.Enum() != nil {
		t.Symbols = w.enum(d.Enum()).Symbols
	}
	if d.Message() != nil {
		t.Record = w.record(d.Message())
	}
	if d.IsList() || d.IsMap() {
		t = &shred.Field{Kind: column.List, Fields: []*shred.Field{t}}
	}
	t.Name, t.Number = string(d.Name()), int32(d.Number())
	return t
}

func (w *protobufWalk) record(m protoreflect.MessageDescriptor) int {
	if n := w.recordOf[m.FullName()]; n != 0 {
		return n
	}
	record := &shred.Field{Kind: column.Struct}
	w.records = append(w.records, record)
	w.recordOf[m.FullName()] = len(w.records)
	for i := range m.Fields().Len() {
		if t := w.typeOf(m.Fields().Get(i)); t != nil {
			record.Fields = append(record.Fields, t)
		}
	}
	return w.recordOf[m.FullName()]
}

// encodeDefault returns the default that a proto2 field declares, as it would be on the wire after its tag.
func encodeDefault(d protoreflect.FieldDescriptor) []byte {
	switch v := d.Default(); d.Kind() {
	case protoreflect.BoolKind:
		return protowire.AppendVarint(nil, protowire.EncodeBool(v.Bool()))
	case protoreflect.EnumKind:
		return protowire.AppendVarint(nil, uint64(v.Enum()))
	case protoreflect.Int32Kind, protoreflect.Int64Kind:
		return protowire.AppendVarint(nil, uint64(v.Int()))
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind:
		return protowire.AppendVarint(nil, v.Uint())
	case protoreflect.Sint32Kind, protoreflect.Sint64Kind:
		return protowire.AppendVarint(nil, protowire.EncodeZigZag(v.Int()))
	case protoreflect.Sfixed32Kind:
		return protowire.AppendFixed32(nil, uint32(v.Int()))
	case protoreflect.Fixed32Kind:
		return protowire.AppendFixed32(nil, uint32(v.Uint()))
	case protoreflect.FloatKind:
		return protowire.AppendFixed32(nil, math.Float32bits(float32(v.Float())))
	case protoreflect.Sfixed64Kind:
		return protowire.AppendFixed64(nil, uint64(v.Int()))
	case protoreflect.Fixed64Kind:
		return protowire.AppendFixed64(nil, v.Uint())
	case protoreflect.DoubleKind:
		return protowire.AppendFixed64(nil, math.Float64bits(v.Float()))
	case protoreflect.StringKind:
		return protowire.AppendString(nil, v.String())
	default:
		return protowire.AppendBytes(nil, v.Bytes())
	}
}
