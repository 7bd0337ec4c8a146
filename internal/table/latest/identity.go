package latest

// Which keys are the same key. One that has a schema goes by its decoded value, since that schema changes with
// a column's type or default. Any other goes by its bytes, as in Kafka's compaction.

import (
	"bytes"
	"encoding/json"
	"hash/maphash"

	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// A keyHash stands for a key. Among a billion, two are alike with a chance of 10⁻²¹.
// The seeds never leave the process, so nobody can choose keys that are.
type keyHash [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashOf(key []byte) keyHash {
	return keyHash{maphash.Bytes(seeds[0], key), maphash.Bytes(seeds[1], key)}
}

// An encoding stands for all of a key but its value, such as its schema. It is zero for a key that is not decoded.
type encoding uint32

func encodingOf(wrapping []byte) encoding { return encoding(maphash.Bytes(seeds[0], wrapping)) | 1 }

// A keyReader is for one goroutine.
type keyReader struct {
	find     func(shred.SchemaName) *shred.KeySchema
	decoders map[*shred.KeySchema]shred.KeyDecoder
	objects  *eventkey.Decoder // it knows no schema, and so only spells JSON in one way
	scratch  []byte

	// Of the last key in Connect's JSON: its text up to the payload, and its schema's name.
	head []byte
	name string
}

func newKeyReader(layout tablefile.Layout) *keyReader {
	return &keyReader{
		find: eventkey.Among(layout.Keys), decoders: map[*shred.KeySchema]shred.KeyDecoder{}, objects: eventkey.NewDecoder(eventkey.Among(nil)),
	}
}

// identify is for an event that has a key.
func (r *keyReader) identify(e *tablefile.Event) (keyHash, encoding) {
	typeName, value, wrapping := r.decode(e.Key, eventkey.HeaderOf(e.Headers))
	if value == nil {
		return hashOf(e.Key), 0
	}
	// One topic may have the keys of several tables, which only the names of their types tell apart.
	r.scratch = append(append(append(r.scratch[:0], typeName...), 0), value...)
	hash := hashOf(r.scratch)
	hash[0]++ // so that no bytes pass for it
	return hash, encodingOf(wrapping)
}

// decode returns no value for a key that has no schema, or does not fit it.
func (r *keyReader) decode(key, header []byte) (typeName string, value, wrapping []byte) {
	name, body := shred.NameInKey(key, header)
	if name == (shred.SchemaName{}) {
		head, _, mayCarry := bytes.Cut(key, []byte(`"`+shred.PayloadMember+`"`))
		if !mayCarry {
			return "", nil, nil
		}
		value, form := r.objects.Value(key, nil)
		if form != eventkey.Decoded {
			return "", nil, nil
		}
		return r.schemaName(key, head), value, head
	}

	schema := r.find(name)
	if schema == nil || schema.Type == "" {
		return "", nil, nil
	}
	if _, known := r.decoders[schema]; !known {
		r.decoders[schema] = shred.NewKeyDecoder(*schema)
	}
	value = r.decoders[schema].JSON(key, header)
	if bytes.HasPrefix(value, []byte("{")) { // a later version may add a null, or change the order
		value, _ = r.objects.Value(value, nil)
	}
	wrapping = header
	if len(body) < len(key) {
		wrapping = key[:len(key)-len(body)]
	}
	return schema.TypeOf(key, header), value, wrapping
}

// schemaName returns that of the schema which a key carries.
func (r *keyReader) schemaName(key, head []byte) string {
	isWhole := bytes.HasSuffix(bytes.TrimRight(head, ", \t\r\n"), []byte("}")) // the schema lies in the head
	if isWhole && bytes.Equal(head, r.head) {
		return r.name
	}
	var carrier struct {
		Schema struct {
			Name string `json:"name"`
		} `json:"schema"`
	}
	_ = json.Unmarshal(key, &carrier) // without a name it stays empty
	r.head = append(r.head[:0], head...)
	r.name = carrier.Schema.Name
	return r.name
}
