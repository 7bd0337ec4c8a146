package shred

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Confluent's serializers put a schema's id before a value, and for Protobuf a message index after that.
// Other producers leave out the index, or both. This file reads their values, where that needs no guess
// between messages. See journal/values-without-a-frame.md.

// MaxUnframed bounds the versions that a value without a schema id is tried under, since each costs a walk.
const MaxUnframed = 4

// lowestTag is that of a field with the number 1. As an index, it would name a message four levels deep.
const lowestTag = 1 << 3

// mayLackIndex reports whether what follows a schema's name could be a message without an index before it.
func mayLackIndex(rest []byte) bool { return len(rest) == 0 || rest[0] >= lowestTag }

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

// unframedHeaders returns for each of a layout's Unframed schemas a SchemaHeader that names it.
func unframedHeaders(l Layout) (headers [][]byte) {
	for _, id := range l.Unframed[:min(len(l.Unframed), MaxUnframed)] {
		headers = append(headers, binary.BigEndian.AppendUint32([]byte{namedByID}, uint32(id)))
	}
	return headers
}

// mayBeUnframed reports whether a value could be Avro or Protobuf that names no schema.
func (s *Shredder) mayBeUnframed(value, header []byte) bool {
	name, size := parseSchemaName(value, false)
	switch {
	case size > 0 && s.plans[name] != nil, len(header) > 0:
		return false
	case len(bytes.TrimLeft(value, "\x00")) == 0:
		// An empty value, or a frame that is cut short, would pass for a record of zeros.
		return false
	case size > 0: // Avro often begins with a zero
		return !slices.Contains(s.foreign, name)
	case s.plain == nil && s.inferred == nil:
		return true
	}
	// The topic has had plain JSON, which keeps its way.
	text := bytes.TrimSpace(bytes.TrimPrefix(value, []byte(byteOrderMark)))
	isObject := bytes.HasPrefix(text, []byte("{")) && bytes.HasSuffix(text, []byte("}"))
	return !isObject && (s.plain == nil || !json.Valid(text))
}

// shredUnframed adds the row under the newest version that reads every byte of the value as a field
// of its own. If there is none, it adds nothing, and the Row has only the work that was spent.
func (s *Shredder) shredUnframed(value []byte) (row Row, fits bool) {
	name, size := parseSchemaName(value, false)
	if size > 0 {
		s.sighted.sight(name, value, nil) // it may well name a schema that the layout lacks
	}
	spent := 0
	for _, header := range s.unframed {
		row, _ = s.shredOnce(value, header)
		row.Entries += spent
		// Bytes without a length would take a frame for their own.
		takesAnything := s.followed != nil && slices.ContainsFunc(s.followed.Root.Fields, func(f *Field) bool { return f.Rest })
		if row.Unfit == nil && !s.metUnknownField && (size == 0 || !takesAnything) {
			return row, true
		}
		spent = row.Entries
		s.undoRow()
	}
	return Row{Entries: spent}, false
}
