package shred

import (
	"context"
	"slices"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
)

// mainFile is a path that no import can be expected to have.
const mainFile = "<schema>"

// parseProtobuf plans for those messages that a choice picks.
func parseProtobuf(l *Layout, s Schema) ([]Plan, error) {
	listed, err := compileMessages(s)
	if err != nil {
		return nil, err
	}
	choice := newChoice(l, s, listed)
	messages := slices.DeleteFunc(slices.Clone(listed), func(m indexedMessage) bool { return besideAMap(m.MessageDescriptor) })
	plans := choice.settle(planMessages(choice.candidates(messages)), planMessages(messages))
	// A layout knows a schema by its plans, even if all its messages wait, or it has only enums.
	if len(plans) == 0 && !l.Knows(s.ID) {
		plans = []Plan{{Type: Protobuf, Root: &Field{Kind: column.Struct}}}
		if len(messages) == 0 {
			plans[0].Message = []int{0}
		}
	}
	return plans, nil
}

// compileMessages returns all the messages of a schema's own file.
func compileMessages(s Schema) ([]indexedMessage, error) {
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

func planMessages(messages []indexedMessage) (plans []Plan) {
	w := protobufWalk{recordOf: map[protoreflect.FullName]int{}, enums: map[protoreflect.FullName]*Field{}}
	for _, m := range messages {
		root := &Field{Kind: column.Struct, Sole: isSole(m)}
		w.addFields(root, m)
		plans = append(plans, Plan{Type: Protobuf, Message: m.index, Name: string(m.FullName()), Root: root})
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
	records  []*Field                      // each message once, for spare fields
	recordOf map[protoreflect.FullName]int // counts from 1
	enums    map[protoreflect.FullName]*Field
}

const uint64Digits = 20

var protobufScalars = map[protoreflect.Kind]Field{
	protoreflect.BoolKind:     {Kind: column.Boolean, Wire: wireVarint},
	protoreflect.Int32Kind:    {Kind: column.Int, Wire: wireVarint},
	protoreflect.Int64Kind:    {Kind: column.Long, Wire: wireVarint},
	protoreflect.Uint32Kind:   {Kind: column.Long, Wire: wireUint32},
	protoreflect.Uint64Kind:   {Kind: column.Decimal, Wire: wireVarint, precision: uint64Digits},
	protoreflect.Sint32Kind:   {Kind: column.Int, Wire: wireZigzag},
	protoreflect.Sint64Kind:   {Kind: column.Long, Wire: wireZigzag},
	protoreflect.Sfixed32Kind: {Kind: column.Int, Wire: wireFixed32},
	protoreflect.Fixed32Kind:  {Kind: column.Long, Wire: wireFixed32},
	protoreflect.FloatKind:    {Kind: column.Float, Wire: wireFixed32},
	protoreflect.Sfixed64Kind: {Kind: column.Long, Wire: wireFixed64},
	protoreflect.Fixed64Kind:  {Kind: column.Decimal, Wire: wireFixed64, precision: uint64Digits},
	protoreflect.DoubleKind:   {Kind: column.Double, Wire: wireFixed64},
	protoreflect.StringKind:   {Kind: column.String, Wire: wireBytes},
	protoreflect.BytesKind:    {Kind: column.Binary, Wire: wireBytes},
	protoreflect.EnumKind:     {Kind: column.String, Wire: wireEnum},
	protoreflect.MessageKind:  {Kind: column.Struct},
}

var wellKnownMessages = map[protoreflect.FullName]Field{
	"google.protobuf.Timestamp": {Kind: column.TimestampTZ, Wire: wireTimestamp},
	"google.protobuf.Struct":    {Kind: column.String, Wire: wireStruct},
	"google.protobuf.Value":     {Kind: column.String, Wire: wireValue},
	"google.protobuf.ListValue": {Kind: column.String, Wire: wireList},
	"confluent.type.Decimal":    decimalText(wireDecimalMessage),
}

func (w *protobufWalk) addFields(parent *Field, m protoreflect.MessageDescriptor) {
	// Each message that has a plan gets its fields, however large the others are.
	if len(w.open) == 0 {
		w.fields = min(w.fields, maxExpanded-1)
	}
	parent.awkward = w.enter(string(m.FullName()))
	if parent.awkward != nil {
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
		f.spare = w.typeOf(d)
		parent.Fields = append(parent.Fields, f)
	}
}

func (w *protobufWalk) field(d protoreflect.FieldDescriptor) *Field {
	if err := w.enter(""); err != nil {
		return &Field{awkward: err}
	}
	defer w.leave()
	f, ok := protobufScalars[d.Kind()]
	if !ok {
		return &Field{awkward: notTable("%s is a group; use a message", d.FullName())}
	}
	if d.Enum() != nil {
		f.symbols = w.enum(d.Enum()).symbols
	}
	if m := d.Message(); m != nil {
		if known, ok := wellKnownMessages[m.FullName()]; ok {
			f = known
		} else if m.Fields().Len() == 0 {
			f.Kind, f.Wire = column.Boolean, wireEmpty
		} else {
			w.addFields(&f, m)
		}
	}
	switch {
	case d.IsMap():
		f.Kind = column.Map
	case d.IsList():
		f.Name = "element"
		return &Field{Kind: column.List, Fields: []*Field{&f}}
	}
	return &f
}

// enum returns an enum's symbols, both ways. A number goes by the first of its aliases.
func (w *protobufWalk) enum(d protoreflect.EnumDescriptor) *Field {
	if known := w.enums[d.FullName()]; known != nil {
		return known
	}
	enum := &Field{symbols: Enum{}, Symbols: map[int32]string{}}
	for i := range d.Values().Len() {
		number := d.Values().Get(i).Number()
		symbol := string(d.Values().ByNumber(number).Name())
		enum.symbols[symbol] = int32(number)
		enum.Symbols[int32(number)] = symbol
	}
	w.enums[d.FullName()] = enum
	return enum
}

// typeOf returns the type that a field has if it is spare. A map is then the list of
// its entries, as it is on the wire. A group has none, and passes for an unknown field.
func (w *protobufWalk) typeOf(d protoreflect.FieldDescriptor) *Field {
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
		t = &Field{Kind: column.List, Fields: []*Field{t}}
	}
	t.Name, t.Number = string(d.Name()), int32(d.Number())
	return t
}

func (w *protobufWalk) record(m protoreflect.MessageDescriptor) int {
	if n := w.recordOf[m.FullName()]; n != 0 {
		return n
	}
	record := &Field{Kind: column.Struct}
	w.records = append(w.records, record)
	w.recordOf[m.FullName()] = len(w.records)
	for i := range m.Fields().Len() {
		if t := w.typeOf(m.Fields().Get(i)); t != nil {
			record.Fields = append(record.Fields, t)
		}
	}
	return w.recordOf[m.FullName()]
}
