package shred

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
)

// SchemaHeader is the header in which Confluent's serializers can name a value's
// schema, in place of a prefix of the value.
const SchemaHeader = "__value_schema_id"

// Both begin with one of these. For Protobuf, a message index comes last.
const (
	namedByID   = 0 // four bytes follow
	namedByGUID = 1 // sixteen do

	frameBytes = 5
	guidBytes  = 17
)

// What a Survey remembers of the schemas that a layout lacks.
const (
	// maxSightedSchemas is large, so that other topics' schemas crowd out none that the table can use.
	maxSightedSchemas = 16 << 10
	maxSightedKeys    = 64
	maxSamples        = 4  // of each, or of each of its messages
	maxMessageSamples = 64 // of all its messages
	maxSampleBytes    = 8 << 20
	// Beyond maxFurtherBytes, only the first sample of each schema or message is kept.
	maxFurtherBytes = maxSampleBytes / 4
)

// A SchemaName is how an event names its schema. One of its fields is set.
type SchemaName struct {
	ID   int       `json:"id,omitempty"`
	GUID uuid.UUID `json:"guid,omitzero"`
}

func (n SchemaName) String() string {
	if n.GUID != uuid.Nil {
		return n.GUID.String()
	}
	return fmt.Sprint(n.ID)
}

// parseSchemaName reads the start of a header or of a value. size is zero if that names no schema.
func parseSchemaName(b []byte, inHeader bool) (name SchemaName, size int) {
	switch {
	case len(b) >= frameBytes && b[0] == namedByID:
		return SchemaName{ID: int(binary.BigEndian.Uint32(b[1:]))}, frameBytes
	case inHeader && len(b) >= guidBytes && b[0] == namedByGUID:
		return SchemaName{GUID: uuid.UUID(b[1:guidBytes])}, guidBytes
	}
	return SchemaName{}, 0
}

// EachSchemaName visits whatever a consumer could take for the name of a schema in an event.
func EachSchemaName(key, value []byte, headers iter.Seq2[[]byte, []byte], visit func(SchemaName)) {
	try := func(b []byte, inHeader bool) {
		if name, _ := parseSchemaName(b, inHeader); name != (SchemaName{}) {
			visit(name)
		}
	}
	try(key, false)
	try(value, false)
	for name, header := range headers {
		if string(name) == SchemaHeader || string(name) == KeySchemaHeader {
			try(header, true)
		}
	}
}

// A Sighted schema is one that events name, and that their table's layout lacks, or lacks a message of.
type Sighted struct {
	Name    SchemaName
	ByKey   bool   // a key named it, so it has no samples
	Carried []byte // the text of one that values carry, which has no Name or samples
	samples []sample
	last    Moment // of an event that carries it
}

type sample struct {
	value, header []byte
	message       []int // the index that it has, if it is Protobuf
}

// messages returns the indexes of the Protobuf messages that the value may be.
func (s sample) messages() (indexes [][]int) {
	if s.message != nil {
		indexes = append(indexes, s.message)
	}
	if mayLackIndex(afterSchemaName(s.value, s.header)) {
		indexes = append(indexes, []int{0})
	}
	return indexes
}

// afterSchemaName returns where the message index of an event that names a schema is.
func afterSchemaName(value, header []byte) []byte {
	if _, size := parseSchemaName(header, true); size > 0 {
		return header[size:]
	}
	return value[frameBytes:]
}

// messageOf returns nil if an event that names a schema goes on with no message index.
func messageOf(value, header []byte) []int {
	b := afterSchemaName(value, header)
	count, size := binary.Varint(b)
	if size <= 0 || count < 0 || count > column.MaxDepth {
		return nil
	}
	index := make([]int, max(count, 1)) // an empty list stands for the first
	for i := range count {
		b = b[size:]
		var n int64
		if n, size = binary.Varint(b); size <= 0 {
			return nil
		}
		index[i] = int(n)
	}
	return index
}

// Schemas returns what v has sighted.
func (v *Survey) Schemas() []*Sighted {
	return slices.Concat(v.schemas, v.keySchemas, v.carriedSchemas(), v.reorderedSchemas())
}

// KnowsMoreSchemas reports whether l has a plan or a GUID that old lacks. One Survey, and one growth, take only
// so many schemas. So events that have brought a table some may name further ones, and need another Survey.
// That ends, because a layout's size is bounded.
func (l Layout) KnowsMoreSchemas(old Layout) bool { return l.schemaNames() > old.schemaNames() }

// schemaNames counts the ways in which an event can name one of l's plans.
func (l Layout) schemaNames() int {
	count := len(l.Plans) + len(l.Aliases)
	for _, p := range l.Plans {
		if p.GUID != uuid.Nil {
			count++
		}
	}
	return count
}

func (v *Survey) sightKey(name SchemaName) {
	isSame := func(other *Sighted) bool { return other.Name == name }
	if len(v.keySchemas) < maxSightedKeys && !slices.ContainsFunc(v.keySchemas, isSame) {
		v.keySchemas = append(v.keySchemas, &Sighted{Name: name, ByKey: true})
	}
}

// sight may be called on nil.
func (v *Survey) sight(name SchemaName, value, header []byte) {
	// No schema has the id 0, which is how many a binary number begins.
	if v == nil || name == (SchemaName{}) || v.sampleBytes >= maxSampleBytes {
		return
	}
	sighted := v.byName[name]
	if sighted == nil {
		if len(v.schemas) == maxSightedSchemas || v.IsRegistered != nil && !v.IsRegistered(name) {
			return
		}
		sighted = &Sighted{Name: name}
		v.schemas = append(v.schemas, sighted)
		if v.byName == nil {
			v.byName = map[SchemaName]*Sighted{}
		}
		v.byName[name] = sighted
	}
	if len(sighted.samples) == maxMessageSamples {
		return
	}
	message, alike := messageOf(value, header), 0
	for _, other := range sighted.samples {
		if slices.Equal(other.message, message) {
			alike++
		}
	}
	if alike == 0 || alike < maxSamples && v.sampleBytes < maxFurtherBytes {
		sighted.samples = append(sighted.samples, sample{bytes.Clone(value), bytes.Clone(header), message})
		v.sampleBytes += len(value) + len(header)
	}
}

// NamesNewMessage reports whether a value that was seen names a message that l has no plan for.
func (s *Sighted) NamesNewMessage(l Layout, schema Schema) bool {
	return schema.Type == Protobuf && slices.ContainsFunc(s.Messages(), func(index []int) bool { return l.LacksMessage(schema.ID, index) })
}

// Messages returns the indexes of the Protobuf messages that the values may be.
func (s *Sighted) Messages() (indexes [][]int) {
	for _, seen := range s.samples {
		indexes = append(indexes, seen.messages()...)
	}
	return indexes
}

// Fit is evolve.Try, given a layout with only that schema.
func (s *Sighted) Fit(layout Layout, schema Schema) (_ Schema, fits bool) {
	tree, err := column.NewTree(layout.Columns())
	if err != nil {
		return schema, false
	}
	shredder, err := NewShredder(layout, tree, column.NewVectors(tree))
	if err != nil {
		return schema, false
	}
	samples := s.samples
	if schema.Type != Protobuf { // each further one is a chance to fit by accident
		samples = samples[:min(len(samples), maxSamples)]
	}
	for _, seen := range samples {
		if shredder.ShredNamed(seen.value, seen.header).Unfit != nil {
			continue
		}
		if schema.Type != Protobuf {
			return schema, true
		}
		schema.Messages = append(schema.Messages, shredder.followed.Message)
	}
	return schema, len(schema.Messages) > 0
}
