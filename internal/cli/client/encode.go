package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/serde"
)

// An encoding turns JSON into what Confluent's serializers write. A nil one changes nothing.
type encoding struct {
	id     int
	prefix []byte
	codec  serde.Codec
	isAvro bool
}

// An encoder has the encodings of a topic's keys and values.
type encoder struct{ key, value *encoding }

func (b Brokers) newEncoder(ctx context.Context, p Production) (e encoder, err error) {
	if p.Raw {
		return e, nil
	}
	registry, err := b.registry(ctx)
	if errors.Is(err, errNoRoutes) && p.SchemaID == 0 {
		return e, nil
	}
	if err == nil {
		e.value, err = findEncoding(ctx, registry, p.Topic+"-value", p.SchemaID, p.Message)
	}
	if err == nil && p.Key+p.Separator != "" {
		e.key, err = findEncoding(ctx, registry, p.Topic+"-key", 0, "")
	}
	if err != nil {
		return e, fmt.Errorf("nothing was saved: looking up the topic's schema: %w; --raw sends lines as they are", registryError(err))
	}
	if e.value == nil && p.Message != "" {
		return e, fmt.Errorf("nothing was saved: --message needs a Protobuf schema, and %s-value has none", p.Topic)
	}
	return e, nil
}

// findEncoding goes by an id, or else by a subject's latest version. Plain JSON needs no encoding to fit a JSON Schema.
func findEncoding(ctx context.Context, registry *sr.Client, subject string, id int, message string) (_ *encoding, err error) {
	stored := sr.SubjectSchema{ID: id}
	if id != 0 {
		stored.Schema, err = registry.SchemaByID(ctx, id)
	} else {
		stored, err = registry.SchemaByVersion(ctx, subject, latestVersion)
		// One who may not see the subject may not write to the topic, and is told that.
		refusal, answered := errors.AsType[*sr.ResponseError](err)
		if isNotFound(err) || answered && refusal.StatusCode == http.StatusForbidden || err == nil && stored.Type == sr.TypeJSON {
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	e := &encoding{id: stored.ID, isAvro: stored.Type == sr.TypeAvro}
	if e.codec, err = codecOf(ctx, registry, stored.Schema, message); err != nil {
		return nil, err
	}
	e.prefix, err = new(sr.ConfluentHeader).AppendEncode(nil, stored.ID, nil)
	return e, err
}

func (e *encoding) encode(text []byte) ([]byte, error) {
	if e == nil || text == nil {
		return text, nil
	}
	value, err := e.codec.Encode(text)
	if err != nil && e.isAvro && utf8.Valid(text) && !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		// For a schema that is one string, as a key's often is, nobody types the quotes.
		quoted, _ := json.Marshal(string(text)) // a string cannot fail
		if value, unfit := e.codec.Encode(quoted); unfit == nil {
			return slices.Concat(e.prefix, value), nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("does not fit schema %d: %w", e.id, err)
	}
	return slices.Concat(e.prefix, value), nil
}

func (e encoder) encode(r *kgo.Record) (err error) {
	if r.Key, err = e.key.encode(r.Key); err != nil {
		return fmt.Errorf("has a key that %w", err)
	}
	r.Value, err = e.value.encode(r.Value)
	return err
}
