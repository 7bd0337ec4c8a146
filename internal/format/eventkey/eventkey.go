// Package eventkey says which keys are the same key. One value has many encodings: each version of a
// key's schema has its own id, and Kafka Connect's JSON has the whole schema in each key.
//
// A key's value is the text that SQL shows in _kafka_key_text, or the payload of Connect's JSON, or else its bytes.
// A JSON object is then spelled in one way: in order, without spaces, and without null members.
package eventkey

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Form is how a key is encoded.
type Form int

const (
	// Plain keys name no schema that is known.
	Plain Form = iota
	// Decoded keys name a schema and fit it, or carry their own.
	Decoded
	// Unfit keys name a schema and do not fit it. Their value is their bytes.
	Unfit
)

// A Decoder gives keys' values. It is for one goroutine.
type Decoder struct {
	find     func(shred.SchemaName) *shred.KeySchema
	decoders map[shred.SchemaName]shred.KeyDecoder
	schemas  map[shred.SchemaName]*shred.KeySchema
}

// NewDecoder returns one for the schemas that find has. That returns nil for any other, and is asked again each time.
func NewDecoder(find func(shred.SchemaName) *shred.KeySchema) *Decoder {
	return &Decoder{find: find, decoders: map[shred.SchemaName]shred.KeyDecoder{}, schemas: map[shred.SchemaName]*shred.KeySchema{}}
}

// Among returns NewDecoder's argument for the Keys of a layout.
func Among(schemas []shred.KeySchema) func(shred.SchemaName) *shred.KeySchema {
	return func(name shred.SchemaName) *shred.KeySchema {
		for i := range schemas {
			if schemas[i].ID == name.ID || name.ID == 0 && slices.Contains(schemas[i].GUIDs, name.GUID) {
				return &schemas[i]
			}
		}
		return nil
	}
}

// HeaderOf returns the header by which an event names its key's schema, or nil.
func HeaderOf(headers record.Headers) (header []byte) {
	for name, value := range headers.All() {
		if string(name) == shred.KeySchemaHeader {
			header = value
		}
	}
	return header
}

// Value returns what is equal for all encodings of a key. It is nil for no key, and for a schema's null. It may share the key's bytes.
func (d *Decoder) Value(key, header []byte) ([]byte, Form) {
	if key == nil {
		return nil, Plain
	}
	decoder, known := d.decoderOf(key, header)
	if !known {
		return normalize(key)
	}
	text := decoder.JSON(key, header)
	if text == nil {
		return key, Unfit
	}
	return valueOfJSON(text), Decoded
}

// TypeOf returns the name of a key's record or message, or "". Customer{17} and Driver{17} have one value, and are different keys.
func (d *Decoder) TypeOf(key, header []byte) string {
	value, form := d.Value(key, header)
	if _, isObject := objectOf(value); form != Decoded || !isObject {
		return ""
	}
	if name, _ := shred.NameInKey(key, header); d.schemas[name] != nil {
		_, typeName, _ := strings.Cut(d.schemas[name].TypeOf(key, header), " ") // after its language
		return typeName
	}
	members, _ := objectOf(key)
	carried, _ := members[shred.SchemaMember].(map[string]any)
	typeName, _ := carried["name"].(string)
	return typeName
}

func (d *Decoder) decoderOf(key, header []byte) (_ shred.KeyDecoder, known bool) {
	name, _ := shred.NameInKey(key, header)
	decoder, known := d.decoders[name]
	if known || name == (shred.SchemaName{}) {
		return decoder, known
	}
	schema := d.find(name)
	if schema == nil {
		return decoder, false
	}
	d.schemas[name] = schema
	d.decoders[name] = shred.NewKeyDecoder(*schema)
	return d.decoders[name], true
}

// valueOfJSON takes a single value out of its quotes.
func valueOfJSON(text []byte) []byte {
	text = bytes.TrimSpace(text)
	if string(text) == "null" {
		return nil
	}
	var single string
	if json.Unmarshal(text, &single) == nil && !hasLostText([]byte(single), text) {
		text = []byte(single)
	}
	value, _ := normalize(text)
	return value
}

// normalize leaves all but a JSON object as it is. Doing it twice changes nothing more.
func normalize(key []byte) ([]byte, Form) {
	members, isObject := objectOf(key)
	if !isObject {
		return key, Plain
	}
	payload, isEnvelope := payloadOf(members)
	text := spell(payload)
	switch {
	case hasLostText(text, key):
		return key, Plain
	case isEnvelope:
		return valueOfJSON(text), Decoded
	}
	return text, Plain
}

// objectOf keeps the digits of numbers, which a float would round.
func objectOf(text []byte) (members map[string]any, ok bool) {
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) || !json.Valid(text) || !utf8.Valid(text) {
		return nil, false
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := decoder.Decode(&members)
	return members, err == nil
}

// payloadOf returns that of Connect's envelope, and any other object whole.
func payloadOf(members map[string]any) (_ any, isEnvelope bool) {
	schema, hasSchema := members[shred.SchemaMember]
	payload, hasPayload := members[shred.PayloadMember]
	declared, _ := schema.(map[string]any)
	if !hasSchema || !hasPayload || schema != nil && declared["type"] == nil {
		return members, false
	}
	for name, member := range members {
		if member != nil && name != shred.SchemaMember && name != shred.PayloadMember {
			return members, false
		}
	}
	return payload, true
}

// spell drops null members, which a schema's next version may add to every key.
func spell(value any) []byte {
	dropNulls(value)
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // it has come from JSON
	return bytes.TrimSpace(text.Bytes())
}

func dropNulls(value any) {
	members, _ := value.(map[string]any)
	for name, member := range members {
		if member == nil {
			delete(members, name)
		}
		dropNulls(member)
	}
}

// hasLostText reports whether decoding may have put U+FFFD for half of a surrogate pair, which would make different keys equal.
func hasLostText(decoded, source []byte) bool {
	return bytes.Contains(decoded, []byte("\ufffd")) && bytes.Contains(bytes.ToLower(source), []byte(`\ud`))
}

// IsBlank reports whether a value has nothing that could tell one owner from another: it is empty, or all its members are.
func IsBlank(value []byte) bool {
	if members, isObject := objectOf(value); isObject {
		return isBlank(members)
	}
	return len(value) == 0 || string(value) == `""` || string(value) == "null"
}

func isBlank(value any) bool {
	members, isObject := value.(map[string]any)
	for _, member := range members {
		if !isBlank(member) {
			return false
		}
	}
	return isObject || value == nil || value == ""
}
