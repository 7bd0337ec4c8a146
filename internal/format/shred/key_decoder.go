package shred

import (
	"encoding/json"
	"unicode/utf8"
)

// NameInKey returns the schema that a key or its KeySchemaHeader names, or the zero name, and what follows that name.
func NameInKey(key, header []byte) (_ SchemaName, body []byte) { return keySchemaName(key, header) }

// A KeyDecoder reads the keys of one schema, as the KeyColumn does. It is for one goroutine.
type KeyDecoder struct{ compiled *compiledKey }

// NewKeyDecoder returns that of a schema.
func NewKeyDecoder(schema KeySchema) KeyDecoder { return KeyDecoder{newCompiledKey(schema)} }

// JSON returns a key that names the schema, or nil if it does not fit.
func (d KeyDecoder) JSON(key, header []byte) []byte {
	if d.compiled.Layout != nil {
		text, _ := d.compiled.decode(key, header)
		return text
	}
	if _, body := keySchemaName(key, header); json.Valid(body) && utf8.Valid(body) {
		return body
	}
	return nil
}

func newCompiledKey(schema KeySchema) *compiledKey {
	compiled := &compiledKey{KeySchema: schema}
	for i := range schema.Parts {
		compiled.parts = append(compiled.parts, &compiledKey{KeySchema: KeySchema{ID: schema.ID, Layout: &schema.Parts[i]}})
	}
	return compiled
}
