package detour

import (
	"context"
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// Path is where a broker's HTTP port has an Answerer.
const Path = "/brokers/v1/blocks"

const (
	// maxBytes is the largest range that is encoded again.
	maxBytes = 8 << 20
	// maxAnswers is how many a broker encodes at once.
	maxAnswers = 2
)

var requestFormat = envelope.Format{Tag: "DQ", Version: 1}

type request struct {
	Object string         `json:"Object"`
	Range  objstore.Range `json:"Range"`
}

var (
	errNoWriter = errors.New("the broker that wrote the object is gone")
	errNotHeld  = errors.New("this broker does not hold those bytes")
)

// Writers returns the Source that asks the broker which wrote an object. call reaches Path at an address.
func Writers(from catalog.Reader, call func(ctx context.Context, address string, request []byte) ([]byte, error)) Source {
	addresses := catalog.NewFresh(func(ctx context.Context) (map[string]string, error) {
		view, err := from.Read(ctx, catalog.Latest, route.Announcements)
		if err != nil {
			return nil, err
		}
		return route.HTTPByWriter(view.Ranges[0]), nil
	})
	return func(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
		byWriter, err := addresses.Get(ctx)
		if err != nil {
			return nil, err
		}
		address, known := byWriter[cluster.WriterOf(name)]
		if !known {
			return nil, errNoWriter
		}
		data, err := call(ctx, address, requestFormat.Marshal(request{Object: name, Range: r}))
		if err == nil && r != objstore.Whole && int64(len(data)) != r.Length {
			err = fmt.Errorf("asked for %d bytes, and got %d", r.Length, len(data))
		}
		return data, err
	}
}

// An Answerer encodes blocks again that its broker has written, and still has for consumers. It hands out checkpoints too.
type Answerer struct {
	held  func(segment.Ref) *segment.Block
	codec segment.Codec
	kept  *Kept
	turns chan struct{}
}

// NewAnswerer takes the codec with which the broker writes. held returns the block that begins at a Ref, or nil.
func NewAnswerer(held func(segment.Ref) *segment.Block, codec segment.Codec, kept *Kept) *Answerer {
	return &Answerer{held: held, codec: codec, kept: kept, turns: make(chan struct{}, maxAnswers)}
}

// Answer returns the range that a request names. That of a segment must be whole blocks.
func (a *Answerer) Answer(ctx context.Context, encoded []byte) ([]byte, error) {
	var r request
	if err := requestFormat.Unmarshal(encoded, &r); err != nil {
		return nil, err
	}
	if isCheckpoint(r.Object) {
		return a.kept.get(r.Object, r.Range)
	}
	if r.Range.Length <= 0 || r.Range.Length > maxBytes {
		return nil, errNotHeld
	}
	select {
	case a.turns <- struct{}{}:
		defer func() { <-a.turns }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	var data []byte
	for int64(len(data)) < r.Range.Length {
		block := a.held(segment.Ref{Segment: r.Object, Offset: r.Range.Offset + int64(len(data))})
		if block == nil {
			return nil, errNotHeld
		}
		data = segment.Append(data, block, a.codec)
	}
	if int64(len(data)) != r.Range.Length {
		return nil, errNotHeld
	}
	return data, nil
}
