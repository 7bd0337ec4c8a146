// Package shred splits a value into typed columns and a shape, and renders the
// same bytes from them again.
//
// A Shredder follows a Layout: columns, and a plan for each schema. Package evolve makes
// those from schemas, and package infer from a Survey of JSON that has none. A shape is a small
// program over the columns, so a Renderer needs no schema at all. See docs/use/schemas.md for
// the types and docs/internals/formats/shape.md for the shapes.
package shred

import (
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A Layout is all that is needed to write a topic's table files. The zero
// Layout has no schema and keeps each value whole. A Layout only grows: its
// columns keep their ids and names, and its Enums their positions.
type Layout struct {
	Version int             `json:"version"`
	Typed   []column.Column `json:"typed,omitempty"`
	Enums   []Enum          `json:"enums,omitempty"`
	Plans   []Plan          `json:"plans,omitempty"`

	// PlainJSON is the id of the schema for values that are not framed, or 0.
	PlainJSON int `json:"plain_json,omitempty"`

	// Unframed tells which schema the values follow that name none, in the order of time: see framing.go.
	Unframed []ValueSchema `json:"value_schemas,omitempty"`
	// Foreign are schemas that events have named, and that belong to other topics. They type no row.
	Foreign []SchemaName `json:"foreign,omitempty"`
	// ForeignKeys are schemas that keys have named, and that are not among Keys. Only consumers need them.
	ForeignKeys []SchemaName `json:"foreign_keys,omitempty"`
	// Misprints are the Protobuf schemas that may not be what their producers meant. Their rows have an error.
	Misprints []int `json:"misprints,omitempty"`
	// Aliases are further GUIDs by which events name schemas that have Plans, each with that schema's id.
	Aliases []SchemaName `json:"aliases,omitempty"`
	// Keys are the schemas of the topic's keys: see key.go.
	Keys []KeySchema `json:"keys,omitempty"`

	// Extra says that the table has _kafka_extra. It is never unset.
	Extra bool `json:"extra,omitempty"`
	// Inferred is the plan for plain JSON objects while PlainJSON is 0. See Infer.
	Inferred *Field `json:"inferred,omitempty"`
	// Whole keeps new values whole, and leaves the typed columns null.
	Whole bool `json:"whole,omitempty"`
	// FilledUntil is the commit time, in milliseconds, before which a Whole layout's rows
	// get their cells all the same, since `live` may have shown them.
	FilledUntil int64 `json:"filled_until,omitempty"`

	// IsJSON tells of some string columns, by id, whether they hold JSON text. Plans tell that too, so
	// only a layout that a repair has derived from table files has it.
	IsJSON map[int]bool `json:"is_json,omitempty"`

	// Related counts the Plans that Relate has seen.
	Related int `json:"related,omitempty"`
	// Newest is the id of the subject's newest version, as Relate last saw it.
	Newest  int      `json:"newest,omitempty"`
	Fills   []Fill   `json:"fills,omitempty"`
	Refills []Refill `json:"refills,omitempty"`
	// PackedFills takes the place of Fills once those are too many: see pack.go.
	PackedFills []byte `json:"packed_fills,omitempty"`
	// Outlines spare Relate the parsing of a long history: see evolve/outline.go.
	Outlines []byte `json:"outlines,omitempty"`

	// Edition is that of the release whose plans it has: see evolve/replan.go.
	Edition int `json:"edition,omitempty"`

	// These decide the names that engines see: see names.go.
	NameBindings []NameBinding `json:"claims,omitempty"`
	Gains        []Gain        `json:"gains,omitempty"` // by their Version
	// Leftovers decide which Gain a new column gets: see leftovers.go.
	Leftovers Leftovers `json:"leftovers,omitzero"`
	// Lacking are the columns that some plan should fill, and no Fill says how.
	Lacking []int `json:"lacking,omitempty"`
	// Retired are the columns that only the plans of an earlier Edition filled.
	Retired []int  `json:"retired,omitempty"`
	Echoes  []Echo `json:"echoes,omitempty"`
	// Made has the field's name for each column that was made to take that, by id. No plan tells whose it is.
	// A derived layout also has the columns that rows have shown to be a member's, under their own names.
	Made map[int]string `json:"made,omitempty"`
	// Members are the columns that rows have shown to be the JSON members of their names. Only a derived layout has any, until it is related.
	Members []int `json:"members,omitempty"`

	// Drifted are the columns whose names have moved on, because of a value that they cannot hold: see outgrow.go.
	Drifted []int `json:"drifted,omitempty"`
	// Inexact are those of them that were inferred for numbers, and have met another number.
	Inexact []int `json:"inexact,omitempty"`

	// Unbound are the columns whose names some JSON has had as a member, though no plan for JSON fills them: see namesakes.go.
	Unbound []int `json:"unbound,omitempty"`
	// Contested has the inferred columns whose names one object has had in two spellings, each with the
	// Version from which it takes only its own. That is zero until Relate has seen it. See namesakes.go.
	Contested map[int]int `json:"contested,omitempty"`

	// isWidened is set only on a Shredder's copy, whose plans have borrowed all that they can.
	isWidened bool
}

// An Enum gives the number that stands for each symbol on the wire.
type Enum map[string]int32

// Columns returns all the table's columns: Tarn's own, and then the typed ones.
func (l Layout) Columns() []column.Column { return append(l.Own(), l.Typed...) }

// Own returns Tarn's own columns.
func (l Layout) Own() []column.Column {
	if l.Extra {
		return append(column.Own(), column.Extra())
	}
	return column.Own()
}

// Knows reports whether l has a plan for a schema.
func (l Layout) Knows(schemaID int) bool {
	return slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.SchemaID == schemaID })
}

// Lacks reports whether l has no plan that an event with this name would find.
func (l Layout) Lacks(name SchemaName) bool {
	if slices.ContainsFunc(l.Aliases, func(alias SchemaName) bool { return name == SchemaName{GUID: alias.GUID} }) {
		return false
	}
	return !slices.ContainsFunc(l.Plans, func(p Plan) bool {
		return name == SchemaName{ID: p.SchemaID} || name == SchemaName{GUID: p.GUID}
	})
}

// LacksMessage reports whether l has no plan for one message of a Protobuf schema.
func (l Layout) LacksMessage(schemaID int, index []int) bool {
	return !slices.ContainsFunc(l.Plans, func(p Plan) bool { return p.SchemaID == schemaID && slices.Equal(p.Message, index) })
}

// A Plan maps one schema, or one message of a Protobuf schema, to columns.
// Plans are stored instead of schemas, so that a new version of a parser
// cannot change what a Layout means.
type Plan struct {
	SchemaID int    `json:"schema_id"`
	Type     Type   `json:"type"`
	Message  []int  `json:"message,omitempty"` // the index that Protobuf values begin with
	Root     *Field `json:"root"`

	// Digest takes the place of SchemaID for a schema that values carry: see DigestOf.
	Digest []byte `json:"digest,omitempty"`
	// Seen and Returns order such schemas: see carried_order.go.
	Seen    Moment `json:"seen,omitzero"`
	Returns int    `json:"returns,omitempty"`

	// These need Layout.Extra.
	Name    string    `json:"name,omitempty"`    // a Protobuf message's full name
	GUID    uuid.UUID `json:"guid,omitzero"`     // set once an event has named the schema by it
	Records []*Field  `json:"records,omitempty"` // the records or messages that spare fields refer to
}

// A Field is one node of a schema.
type Field struct {
	Name   string      `json:"name,omitempty"`
	Column int         `json:"column,omitempty"` // a field id
	Kind   column.Kind `json:"kind,omitempty"`   // as written; the column may be wider
	Wire   Wire        `json:"wire,omitempty"`
	Fields []*Field    `json:"fields,omitempty"` // as a Column's Children, or a union's branches

	Required bool  `json:"required,omitempty"`  // JSON: a value without it does not fit
	Nullable bool  `json:"nullable,omitempty"`  // JSON: a value with null for it fits
	Size     int   `json:"size,omitempty"`      // of Avro's fixed, or of a WireSigned
	Enum     int   `json:"enum,omitempty"`      // an index into Enums
	Number   int32 `json:"number,omitempty"`    // Protobuf
	Oneof    int   `json:"oneof,omitempty"`     // Protobuf: which one it is in, from 1
	Implicit bool  `json:"implicit,omitempty"`  // Protobuf: absent means zero, not null
	Decimals int   `json:"decimals,omitempty"`  // of the unit that WireClock, WireDigits or a JSON time of day counts
	Rest     bool  `json:"rest,omitempty"`      // Avro: bytes without a length, up to the value's end
	OrNumber bool  `json:"or_number,omitempty"` // JSON: a string that takes a number too, as its text
	Sole     bool  `json:"sole,omitempty"`      // Protobuf: the root of the message that a value without an index is
	// Allows is the type that a JSON Schema declares, if its column may hold less. String stands for any. See outgrow.go.
	Allows column.Kind `json:"allows,omitempty"`
	// Adopted says that a JSON Schema lacks this inferred field.
	Adopted bool `json:"adopted,omitempty"`
	// Default is what an Implicit field has in place of zero, as it would be on the wire after its tag.
	// For Connect it is the JSON that stands for a missing value.
	Default []byte `json:"default,omitempty"`
	// StoredUnit is the Unit of a field whose schema cannot be parsed again, since only values have it.
	StoredUnit string `json:"unit,omitempty"`

	// Spare is the type of a field that has no column. In such a type, Record counts
	// from 1 among the plan's Records, and Symbols names an enum's numbers.
	Spare   *Field           `json:"spare,omitempty"`
	Record  int              `json:"record,omitempty"`
	Symbols map[int32]string `json:"symbols,omitempty"`

	// The rest is not stored. Package evolve sets these while it parses a schema.
	SpareType *Field `json:"-"` // what Spare is to be, should the field get no column
	Shown     *Field `json:"-"` // Avro: what a type's annotations make of it, if it gets a column
	Awkward   error  `json:"-"` // why it can have none
	Whole     bool   `json:"-"` // it is the one field of a WireBare root
	Branch    bool   `json:"-"` // it is one of a union's
	Nuance    `json:"-"`
	// Alternative says that a JSON Schema gives the Kind in a oneOf or anyOf, so other values may be valid too.
	Alternative bool `json:"-"`
	// Open says that a JSON Schema takes any value here.
	Open bool `json:"-"`

	// These are set only for Relate. Fallback is the default of an Avro enum.
	Declared  *Declaration `json:"-"`
	Fallback  string       `json:"-"`
	TypeName  string       `json:"-"` // of a named Avro type, in full
	StandsFor int          `json:"-"` // the column of the branch that a bare value is shown in: see wrapInto
	IsChosen  bool         `json:"-"` // see echoWithin

	// Borrowed is set only on a Shredder's copies: the value's own schema does not ask for this field.
	Borrowed bool `json:"-"`
	// defaulted is set on such a field if the value's own plan has a Fill that gives it its zero.
	defaulted bool

	// Evolve moves these into the Layout's columns and Enums.
	Precision, Scale int  `json:"-"`
	Numbers          Enum `json:"-"`
}

// A Wire says how a Field is encoded, where its Kind leaves that open. The
// numbers are stored.
type Wire uint8

const (
	WireNatural   Wire = iota
	WireVarint         // Protobuf: int32, int64, uint64, bool
	WireUint32         // Protobuf
	WireZigzag         // Protobuf's sint, Avro's int and long
	WireMillis         // Avro: a timestamp
	WireFixed32        // float, and Protobuf's fixed32 and sfixed32
	WireFixed64        // likewise
	WireBytes          // string and bytes
	WireFixed          // Avro
	WireEnum           // a number that stands for a symbol
	WireEmpty          // a record or message without fields: true where present
	WireTimestamp      // google.protobuf.Timestamp
	WireNull           // Avro: always null
	WireOptional       // Avro: a union with one branch that is not null
	WireUnion          // Avro: a struct with a field for each branch
	WireText           // JSON: any value, kept as its text
	WireBare           // JSON: a root whose only field is the whole value
	WireSpare          // a field without a column: see spare.go

	// The column shows these in another form than the event has: see recode.go.
	WireNanos          // a timestamp
	WireClock          // Avro: a time of day, as text
	WireDigits         // Avro: a decimal in bytes or in a fixed, as text
	WireScaledDigits   // Avro: Debezium's VariableScaleDecimal, as text
	WireDecimalMessage // confluent.type.Decimal, as text
	WireStruct         // google.protobuf.Struct, as JSON text
	WireValue          // likewise, google.protobuf.Value
	WireList           // likewise, google.protobuf.ListValue
	WireCount          // JSON: a date in days, or a timestamp in microseconds
	WireSigned         // Connect: an integer of Size bytes
)
