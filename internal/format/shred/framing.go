package shred

import (
	"encoding/binary"
	"encoding/json"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Confluent's serializers put a schema's id before a value, and for Protobuf a message index after that.
// Other producers leave out the index, or both. Bytes do not tell their schema, so a value without an id follows
// only one that the topic's settings name. One without an index follows only a file's sole message.
// See journal/values-without-a-frame.md.

// lowestTag is that of a field with the number 1. As an index, it would name a message four levels deep.
const lowestTag = 1 << 3

// mayLackIndex reports whether what follows a schema's name could be a message without an index before it.
func mayLackIndex(rest []byte) bool { return len(rest) == 0 || rest[0] >= lowestTag }

// findMessagePlan passes the value's message index, if it has one, and returns the plan of its message or nil.
func (s *Shredder) findMessagePlan() *plan {
	plans, start := s.named.plans, s.at
	index := s.namedMessage()
	i := slices.IndexFunc(plans, func(p plan) bool { return slices.Equal(p.Message, index) })
	if i >= 0 && !s.broken {
		return &plans[i]
	}

	rest := s.named.header
	if rest == nil {
		rest = s.in[start:]
	}
	i = slices.IndexFunc(plans, func(p plan) bool { return p.Root.Sole })
	if i < 0 || !mayLackIndex(rest) {
		return nil
	}
	// Forget the attempt to read an index.
	s.at = start
	s.broken = false
	s.misfits = 0
	s.unfit = s.unfit[:0]
	return &plans[i]
}

// A ValueSchema is the schema of the values that name none, from some commit time on.
type ValueSchema struct {
	ID      int   `json:"id"`
	SinceMs int64 `json:"since_ms,omitempty"`
}

// WithUnframed returns l with other Unframed, to be stored under the given version. Any
// row may read differently by that, so all names wait until all rows have been shredded again.
func (l Layout) WithUnframed(schemas []ValueSchema, version int) Layout {
	if slices.Equal(schemas, l.Unframed) {
		return l
	}
	l.Unframed = schemas
	l.Refills = append(slices.Clip(l.Refills), Refill{Version: version, Complete: column.FirstTypedID - 1})
	return l.Reopened(version)
}

// unframedSchema returns the id of the schema that the next value follows if it names none, or 0.
func (s *Shredder) unframedSchema() (id int) {
	for _, schema := range s.unframed {
		if schema.SinceMs <= s.CommitMs {
			id = schema.ID
		}
	}
	return id
}

// shredUnframed adds the row of a value that may name no schema, in a table that has one for such values.
func (s *Shredder) shredUnframed(value []byte, id int) Row {
	if s.isPlainObject(value, id) {
		return s.shredAsNamed(value, nil)
	}
	s.header = binary.BigEndian.AppendUint32(append(s.header[:0], namedByID), uint32(id))

	// Avro often begins with a zero, so a frame counts only if the schema that it names reads the rest.
	headers := [][]byte{s.header}
	if name, size := parseSchemaName(value, false); size > 0 && name.ID != 0 {
		headers = [][]byte{nil, s.header}
	}
	spent := 0
	for _, header := range headers {
		row := s.shredAsNamed(value, header)
		row.Entries += spent
		if s.followed != nil && (row.Unfit == nil || row.Lacks) || header == nil && s.isForeign(value) {
			return row
		}
		spent = row.Entries
		s.undoRow()
	}

	// What the wrong schema makes of some bytes is noise, so the row gets none of that.
	row := s.shredAsNamed(value, nil)
	row.Entries += spent
	return row
}

// isForeign reports whether a value begins with the id of another topic's schema.
func (s *Shredder) isForeign(value []byte) bool {
	name, _ := parseSchemaName(value, false)
	return slices.Contains(s.foreign, name)
}

// isPlainObject reports whether a value is a JSON object, which a binary schema could fit only by accident.
func (s *Shredder) isPlainObject(value []byte, id int) bool {
	plans := s.plans[SchemaName{ID: id}]
	takesAnything := len(plans) > 0 && slices.ContainsFunc(plans[0].Root.Fields, func(f *Field) bool { return f.Rest })
	if takesAnything || len(plans) > 0 && plans[0].Type == JSON {
		return false
	}
	return len(value) > 0 && value[0] == '{' && json.Valid(value)
}
