package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/serde"
)

// maxUnknownSchemas bounds the look-ups for binary values that only seem to begin with an id.
const maxUnknownSchemas = 64

var errUnknownSchema = errors.New("the registry has no such schema, or this user may not see it")

// A schemaName is how an event names its schema.
type schemaName struct {
	id   int
	guid string
}

func (n schemaName) String() string {
	if n.guid != "" {
		return n.guid
	}
	return fmt.Sprint(n.id)
}

// A decoder turns the keys and values that name a schema into JSON. It asks for no registry until one does.
type decoder struct {
	brokers  Brokers
	topic    string
	remarks  io.Writer
	registry *sr.Client

	codecs     map[schemaName]serde.Codec // nil for one that is unknown
	unknown    int
	hasKeys    *bool // the topic has a subject for its keys
	complained bool
}

// decodeAll changes records in place. What does not fit its schema stays as it is, and is remarked on once.
// It fails if the registry cannot be asked, since a reader could not tell which events were left undecoded.
func (d *decoder) decodeAll(ctx context.Context, records []*kgo.Record) (err error) {
	for _, r := range records {
		if r.Value, err = d.decode(ctx, r, "value", r.Value); err == nil {
			r.Key, err = d.decode(ctx, r, "key", r.Key)
		}
		if err != nil {
			return fmt.Errorf("looking up the schema of event %d@%d: %w; --raw prints events without decoding them", r.Partition, r.Offset, err)
		}
	}
	return nil
}

func (d *decoder) decode(ctx context.Context, r *kgo.Record, part string, data []byte) ([]byte, error) {
	name, body, named := cutSchemaName(r, part, data)
	if !named {
		return data, nil
	}
	// A key that is a binary number often looks as if it began with an id.
	if part == "key" {
		if err := d.askAboutKeys(ctx); err != nil || !*d.hasKeys {
			return data, err
		}
	}
	codec, err := d.codec(ctx, name)
	if err != nil {
		return nil, err
	}
	text, unfit := data, errUnknownSchema
	if codec != nil {
		text, unfit = codec.Decode(body)
	}
	if unfit == nil {
		return text, nil
	}
	if !d.complained {
		d.complained = true
		fmt.Fprintf(d.remarks, "The %s of event %d@%d seems to name schema %s, but %v. It and any others like it are printed as they are.\n", part, r.Partition, r.Offset, name, unfit)
	}
	return data, nil
}

// cutSchemaName finds the name in a header, or else at the start of data.
func cutSchemaName(r *kgo.Record, part string, data []byte) (name schemaName, body []byte, named bool) {
	var framing sr.ConfluentHeader
	var err error
	for _, h := range slices.Backward(r.Headers) {
		if data != nil && h.Key == "__"+part+"_schema_id" {
			var index []byte
			name.id, name.guid, index, err = framing.DecodeIDOrGUID(h.Value)
			return name, slices.Concat(index, data), err == nil
		}
	}
	name.id, body, err = framing.DecodeID(data)
	return name, body, err == nil && name.id > 0
}

func (d *decoder) askAboutKeys(ctx context.Context) error {
	if d.hasKeys != nil {
		return nil
	}
	found, err := d.ask(ctx, func() error {
		_, err := d.registry.SubjectVersions(sr.WithParams(ctx, sr.ShowDeleted), d.topic+"-key")
		return err
	})
	d.hasKeys = &found
	return err
}

func (d *decoder) codec(ctx context.Context, name schemaName) (serde.Codec, error) {
	codec, asked := d.codecs[name]
	if asked || d.unknown >= maxUnknownSchemas {
		return codec, nil
	}
	found, err := d.ask(ctx, func() (err error) {
		var stored sr.SubjectSchema
		if name.guid != "" {
			stored, err = d.registry.SchemaByGUID(ctx, name.guid)
		} else {
			stored.Schema, err = d.registry.SchemaByID(ctx, name.id)
		}
		if err == nil {
			codec, err = codecOf(ctx, d.registry, stored.Schema, "")
		}
		return err
	})
	if !found {
		d.unknown++
	}
	d.codecs[name] = codec
	return codec, err
}

// ask makes a request of d.registry. A consumer may outlive that broker, so a failure is tried again at another.
func (d *decoder) ask(ctx context.Context, request func() error) (found bool, err error) {
	const tries = 3
	for range tries {
		if d.registry == nil {
			d.registry, err = d.brokers.registry(ctx)
		}
		if errors.Is(err, errNoRoutes) {
			return false, nil
		}
		if err != nil {
			return false, err
		}
		err = request()
		refusal, answered := errors.AsType[*sr.ResponseError](err)
		if err == nil || answered && refusal.StatusCode < http.StatusTooManyRequests {
			return err == nil, nil
		}
		d.registry = nil
	}
	return false, registryError(err)
}
