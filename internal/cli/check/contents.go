package check

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A piece is one partition's events in one object, as far as the stream has them.
type piece struct {
	object     string
	partition  int32
	first, end record.Offset // its first event, and the offset after its last
	sparse     bool          // there are holes between those
	sum        uint64        // covers each event's offset too
}

var hashSeed = maphash.MakeSeed()

// hashOf covers every byte of an event, and its place.
func hashOf(offset record.Offset, r *record.Record) uint64 {
	var h maphash.Hash
	h.SetSeed(hashSeed)
	var scratch [8]byte
	number := func(n int64) { h.Write(binary.BigEndian.AppendUint64(scratch[:0], uint64(n))) }
	nullable := func(b []byte) {
		if b == nil {
			number(-1)
		}
		number(int64(len(b)))
		h.Write(b)
	}
	number(int64(offset))
	number(r.Timestamp)
	nullable(r.Key)
	nullable(r.Value)
	for key, value := range r.Headers.All() {
		number(int64(len(key)))
		h.Write(key)
		nullable(value)
	}
	return h.Sum64()
}

// A summer turns one object's events, in order, into pieces.
type summer struct {
	object string
	starts index.Offsets
	pieces []piece
	events int64
}

func newSummer(object string, starts index.Offsets) *summer {
	return &summer{object: object, starts: starts}
}

func (s *summer) add(partition int32, offset record.Offset, r *record.Record) {
	s.events++
	if offset < s.starts.At(partition) {
		return
	}
	if len(s.pieces) == 0 || s.pieces[len(s.pieces)-1].partition != partition {
		s.pieces = append(s.pieces, piece{object: s.object, partition: partition, first: offset})
	}
	last := &s.pieces[len(s.pieces)-1]
	last.sparse = last.sparse || offset > max(last.first, last.end)
	last.end = offset + 1
	last.sum += hashOf(offset, r)
}

// readAll returns the pieces of those objects that are sound, in order.
func readAll[T any](p *pass, s subject, objects []T, read func(T) ([]piece, error)) ([]piece, error) {
	pieces := make([][]piece, len(objects))
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for i, object := range objects {
		group.Go(func() (err error) {
			pieces[i], err = read(object)
			return p.judgeLeaf(s, err)
		})
	}
	err := group.Wait()
	return slices.Concat(pieces...), err
}

// once fetches and examines a part of an object, unless an earlier pass has.
func (a *audit) once(ctx context.Context, key any, object string, r objstore.Range, examine func([]byte) ([]piece, error)) ([]piece, error) {
	if _, done := a.done.Load(key); done {
		return nil, nil
	}
	held := min(max(r.Length, maxHeldBytes/maxEventGets), maxHeldBytes)
	if err := a.memory.Acquire(ctx, held); err != nil {
		return nil, err
	}
	defer a.memory.Release(held)
	var pieces []piece
	err := inspect.Confirm(ctx, func(ctx context.Context) error {
		data, err := a.Store.Get(ctx, object, r)
		if err != nil {
			return err
		}
		if pieces, err = examine(data); err != nil {
			return fmt.Errorf("%s: %w", object, err)
		}
		return nil
	})
	// One that is missing is only a suspect, and is asked for again.
	if !errors.Is(err, objstore.ErrNotFound) {
		a.done.Store(key, true)
	}
	return pieces, err
}

// readBlock checks a share's records in an entry's block against the entry.
func (a *audit) readBlock(ctx context.Context, share topic.Share, e *lane.Entry, starts index.Offsets) ([]piece, error) {
	if e.IsHole() {
		return nil, nil
	}
	key := struct {
		topic.Share
		lane.Position
	}{share, e.Position}
	return a.once(ctx, key, e.Block.Segment, inspect.BlockRange(e), func(data []byte) ([]piece, error) {
		s := newSummer(e.Block.Segment, starts)
		if err := inspect.Block(data, share, e, s.add); err != nil {
			return nil, err
		}
		a.stored.Add(s.events)
		return s.pieces, nil
	})
}

// readFile checks a table file against its index node and its manifest entry,
// which may be nil.
func (a *audit) readFile(ctx context.Context, n *index.Node, listed *iceberg.DataFile, starts index.Offsets) ([]piece, error) {
	if !n.HasObject() {
		return nil, nil
	}
	return a.once(ctx, n.Object, n.Object, objstore.Range{Length: n.Size}, func(data []byte) ([]piece, error) {
		s := newSummer(n.Object, starts)
		info, err := inspect.File(data, n, s.add)
		if err == nil && listed != nil {
			err = inspect.Stats(listed, &info)
		}
		if err != nil {
			return nil, err
		}
		a.stored.Add(s.events)
		return s.pieces, nil
	})
}
