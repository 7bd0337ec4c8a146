package shred

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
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

// BinaryVersions returns the Avro and Protobuf schemas that fill no column beyond a field id. A file
// that ends with that column may have been written under any of them. They are ordered as Unframed is.
func (l Layout) BinaryVersions(lastID int) (ids []int) {
	for _, p := range slices.Backward(l.Plans) {
		within := p.Type != JSON
		p.Root.each(func(f *Field) { within = within && f.Column <= lastID })
		if within && !slices.Contains(ids, p.SchemaID) {
			ids = append(ids, p.SchemaID)
		}
	}
	// The others come last, since -1 is the largest uint.
	place := func(id int) uint { return uint(slices.Index(l.Unframed, id)) }
	slices.SortStableFunc(ids, func(a, b int) int { return cmp.Compare(place(a), place(b)) })
	return ids
}

// TryVersion adds the row of a value without a schema id, if one version reads every byte of it.
func (s *Shredder) TryVersion(value []byte, id int) (row Row, fits bool) {
	row, fits = s.tryUnframed(value, id)
	if fits && s.keys != nil {
		s.addKey(&row)
	}
	return row, fits
}

// MayBeUnframed reports whether a value could be Avro or Protobuf that names no schema.
func (s *Shredder) MayBeUnframed(value, header []byte) bool {
	if len(s.unframed) == 0 {
		return false
	}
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

// shredUnframed adds the row under the newest version that reads every byte of the value as a field of its own. If there
// is none, or an older one reads the bytes as other values, it adds nothing, and the Row has only the work that was spent.
func (s *Shredder) shredUnframed(value []byte, versions []int) (row Row, fits bool) {
	name, size := parseSchemaName(value, false)
	if size > 0 {
		s.sighted.sight(name, value, nil) // it may well name a schema that the layout lacks
	}
	spent := 0
	for i, id := range versions {
		row, fits = s.tryUnframed(value, id)
		spent += row.Entries
		if !fits {
			continue
		}
		// Protobuf's tags mean the same in all versions. Avro has only the order of its fields.
		older := versions[i+1:]
		if s.followed.Type == Avro && len(older) > 0 {
			spent += s.findRival(value, older)
			if s.rivals != nil {
				break
			}
			row, _ = s.tryUnframed(value, id)
			spent += row.Entries
		}
		row.Entries = spent
		return row, true
	}
	return Row{Entries: spent}, false
}

// tryUnframed adds the row under one version, if that reads every byte of the value.
func (s *Shredder) tryUnframed(value []byte, id int) (row Row, fits bool) {
	s.header = binary.BigEndian.AppendUint32(append(s.header[:0], namedByID), uint32(id))
	row, _ = s.shredOnce(value, s.header)
	fits = !s.metUnknownField && !s.metRepeat && s.followed != nil
	if fits {
		// Bytes without a length would take a frame for their own. In any other schema, JSON fits only by accident.
		_, frameSize := parseSchemaName(value, false)
		takesAnything := slices.ContainsFunc(s.followed.Root.Fields, func(f *Field) bool { return f.Rest })
		if takesAnything {
			fits = frameSize == 0 && (row.Unfit == nil || row.Lacks)
		} else {
			fits = row.Unfit == nil && (value[0] != '{' || !json.Valid(value))
		}
	}
	if !fits {
		s.undoRow()
	}
	return row, fits
}

// rivalsError is that of a value with two readings. Rows store it, and WithRivals reads it back.
const rivalsError = "the value names no schema, and schemas %d and %d read it differently; delete the version that no producer uses"

// WithRivals returns the versions to try for an old row that has that error, and nil for any other. Only deleting
// a rival settles the row. One that newer versions have pushed out of Unframed may still be its writer's.
func (s *Shredder) WithRivals(unfit []byte) (versions []int) {
	var older, newer int
	if _, err := fmt.Sscanf(string(unfit), rivalsError, &older, &newer); err != nil || len(s.unframed) < MaxUnframed {
		return nil
	}
	versions = slices.Clone(s.unframed)
	for _, id := range []int{newer, older} {
		if id < s.unframed[MaxUnframed-1] && !slices.Contains(versions, id) {
			versions = append(versions, id)
		}
	}
	return versions
}

// findRival takes back the row that was just added. It sets s.rivals if one of some older
// versions gives the value other cells, and returns the work that it spent.
func (s *Shredder) findRival(value []byte, older []int) (spent int) {
	newestID := s.followed.SchemaID
	s.reading = slices.Grow(s.reading[:0], len(s.typed))[:len(s.typed)]
	for i := range s.typed {
		s.reading[i] = appendLastRow(s.reading[i][:0], &s.typed[i])
	}
	s.undoRow()
	for _, id := range older {
		row, fits := s.tryUnframed(value, id)
		spent += row.Entries
		if !fits {
			continue
		}
		agrees := s.agreesWithReading()
		s.undoRow()
		if !agrees {
			s.rivals = []int{s.followed.SchemaID, newestID}
			break
		}
	}
	return spent
}

// agreesWithReading reports whether the row that was just added says the same as s.reading, which is a newer version's.
func (s *Shredder) agreesWithReading() bool {
	for i := range s.typed {
		v := &s.typed[i]
		s.scratch = appendLastRow(s.scratch[:0], v)
		if bytes.Equal(s.scratch, s.reading[i]) {
			continue
		}
		// An older row may have more cells: a field under its former name or type, or a default that was dropped since.
		hasValues := s.reading[i][0] != 0
		if hasValues || !s.followed.completion.touches(v.Leaf) {
			return false
		}
	}
	return true
}

// appendLastRow spells the cells of v's last row, for comparing. The first byte is zero if they are all null.
func appendLastRow(out []byte, v *column.Vector) []byte {
	start := lastRow(v)
	out = binary.AppendUvarint(out, uint64(v.Values()-start.Value))
	for entry := start.Entry; entry < len(v.Def); entry++ {
		l := levelsAt(v, entry)
		out = append(out, l.rep, l.def)
	}
	for value := start.Value; value < v.Values(); value++ {
		if v.Leaf.HoldsBytes {
			out = protowire.AppendBytes(out, v.At(value))
		} else {
			out = binary.AppendVarint(out, v.Numbers[value])
		}
	}
	return out
}
