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
	decoder *eventkey.Decoder
	scratch []byte

	// Of the last key in Connect's JSON: its text up to the payload, and its schema's name.
	head []byte
	name string
}

func newKeyReader(layout tablefile.Layout) *keyReader {
	return &keyReader{decoder: eventkey.NewDecoder(eventkey.Among(layout.Keys))}
}

// identify is for an event that has a key.
func (r *keyReader) identify(e *tablefile.Event) (keyHash, encoding) {
	header := eventkey.HeaderOf(e.Headers)
	schema, body := shred.NameInKey(e.Key, header)
	head, _, mayCarry := bytes.Cut(e.Key, []byte(`"`+shred.PayloadMember+`"`))
	isNamed := schema != shred.SchemaName{}
	if !isNamed && !mayCarry {
		return hashOf(e.Key), 0
	}
	value, form := r.decoder.Value(e.Key, header)
	if form != eventkey.Decoded || value == nil {
		return hashOf(e.Key), 0
	}

	// One topic may have the keys of several tables, which only the names of their schemas tell apart.
	var name string
	wrapping := head
	switch {
	case !isNamed:
		name = r.schemaName(e.Key, head)
	case len(body) < len(e.Key):
		wrapping = e.Key[:len(e.Key)-len(body)]
	default:
		wrapping = header
	}
	r.scratch = append(append(append(r.scratch[:0], name...), 0), value...)
	hash := hashOf(r.scratch)
	hash[0]++ // so that no bytes pass for it
	return hash, encodingOf(wrapping)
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
