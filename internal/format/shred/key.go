package shred

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A key that names a schema is binary, and it is all that a tombstone has. So a table whose topic has key
// schemas gets one more column, with the key as JSON, or as plain text if it is a single value.
//
// Text needs no rules for a schema that changes, and so has every key under one name. The event's key is
// always rendered from _kafka_key, so this column cannot change an event.

const (
	// KeyColumn is that column. It is among a layout's Typed ones, and no plan names it.
	KeyColumn = column.OwnPrefix + "key_text"
	// KeySchemaHeader is SchemaHeader for a key.
	KeySchemaHeader = "__key_schema_id"

	// A key whose text would be longer has none. Each element of a list repeats its fields' names.
	maxKeyTextBytes = 1 << 20
)

// A KeySchema is all that is needed to read the keys that name one schema.
type KeySchema struct {
	ID    int         `json:"id"`
	GUIDs []uuid.UUID `json:"guids,omitempty"`
	// Type tells apart the keys of different things: it is the schema's language, and its record's name or its title.
	// It is empty if an earlier release stored the schema.
	Type string `json:"type,omitempty"`
	// Aliases are the other names of an Avro record. It is nil if an earlier release stored the schema.
	Aliases []string `json:"aliases,omitzero"`
	// OfConnect says that Kafka Connect wrote the schema, and so named it after a table.
	OfConnect bool `json:"of_connect,omitempty"`
	// Meanings has what Connect says the members of a JSON key stand for, such as a time in some unit.
	Meanings map[string]string `json:"meanings,omitempty"`
	// Layout is that of a table with only this schema. It is nil for JSON, which is text already.
	Layout *Layout `json:"layout,omitempty"`
	// Single says that the schema is no record, so that its layout has the one column "value".
	Single bool `json:"single,omitempty"`
	// Parts has a layout for each Protobuf message that Layout lacks, as far as there was room. It
	// is nil if an earlier release stored the schema. In one layout, their fields could lose their names.
	Parts []Layout `json:"parts,omitzero"`
	// Partial says that some message found no room.
	Partial bool `json:"partial,omitempty"`
}

// lacksParts reports whether k is of Protobuf, and was stored by such a release.
func (k KeySchema) lacksParts() bool {
	return k.Parts == nil && k.Layout != nil && !slices.ContainsFunc(k.Layout.Plans, func(p Plan) bool { return p.Type == Avro })
}

func (k KeySchema) lacksMessage(index []int) bool {
	has := func(l Layout) bool { return !l.LacksMessage(k.ID, index) }
	return k.Layout != nil && !has(*k.Layout) && !slices.ContainsFunc(k.Parts, has)
}

// TypeOf returns Type for a key that names k. In Protobuf each message is a type.
func (k KeySchema) TypeOf(key, header []byte) string {
	if k.Layout == nil || len(k.Layout.Plans) == 0 || k.Layout.Plans[0].Type != Protobuf {
		return k.Type
	}
	message := messageOf(key, header)
	for _, l := range append([]Layout{*k.Layout}, k.Parts...) {
		for _, p := range l.Plans {
			if slices.Equal(p.Message, message) {
				return k.Type + p.Name
			}
		}
	}
	return k.Type + k.Layout.Plans[0].Name
}

// KnowsKey reports whether l can read the keys of a schema.
func (l Layout) KnowsKey(schemaID int) bool {
	return slices.ContainsFunc(l.Keys, func(k KeySchema) bool { return k.ID == schemaID && !k.lacksParts() && k.Aliases != nil })
}

// KeyColumnID returns the id of the KeyColumn, or 0.
func (l Layout) KeyColumnID() int {
	for _, c := range l.Typed {
		if c.Name == KeyColumn {
			return c.ID
		}
	}
	return 0
}

// keyReader holds what a Shredder needs to fill the KeyColumn.
type keyReader struct {
	vector  *column.Vector
	schemas map[SchemaName]*compiledKey
	// key and header are those of the event that is being shredded.
	key, header []byte
}

type compiledKey struct {
	KeySchema
	shredder *Shredder // built when a key first names the schema
	failed   bool      // it cannot be built
	parts    []*compiledKey
}

func newKeyReader(l Layout, tree *column.Tree, vectors []column.Vector) (*keyReader, error) {
	node := TypedNode(tree, l.KeyColumnID())
	if node == nil || node.Kind != column.String {
		return nil, errors.New("the keys have no column")
	}
	k := &keyReader{vector: &vectors[node.Lo], schemas: map[SchemaName]*compiledKey{}}
	for _, schema := range l.Keys {
		compiled := newCompiledKey(schema)
		k.schemas[SchemaName{ID: schema.ID}] = compiled
		for _, guid := range schema.GUIDs {
			k.schemas[SchemaName{GUID: guid}] = compiled
		}
	}
	return k, nil
}

// ReadsKeys reports whether SetKey has any effect.
func (s *Shredder) ReadsKeys() bool { return s.keys != nil || s.sighted != nil }

// SetKey gives the key and the KeySchemaHeader of the event whose value is shredded next.
func (s *Shredder) SetKey(key, header []byte) {
	if s.keys != nil {
		s.keys.key = key
		s.keys.header = header
	}
	name, _ := keySchemaName(key, header)
	if name == (SchemaName{}) || s.sighted == nil {
		return
	}
	isOwn := s.keys != nil && s.keys.schemas[name] != nil
	if !isOwn && !slices.Contains(s.foreignKeys, name) {
		s.sighted.sightKey(name)
	}
}

// keySchemaName returns the schema that a key names, if any, and what follows that name.
func keySchemaName(key, header []byte) (_ SchemaName, body []byte) {
	if name, size := parseSchemaName(header, true); size > 0 {
		return name, key
	}
	name, size := parseSchemaName(key, false)
	return name, key[size:]
}

// addKey replaces the null that a row has in the KeyColumn, if its key names a schema and fits it.
func (s *Shredder) addKey(row *Row) {
	k := s.keys
	name, body := keySchemaName(k.key, k.header)
	schema := k.schemas[name]
	if schema == nil || k.key == nil {
		return
	}

	text, entries := body, 0
	if schema.Layout != nil {
		text, entries = schema.decode(k.key, k.header)
	} else if !json.Valid(text) || !utf8.Valid(text) {
		return
	}
	if text == nil && row.Unfit == nil && schema.Partial && schema.lacksMessage(messageOf(k.key, k.header)) {
		row.Shape = nil
		row.Unfit = []byte(KeyColumn + ": the table has no room to describe this key's message")
		row.Lacks = true
	}
	row.Entries += entries + len(text)/8
	text = bytes.TrimSpace(text)
	if len(text) == 0 || string(text) == "null" {
		return
	}
	if text[0] == '"' {
		text, _, _ = unescape(nil, text[1:len(text)-1]) // it is known to be JSON
	}

	k.vector.Undo(0)
	k.vector.AddBytes(0, text)
	if row.Shape != nil { // a shape must take every value of its row
		row.Shape = binary.AppendUvarint(append(row.Shape, byte(opSkip)), uint64(k.vector.Leaf.ID))
	}
}

// decode returns a key as JSON, or nil if it does not fit. It also returns the work that it took.
func (k *compiledKey) decode(key, header []byte) (text []byte, entries int) {
	if len(k.parts) > 0 {
		message := messageOf(key, header)
		for _, part := range k.parts {
			if !part.Layout.LacksMessage(k.ID, message) {
				return part.decode(key, header)
			}
		}
	}
	if k.shredder == nil && !k.failed {
		k.failed = k.compile() != nil
	}
	if k.failed {
		return nil, 0
	}
	s := k.shredder
	for i := range s.vectors {
		s.vectors[i].Reset()
	}
	row := s.ShredNamed(key, header)
	if row.Unfit != nil || s.followed == nil {
		return nil, row.Entries
	}

	// A Protobuf file's other messages have columns there too.
	var columns []*column.Node
	for _, f := range s.followed.root.children {
		if f.Wire != WireSpare {
			columns = append(columns, f.node)
		}
	}
	if row.Extra != nil && !k.Single {
		columns = append(columns, s.tree.Node(column.ExtraID))
	}
	text = column.AppendJSON(nil, columns, s.vectors, maxKeyTextBytes)
	if len(text) > maxKeyTextBytes {
		return nil, row.Entries + len(text)/8
	}
	if single, ok := bytes.CutPrefix(text, []byte(`{"`+BareName+`":`)); ok && k.Single {
		text = single[:len(single)-1]
	}
	return text, row.Entries
}

func (k *compiledKey) compile() error {
	tree, err := column.NewTree(k.Layout.Columns())
	if err != nil {
		return fmt.Errorf("key schema %d: %w", k.ID, err)
	}
	k.shredder, err = NewShredder(*k.Layout, tree, column.NewVectors(tree))
	if err != nil {
		return fmt.Errorf("key schema %d: %w", k.ID, err)
	}
	k.shredder.SkipAudit = true // its shapes are not used
	return nil
}
