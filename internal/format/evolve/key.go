package evolve

import (
	"encoding/json"
	"slices"
	"strings"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// maxKeyPartsBytes bounds the Parts of all of a table's keys.
const maxKeyPartsBytes = 32 << 10

// partsFor returns the Parts of a schema for l's keys, given its own layout.
func partsFor(l shred.Layout, s shred.Schema, own shred.Layout) (parts []shred.Layout, partial bool) {
	room := maxKeyPartsBytes
	for _, k := range l.Keys {
		room -= len(envelope.JSON(k.Parts))
	}
	parts = []shred.Layout{}
	messages, _ := compileMessages(s) // it has compiled for own
	bytesLeft := maxRelatedBytes / 16
	s.NoGuesses = true
	for _, m := range messages {
		if !own.LacksMessage(s.ID, m.index) {
			continue
		}
		bytesLeft -= textBytes(s) + compileCostBytes
		if bytesLeft < 0 || room <= 0 {
			return parts, true
		}
		s.Messages = [][]int{m.index}
		part, err := Evolve(shred.Layout{Extra: true}, []shred.Schema{s})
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

// meaningsIn returns the Meanings of a JSON Schema that Connect wrote. Text has none, since it is spelled in one way.
func meaningsIn(text string) map[string]string {
	var schema struct {
		Properties map[string]struct {
			Title, Type string
			Stored      string                 `json:"connect.type"`
			Parameters  struct{ Scale string } `json:"connect.parameters"`
		}
	}
	_ = json.Unmarshal([]byte(text), &schema) // a member of another form has none
	meanings := map[string]string{}
	for name, p := range schema.Properties {
		if isText := p.Type == "string" && p.Stored == ""; p.Title != "" && !isText {
			meanings[name] = p.Type + " " + p.Title + " " + p.Parameters.Scale
		}
	}
	if len(meanings) == 0 {
		return nil
	}
	return meanings
}

// WithKey returns l with a schema for keys, and with the KeyColumn. It leaves the Version to its caller,
// who must give the one that the result is to have. A header may name the schema by any of the GUIDs.
func WithKey(l shred.Layout, s shred.Schema, version int, guids ...uuid.UUID) (shred.Layout, error) {
	key := shred.KeySchema{ID: s.ID, GUIDs: guids}
	if s.Type != shred.JSON {
		s.NoGuesses = false // no key can add a plan
		own, err := Evolve(shred.Layout{Extra: true}, []shred.Schema{s})
		if err != nil {
			return l, err
		}
		for _, guid := range guids {
			own.Aliases = append(own.Aliases, shred.SchemaName{ID: s.ID, GUID: guid})
		}
		key.Layout = &own
	}
	if s.Type == shred.Protobuf {
		key.Parts, key.Partial = partsFor(l, s, *key.Layout)
	}
	key.Type = string(s.Type) + " "
	key.Aliases = []string{}
	key.OfConnect = strings.Contains(s.Text, `"connect.`)
	switch s.Type {
	case shred.Avro:
		root := parseDeclarations(s)
		key.Single = root != nil && root.Declared == nil
		if root != nil && root.Declared != nil && len(root.Declared.Names) > 0 {
			key.Type += root.Declared.Names[0]
			key.Aliases = append(key.Aliases, root.Declared.Names[1:]...)
		}
	case shred.JSON:
		var titled struct{ Title string }
		_ = json.Unmarshal([]byte(s.Text), &titled) // without a title it stays empty
		key.Type += titled.Title
		if key.OfConnect {
			key.Meanings = meaningsIn(s.Text)
		}
	}
	if i := slices.IndexFunc(l.Keys, func(k shred.KeySchema) bool { return k.ID == s.ID }); i >= 0 {
		if had := l.Keys[i]; had.Parts != nil { // it lacked only its names
			had.Type = key.Type
			had.Aliases = key.Aliases
			had.OfConnect = key.OfConnect
			l.Keys = slices.Replace(slices.Clone(l.Keys), i, i+1, had)
			return l, nil
		}
		l.Keys = slices.Delete(slices.Clone(l.Keys), i, i+1)
		if len(key.Parts) == 0 { // no row gains
			l.Keys = append(l.Keys, key)
			return l, nil
		}
	}

	if l.KeyColumnID() == 0 {
		id := max(column.LastID(l.Typed)+1, column.FirstTypedID)
		if id > column.MaxID {
			return l, notTable("the table has no room for the column %s", shred.KeyColumn)
		}
		if len(l.Typed) == 0 {
			l.Edition = shred.Edition
		}
		l.Typed = append(slices.Clip(l.Typed), column.Column{ID: id, Name: shred.KeyColumn, Kind: column.String})
	}

	// Any older row may name the schema, whether it has leftovers or not.
	l.AddGain(version, []int{l.KeyColumnID()})
	refill := shred.Refill{Version: version, Complete: l.KeyColumnID() - 1}
	if !slices.Contains(l.Refills, refill) {
		l.Refills = append(slices.Clip(l.Refills), refill)
	}
	l.Keys = append(slices.Clip(l.Keys), key)
	return l, nil
}
