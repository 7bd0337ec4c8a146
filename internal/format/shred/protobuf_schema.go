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

// parseProtobuf plans for the messages that a producer is likely to send: the
// first, and each that is not just a part of another. A schema does not say
// which, and columns for all of them would clutter the table.
func parseProtobuf(s Schema) ([]Plan, error) {
	files := map[string]string{}
	for _, r := range s.References {
		files[r.Name] = r.Text
	}
	files[mainFile] = s.Text
	compiler := protocompile.Compiler{MaxParallelism: 1, Resolver: protocompile.WithStandardImports(
		&protocompile.SourceResolver{Accessor: protocompile.SourceAccessorFromMap(files)})}
	compiled, err := compiler.Compile(context.Background(), mainFile)
	if err != nil {
		return nil, invalid(err)
	}
	messages := listMessages(compiled[0].Messages(), nil)
	parts := map[protoreflect.FullName]bool{}
	for _, m := range messages {
		for i := range m.Fields().Len() {
			if part := m.Fields().Get(i).Message(); part != nil && part != m.MessageDescriptor {
				parts[part.FullName()] = true
			}
		}
	}
	// A file of enums alone has no message, but can still be a subject.
	plans := []Plan{{Type: Protobuf, Message: []int{0}, Root: &Field{Kind: column.Struct}}}
	var w protobufWalk
	for i, m := range messages {
		if i == 0 {
			plans = nil
		} else if parts[m.FullName()] || besideAMap(m.MessageDescriptor) {
			continue
		}
		root := &Field{Kind: column.Struct}
		if err := w.addFields(root, m); err != nil {
			return nil, err
		}
		plans = append(plans, Plan{Type: Protobuf, Message: m.index, Root: root})
	}
	return plans, nil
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

type protobufWalk struct{ expansion }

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
	// These contain themselves, but are too common to refuse.
	"google.protobuf.Struct":    {Kind: column.Binary, Wire: wireBytes},
	"google.protobuf.Value":     {Kind: column.Binary, Wire: wireBytes},
	"google.protobuf.ListValue": {Kind: column.Binary, Wire: wireBytes},
}

func (w *protobufWalk) addFields(parent *Field, m protoreflect.MessageDescriptor) error {
	if err := w.enter(string(m.FullName())); err != nil {
		return err
	}
	defer w.leave()
	for i := range m.Fields().Len() {
		d := m.Fields().Get(i)
		f, err := w.field(d)
		if err != nil {
			return err
		}
		f.Name, f.Number = string(d.Name()), int32(d.Number())
		f.Implicit = !d.HasPresence() && !d.IsList() && !d.IsMap() || m.IsMapEntry()
		if oneof := d.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			f.Oneof = oneof.Index() + 1
		}
		parent.Fields = append(parent.Fields, f)
	}
	return nil
}

func (w *protobufWalk) field(d protoreflect.FieldDescriptor) (*Field, error) {
	if err := w.enter(""); err != nil {
		return nil, err
	}
	defer w.leave()
	f, ok := protobufScalars[d.Kind()]
	if !ok {
		return nil, notTable("%s is a group; use a message", d.FullName())
	}
	if enum := d.Enum(); enum != nil {
		f.symbols = Enum{}
		for i := range enum.Values().Len() {
			number := enum.Values().Get(i).Number()
			f.symbols[string(enum.Values().ByNumber(number).Name())] = int32(number) // the first of its aliases
		}
	}
	if m := d.Message(); m != nil {
		if known, ok := wellKnownMessages[m.FullName()]; ok {
			f = known
		} else if err := w.addFields(&f, m); err != nil {
			return nil, err
		} else if len(f.Fields) == 0 {
			f.Kind, f.Wire = column.Boolean, wireEmpty
		}
	}
	switch {
	case d.IsMap():
		f.Kind = column.Map
	case d.IsList():
		f.Name = "element"
		return &Field{Kind: column.List, Fields: []*Field{&f}}, nil
	}
	return &f, nil
}
