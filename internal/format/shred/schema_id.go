package shred

import (
	"bytes"
	"encoding/binary"
	"fmt"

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
	maxSightedSchemas = 64
	maxSamples        = 4 // of each
	maxSampleBytes    = 8 << 20
)

// A SchemaName is how an event names its schema. One of its fields is set.
type SchemaName struct {
	ID   int
	GUID uuid.UUID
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

// A Sighted schema is one that events name, and that their table's layout lacks.
type Sighted struct {
	Name    SchemaName
	samples []sample
}

type sample struct{ value, header []byte }

// Schemas returns what v has sighted.
func (v *Survey) Schemas() []*Sighted { return v.schemas }

// sight may be called on nil.
func (v *Survey) sight(name SchemaName, value, header []byte) {
	// No schema has the id 0, which is how many a binary number begins.
	if v == nil || name == (SchemaName{}) || v.sampleBytes >= maxSampleBytes {
		return
	}
	var sighted *Sighted
	for _, other := range v.schemas {
		if other.Name == name {
			sighted = other
		}
	}
	if sighted == nil {
		if len(v.schemas) == maxSightedSchemas {
			return
		}
		sighted = &Sighted{Name: name}
		v.schemas = append(v.schemas, sighted)
	}
	if len(sighted.samples) < maxSamples {
		sighted.samples = append(sighted.samples, sample{bytes.Clone(value), bytes.Clone(header)})
		v.sampleBytes += len(value) + len(header)
	}
}

// Fits reports whether any of the values that were seen fits a schema. Other binary
// values can begin as if they named one, and must not give their table its columns.
func (s *Sighted) Fits(schema Schema) bool {
	layout, err := Evolve(Layout{Extra: true}, []Schema{schema})
	if err != nil {
		return false
	}
	tree, err := column.NewTree(layout.Columns())
	if err != nil {
		return false
	}
	shredder, err := NewShredder(layout, tree, column.NewVectors(tree))
	if err != nil {
		return false
	}
	for _, sample := range s.samples {
		if shredder.ShredNamed(sample.value, sample.header).Unfit == nil {
			return true
		}
	}
	return false
}
