package idl

import (
	"errors"
	"regexp"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/types/descriptorpb"
)

// maxProtobufDepth bounds how deep messages, the values of options and dotted
// names go. The compiler and the printer take time and memory by the square of
// the depth, so that 40 kB could take gigabytes.
const maxProtobufDepth = 64

var commentOrString = regexp.MustCompile(`(?s)//[^\n]*|/\*.*?(?:\*/|$)|"(?:[^"\\]|\\.)*"?|'(?:[^'\\]|\\.)*'?`)

// checkSourceDepth does without the parser, which is itself too dear for such a text.
func checkSourceDepth(source string) error {
	depth, dots := 0, 0
	for _, c := range commentOrString.ReplaceAllString(source, " ") {
		switch c {
		case '{', '[', '<':
			depth, dots = depth+1, 0
		case '}', ']', '>':
			depth, dots = max(depth-1, 0), 0
		case '=', ';', ',', ':':
			dots = 0
		case '.':
			dots++
		}
		if depth+dots > maxProtobufDepth {
			return errTooDeep
		}
	}
	return nil
}

// checkSourceNames counts all the words that open a scope as its name.
func checkSourceNames(source string) error {
	scopes := []int{0} // the bytes of each open one, with those around it
	letters := 0
	for _, c := range commentOrString.ReplaceAllString(source, " ") {
		around := scopes[len(scopes)-1]
		switch {
		case c == '{':
			scopes = append(scopes, around+letters)
			letters = 0
		case c == '}':
			scopes = scopes[:max(1, len(scopes)-1)]
			letters = 0
		case c == ';' || c == ',' || c == ':':
			letters = 0
		case !unicode.IsSpace(c):
			letters++
		}
		if around+letters > maxScopeBytes {
			return errLongName
		}
	}
	return nil
}

// checkDescriptorNames is checkSourceNames for a descriptor.
func checkDescriptorNames(file *descriptorpb.FileDescriptorProto) error {
	longest := longestScope(file.MessageType)
	for _, service := range file.Service {
		longest = max(longest, len(service.GetName()))
	}
	if max(longest, len(file.GetPackage())) > maxScopeBytes {
		return errLongName
	}
	return nil
}

func longestScope(messages []*descriptorpb.DescriptorProto) (longest int) {
	for _, m := range messages {
		longest = max(longest, len(m.GetName())+longestScope(m.NestedType))
	}
	return longest
}

// withinDepth takes all bytes that could be a message for one, since the types
// of options are not known yet.
func withinDepth(message []byte, left int) bool {
	for groups := 0; groups <= left; {
		number, kind, n := protowire.ConsumeTag(message)
		if n < 0 {
			return true
		}
		switch message, n = message[n:], 0; kind {
		case protowire.StartGroupType:
			groups++
		case protowire.EndGroupType:
			groups = max(groups-1, 0)
		case protowire.BytesType:
			var inner []byte
			if inner, n = protowire.ConsumeBytes(message); !withinDepth(inner, left-groups-1) {
				return false
			}
		default:
			n = protowire.ConsumeFieldValue(number, kind, message)
		}
		if n < 0 {
			return true
		}
		message = message[n:]
	}
	return false
}

// checkInterpreted refuses options that are still source, since their depth is
// unknown. A descriptor that came out of a compiler has none.
func checkInterpreted(descriptor *descriptorpb.FileDescriptorProto) error {
	return protorange.Range(descriptor.ProtoReflect(), func(at protopath.Values) error {
		if field := at.Index(-1).Step.FieldDescriptor(); field != nil && field.Name() == "uninterpreted_option" {
			return errors.New("the descriptor has an uninterpreted option")
		}
		return nil
	})
}
