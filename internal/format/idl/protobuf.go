package idl

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/walk"
	"github.com/jhump/protoreflect/v2/protoprint"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// mainFile is a path that no import can be expected to have.
const mainFile = "<schema>"

// parseProtobuf takes .proto source, or a FileDescriptorProto in base64, which
// is what the Python and .NET serializers send.
func (s *Schema) parseProtobuf(text string, references []shred.Reference) error {
	if descriptor := decodeDescriptor(text); descriptor != nil {
		return s.parseDescriptor(descriptor, references)
	}
	return s.parseSource(text, references)
}

func (s *Schema) parseSource(text string, references []shred.Reference) error {
	if err := checkProtobufCost(text, references); err != nil {
		return err
	}
	file, err := compile(protocompile.SearchResult{Source: strings.NewReader(text)}, references)
	if err != nil {
		return err
	}
	descriptor := describe(file)
	putMapEntriesLast(descriptor.MessageType)
	s.Text, s.parsed = text, file
	s.Canonical, err = proto.MarshalOptions{Deterministic: true}.Marshal(descriptor)
	return err
}

// checkProtobufCost looks at the references too, which a release without bounds may have stored.
func checkProtobufCost(text string, references []shred.Reference) error {
	for _, file := range append([]shred.Reference{{Text: text}}, references...) {
		if err := cmp.Or(checkSourceDepth(file.Text), checkSourceNames(file.Text)); err != nil {
			return err
		}
	}
	return checkLookups(protocompile.SearchResult{Source: strings.NewReader(text)}, references)
}

func compileDescriptor(descriptor *descriptorpb.FileDescriptorProto, references []shred.Reference) (protoreflect.FileDescriptor, error) {
	if err := checkInterpreted(descriptor); err != nil {
		return nil, err
	}
	if err := checkDescriptorNames(descriptor); err != nil {
		return nil, err
	}
	if err := checkProtobufCost("", references); err != nil {
		return nil, err
	}
	if err := checkLookups(protocompile.SearchResult{Proto: descriptor}, references); err != nil {
		return nil, err
	}
	return compile(protocompile.SearchResult{Proto: descriptor}, references)
}

// parseDescriptor keeps a descriptor as source.
//
// The printer shortens the names of types without looking whether a nearer type has the short one.
// If that changes anything, all are written in full. Otherwise the text is what earlier releases stored.
func (s *Schema) parseDescriptor(descriptor *descriptorpb.FileDescriptorProto, references []shred.Reference) error {
	meant, err := compileDescriptor(descriptor, references)
	if err != nil {
		return err
	}
	text, err := printSource(meant, protoprint.Printer{Compact: true})
	if err != nil {
		return err
	}
	if short := (&Schema{Type: s.Type}); short.parseSource(text, references) == nil {
		if maps.Equal(typesUsedBy(short.parsed.(protoreflect.FileDescriptor)), typesUsedBy(meant)) {
			*s = *short
			return nil
		}
	}

	full, err := printSource(meant, protoprint.Printer{Compact: true, ForceFullyQualifiedNames: true})
	if err != nil {
		return err
	}
	if len(full)-len(text) > maxQualifyingBytes {
		return fmt.Errorf("writing its types' names in full takes more than %d bytes", maxQualifyingBytes)
	}
	return s.parseSource(full, references)
}

// maxQualifyingBytes is more than a descriptor can have. So only one that has short names itself, unlike any serializer's, can pass it.
const maxQualifyingBytes = 256 << 10

// printSource survives the descriptors that the compiler lets through though no source
// could give them, such as an extension of nothing. The printer panics on those.
func printSource(file protoreflect.FileDescriptor, printer protoprint.Printer) (text string, err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = fmt.Errorf("the descriptor is malformed: %v", reason)
		}
	}()
	return printer.PrintProtoToString(file)
}

// typesUsedBy returns the names of the types that each field, extension and method of a file refers to.
func typesUsedBy(file protoreflect.FileDescriptor) map[protoreflect.FullName][2]string {
	used := map[protoreflect.FullName][2]string{}
	_ = walk.Descriptors(file, func(d protoreflect.Descriptor) error { // this gives no error
		switch d := d.(type) {
		case protoreflect.FieldDescriptor:
			field := protodesc.ToFieldDescriptorProto(d)
			used[d.FullName()] = [2]string{field.GetTypeName(), field.GetExtendee()}
		case protoreflect.MethodDescriptor:
			method := protodesc.ToMethodDescriptorProto(d)
			used[d.FullName()] = [2]string{method.GetInputType(), method.GetOutputType()}
		}
		return nil
	})
	return used
}

// Serialized returns a Protobuf schema as a FileDescriptorProto in base64, and
// any other as its Text.
func (s *Schema) Serialized() (string, error) {
	file, ok := s.parsed.(protoreflect.FileDescriptor)
	if !ok {
		return s.Text, nil
	}
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(describe(file))
	return base64.StdEncoding.EncodeToString(data), err
}

// decodeDescriptor returns nil for source, which is never valid base64, and for
// a descriptor that is too deep, which then fails as source.
func decodeDescriptor(text string) *descriptorpb.FileDescriptorProto {
	data, err := base64.StdEncoding.DecodeString(text)
	descriptor := new(descriptorpb.FileDescriptorProto)
	decoder := proto.UnmarshalOptions{Resolver: publicExtensions{protoregistry.GlobalTypes}}
	if err != nil || len(data) == 0 || !withinDepth(data, maxProtobufDepth) || decoder.Unmarshal(data, descriptor) != nil {
		return nil
	}
	descriptor.Name = proto.String(mainFile)
	addJSONNames(descriptor.Extension, descriptor.MessageType)
	descriptor.SourceCodeInfo = new(descriptorpb.SourceCodeInfo)
	for i, m := range descriptor.MessageType {
		placeNested(descriptor.SourceCodeInfo, m, []int32{fileMessagesTag, int32(i)})
	}
	return descriptor
}

// Protobuf leaves these numbers of options to each organisation, for its own use.
const firstPrivateOption, lastPrivateOption = 50_000, 99_999

// publicExtensions are those that are linked into this program, without the private ones.
// etcd has some, and a schema's own option would pass for etcd's of the same number.
type publicExtensions struct{ *protoregistry.Types }

func (p publicExtensions) FindExtensionByNumber(message protoreflect.FullName, number protoreflect.FieldNumber) (protoreflect.ExtensionType, error) {
	if firstPrivateOption <= number && number <= lastPrivateOption {
		return nil, protoregistry.NotFound
	}
	return p.Types.FindExtensionByNumber(message, number)
}

// The fields of descriptor.proto through which a location's path leads.
const fileMessagesTag, messageFieldsTag, messageNestedTag = 4, 2, 3

// placeNested tells the printer where m's nested messages stand among its fields.
// A value names its message by number, and each map and group takes a number
// too. Left to itself, the printer would give them the first ones.
func placeNested(info *descriptorpb.SourceCodeInfo, m *descriptorpb.DescriptorProto, path []int32) {
	place := func(tag int32, i, line, column int) []int32 {
		at := append(slices.Clip(path), tag, int32(i))
		info.Location = append(info.Location, &descriptorpb.SourceCodeInfo_Location{Path: at, Span: []int32{int32(line), int32(column), int32(column + 1)}})
		return at
	}
	for i := range m.Field {
		place(messageFieldsTag, i, i+1, 0)
	}
	line := 0
	for i, nested := range m.NestedType {
		declaredBy := slices.IndexFunc(m.Field, func(f *descriptorpb.FieldDescriptorProto) bool {
			return (nested.GetOptions().GetMapEntry() || f.GetType() == descriptorpb.FieldDescriptorProto_TYPE_GROUP) &&
				strings.HasSuffix("."+f.GetTypeName(), "."+nested.GetName())
		})
		line = max(line, declaredBy+1)
		placeNested(info, nested, place(messageNestedTag, i, line, i+1))
	}
}

// addJSONNames gives fields their default JSON names. Generated code leaves
// those out, and the compiler then takes them all for the same empty one.
func addJSONNames(fields []*descriptorpb.FieldDescriptorProto, messages []*descriptorpb.DescriptorProto) {
	for _, f := range fields {
		words := strings.Split(f.GetName(), "_")
		for i, word := range words {
			if i > 0 && word != "" {
				words[i] = strings.ToUpper(word[:1]) + word[1:]
			}
		}
		if f.JsonName == nil {
			f.JsonName = proto.String(strings.Join(words, ""))
		}
	}
	for _, m := range messages {
		addJSONNames(slices.Concat(m.Field, m.Extension), m.NestedType)
	}
}

func compile(main protocompile.SearchResult, references []shred.Reference) (protoreflect.FileDescriptor, error) {
	find := func(path string) (protocompile.SearchResult, error) {
		if path == mainFile {
			return main, nil
		}
		for _, r := range slices.Backward(references) {
			if r.Name == path {
				return protocompile.SearchResult{Source: strings.NewReader(r.Text)}, nil
			}
		}
		return protocompile.SearchResult{}, fmt.Errorf("%s: %w", path, fs.ErrNotExist)
	}
	compiler := protocompile.Compiler{MaxParallelism: 1, Resolver: evolve.WithBuiltInImports(protocompile.ResolverFunc(find))}
	if main.Proto != nil {
		compiler.SourceInfoMode = protocompile.SourceInfoStandard // or it drops placeNested's work
	}
	files, err := compiler.Compile(context.Background(), mainFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; register it and name it as a reference (in a serializer: skip.known.types=false)", err)
	}
	if err != nil {
		return nil, err
	}
	return files[0], nil
}

func describe(file protoreflect.FileDescriptor) *descriptorpb.FileDescriptorProto {
	descriptor := protodesc.ToFileDescriptorProto(file)
	descriptor.Name, descriptor.SourceCodeInfo = proto.String("default"), nil
	return descriptor
}

// putMapEntriesLast hides where maps stood among nested messages, which
// serializers that print their descriptors as source do not preserve.
func putMapEntriesLast(messages []*descriptorpb.DescriptorProto) {
	var declared, entries []*descriptorpb.DescriptorProto
	for _, m := range messages {
		if putMapEntriesLast(m.NestedType); m.GetOptions().GetMapEntry() {
			entries = append(entries, m)
		} else {
			declared = append(declared, m)
		}
	}
	copy(messages, append(declared, entries...))
}
