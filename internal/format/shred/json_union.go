package shred

import "github.com/tarnhq/tarn/internal/format/column"

// When a topic goes from JSON to Avro, and a member becomes a union, its JSON rows show it in the branch of its JSON type.
// The union's column is then an echo, with a field for each branch that JSON can take: see wrapJSONInto.

// jsonUnion reports false, having added nothing, if no branch of f is for the value that begins with c.
func (s *Shredder) jsonUnion(f *field, c byte, rep uint8) bool {
	var taken *field
	for _, branch := range f.children {
		if taken == nil && JSONTypeOf(branch.Kind) == jsonTypeAt(c) {
			taken = branch
		}
	}
	if taken == nil {
		return false
	}
	for _, branch := range f.children {
		if branch == taken {
			s.jsonValue(branch, rep)
		} else {
			branch.addNull(rep)
		}
	}
	s.endStruct(f, rep)
	return true
}

// jsonTypeAt goes by the first byte of a value that is not null.
func jsonTypeAt(c byte) JSONType {
	switch c {
	case '"':
		return TypeString
	case '{':
		return TypeObject
	case '[':
		return TypeArray
	case 't', 'f':
		return TypeBoolean
	}
	return TypeNumber
}

// IsJSONScalar reports whether JSON's own values fill a column of a kind.
func IsJSONScalar(k column.Kind) bool {
	return k == column.Boolean || k == column.Long || k == column.Double || k == column.String
}
