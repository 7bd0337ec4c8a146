package serde

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/dynamicpb"
)

var errIndex = errors.New("its message index names no message of the schema")

type protobufCodec struct {
	file  protoreflect.FileDescriptor
	types *dynamicpb.Types // for Any and for extensions

	encoded   protoreflect.MessageDescriptor
	ambiguity error // why there is no such message
}

func newProtobuf(file protoreflect.FileDescriptor, message string) *protobufCodec {
	files := new(protoregistry.Files)
	registerWithImports(files, file)
	c := &protobufCodec{file: file, types: dynamicpb.NewTypes(files)}
	c.encoded, c.ambiguity = chooseMessage(file, message)
	return c
}

func registerWithImports(files *protoregistry.Files, file protoreflect.FileDescriptor) {
	if _, err := files.FindFileByPath(file.Path()); err == nil || files.RegisterFile(file) != nil {
		return
	}
	for i := range file.Imports().Len() {
		registerWithImports(files, file.Imports().Get(i).FileDescriptor)
	}
}

// declared leaves out the entries of maps, which Confluent's indexes do not count.
func declared(messages protoreflect.MessageDescriptors) (list []protoreflect.MessageDescriptor) {
	for i := range messages.Len() {
		if m := messages.Get(i); !m.IsMapEntry() {
			list = append(list, m)
		}
	}
	return list
}

func chooseMessage(file protoreflect.FileDescriptor, name string) (protoreflect.MessageDescriptor, error) {
	all := declared(file.Messages())
	parts := map[protoreflect.FullName]bool{}
	var names []string
	for _, m := range all {
		names = append(names, string(m.Name()))
		noteParts(m, m, parts)
	}
	fitting := slices.DeleteFunc(all, func(m protoreflect.MessageDescriptor) bool {
		if name == "" {
			return parts[m.FullName()]
		}
		return name != string(m.Name()) && name != string(m.FullName())
	})
	if len(fitting) != 1 {
		return nil, fmt.Errorf("say with --message which of the schema's messages it is: %s", strings.Join(names, ", "))
	}
	return fitting[0], nil
}

// noteParts adds the other messages than top that m, which is top or lies in it, has fields of.
func noteParts(top, m protoreflect.MessageDescriptor, parts map[protoreflect.FullName]bool) {
	for i := range m.Fields().Len() {
		if part := m.Fields().Get(i).Message(); part != nil && part.FullName() != top.FullName() {
			parts[part.FullName()] = true
		}
	}
	for i := range m.Messages().Len() {
		noteParts(top, m.Messages().Get(i), parts)
	}
}

func (c *protobufCodec) Encode(text []byte) ([]byte, error) {
	if c.ambiguity != nil {
		return nil, c.ambiguity
	}
	message := dynamicpb.NewMessage(c.encoded)
	if err := (protojson.UnmarshalOptions{Resolver: c.types}).Unmarshal(text, message); err != nil {
		return nil, err
	}
	index := []byte{0} // stands for the first message
	if c.encoded.Index() > 0 {
		index = binary.AppendVarint(binary.AppendVarint(nil, 1), int64(c.encoded.Index()))
	}
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend(index, message)
}

func (c *protobufCodec) Decode(value []byte) ([]byte, error) {
	descriptor, body, err := c.cutIndex(value)
	if err != nil {
		return nil, err
	}
	message := dynamicpb.NewMessage(descriptor)
	if err := (proto.UnmarshalOptions{Resolver: c.types}).Unmarshal(body, message); err != nil {
		return nil, err
	}
	// JSON has no place for unknown fields, and they must not vanish unnoticed.
	known := dynamicpb.NewMessage(descriptor)
	_ = proto.UnmarshalOptions{Resolver: c.types, DiscardUnknown: true}.Unmarshal(body, known) // it has just been read
	if proto.Size(known) != proto.Size(message) {
		return nil, errors.New("it has fields that its schema lacks")
	}
	text, err := protojson.MarshalOptions{Resolver: c.types, UseProtoNames: true, EmitDefaultValues: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	// The library varies its spaces on purpose.
	var compact bytes.Buffer
	err = json.Compact(&compact, text)
	return compact.Bytes(), err
}

func (c *protobufCodec) cutIndex(value []byte) (message protoreflect.MessageDescriptor, body []byte, _ error) {
	in := bytes.NewBuffer(value)
	depth, err := binary.ReadVarint(in)
	if err != nil || depth < 0 {
		return nil, nil, errIndex
	}
	messages := declared(c.file.Messages())
	for range max(depth, 1) {
		var i int64
		if depth > 0 {
			i, err = binary.ReadVarint(in)
		}
		if err != nil || i < 0 || i >= int64(len(messages)) {
			return nil, nil, errIndex
		}
		message = messages[i]
		messages = declared(message.Messages())
	}
	return message, in.Bytes(), nil
}
