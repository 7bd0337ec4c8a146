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
	"github.com/tarnhq/tarn/internal/format/envelope"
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
	// maxKeyPartsBytes bounds the Parts of all of a table's keys.
	maxKeyPartsBytes = 32 << 10
)

// A KeySchema is all that is needed to read the keys that name one schema.
type KeySchema struct {
	ID    int         `json:"id"`
	GUIDs []uuid.UUID `json:"guids,omitempty"`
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

// partsFor returns the Parts of a schema for l's keys, given its own layout.
func (l Layout) partsFor(s Schema, own Layout) (parts []Layout, partial bool) {
	room := maxKeyPartsBytes
	for _, k := range l.Keys {
		room -= len(envelope.JSON(k.Parts))
	}
	parts = []Layout{}
	messages, _ := compileMessages(s) // it has compiled for own
	bytesLeft := maxRelatedBytes / 16
	s.NoGuesses = true
	for _, m := range messages {
		if !own.LacksMessage(s.ID, m.index) {
			continue
		}
		bytesLeft -= s.textBytes() + compileCostBytes
		if bytesLeft < 0 || room <= 0 {
			return parts, true
		}
		s.Messages = [][]int{m.index}
		part, err := Evolve(Layout{Extra: true}, []Schema{s})
		part.Aliases = own.Aliases
		if size := len(envelope.JSON(part)); err == nil && len(part.Plans) > 0 && size <= room {
			parts = append(parts, part)
			room -= size
		} else {
			partial = partial || size > room
		}
	}
	return parts, partial
}

// KnowsKey reports whether l can read the keys of a schema.
func (l Layout) KnowsKey(schemaID int) bool {
	return slices.ContainsFunc(l.Keys, func(k KeySchema) bool { return k.ID == schemaID && !k.lacksParts() })
}

// WithKey returns l with a schema for keys, and with the KeyColumn. It leaves the Version to its caller,
// who must give the one that the result is to have. A header may name the schema by any of the GUIDs.
func (l Layout) WithKey(s Schema, version int, guids ...uuid.UUID) (Layout, error) {
	key := KeySchema{ID: s.ID, GUIDs: guids}
	if s.Type != JSON {
		s.NoGuesses = false // no key can add a plan
		own, err := Evolve(Layout{Extra: true}, []Schema{s})
		if err != nil {
			return l, err
		}
		for _, guid := range guids {
			own.Aliases = append(own.Aliases, SchemaName{ID: s.ID, GUID: guid})
		}
		key.Layout = &own
	}
	if s.Type == Protobuf {
		key.Parts, key.Partial = l.partsFor(s, *key.Layout)
	}
	if i := slices.IndexFunc(l.Keys, func(k KeySchema) bool { return k.ID == s.ID }); i >= 0 {
		l.Keys = slices.Delete(slices.Clone(l.Keys), i, i+1)
		if len(key.Parts) == 0 { // no row gains
			l.Keys = append(l.Keys, key)
			return l, nil
		}
	}
	if s.Type == Avro {
		root := parseDeclarations(s)
		key.Single = root != nil && root.declared == nil
	}

	if l.keyColumn() == 0 {
		id := max(column.LastID(l.Typed)+1, column.FirstTypedID)
		if id > column.MaxID {
			return l, notTable("the table has no room for the column %s", KeyColumn)
		}
		if len(l.Typed) == 0 {
			l.Edition = Edition
		}
		l.Typed = append(slices.Clip(l.Typed), column.Column{ID: id, Name: KeyColumn, Kind: column.String})
	}

	// Any older row may name the schema, whether it has leftovers or not.
	l.addGain(version, []int{l.keyColumn()})
	refill := Refill{Version: version, Complete: l.keyColumn() - 1}
	if !slices.Contains(l.Refills, refill) {
		l.Refills = append(slices.Clip(l.Refills), refill)
	}
	l.Keys = append(slices.Clip(l.Keys), key)
	return l, nil
}

// keyColumn returns the id of the KeyColumn, or 0.
func (l Layout) keyColumn() int {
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
	node := typedNode(tree, l.keyColumn())
	if node == nil || node.Kind != column.String {
		return nil, errors.New("the keys have no column")
	}
	k := &keyReader{vector: &vectors[node.Lo], schemas: map[SchemaName]*compiledKey{}}
	for _, schema := range l.Keys {
		compiled := &compiledKey{KeySchema: schema}
		for i := range schema.Parts {
			compiled.parts = append(compiled.parts, &compiledKey{KeySchema: KeySchema{ID: schema.ID, Layout: &schema.Parts[i]}})
		}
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
		if f.Wire != wireSpare {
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
	if single, ok := bytes.CutPrefix(text, []byte(`{"`+bareName+`":`)); ok && k.Single {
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
