// Package serde turns Avro and Protobuf values into JSON for people, and back.
//
// Whatever Decode prints, Encode takes. Encode refuses what it would have to drop, and rounds only floats.
package serde

import (
	"encoding/json"
	"errors"
	"unicode/utf8"

	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A Codec is one schema's. A value is what follows the schema's id: in Protobuf, it begins with a message index.
type Codec interface {
	Decode(value []byte) (text []byte, _ error)
	Encode(text []byte) (value []byte, _ error)
}

// New returns a schema's Codec. message names the Protobuf message to encode, and may be empty if only one is no part of another.
func New(t shred.Type, text string, references []shred.Reference, message string) (Codec, error) {
	parsed, err := idl.Parse(t, text, references)
	switch {
	case err != nil:
		return nil, err
	case t == shred.Protobuf:
		return newProtobuf(parsed.File(), message), nil
	case message != "":
		return nil, errors.New("only a Protobuf schema has messages")
	case t == shred.Avro:
		return newAvro(text, references)
	}
	return jsonCodec{}, nil
}

type jsonCodec struct{}

func (jsonCodec) Decode(value []byte) ([]byte, error) {
	if !utf8.Valid(value) {
		return nil, errors.New("it is not UTF-8")
	}
	return value, json.Unmarshal(value, new(json.RawMessage))
}

func (c jsonCodec) Encode(text []byte) ([]byte, error) { return c.Decode(text) }
