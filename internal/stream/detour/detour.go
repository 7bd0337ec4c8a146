// Package detour reads a segment or a checkpoint from elsewhere while the part of the store that holds it hangs.
//
// New segments avoid that part by their names. But those of the last seconds before it hung hold
// up consumers in other zones, and every table. Such a segment may have a twin under another name,
// and the broker that wrote it may still have its blocks. See journal/stuck-objects.md.
package detour

import (
	"context"
	"errors"
	"path"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// otherCopies is how many other names are tried. A twin takes the lowest that is on another part of the store.
const otherCopies = 2

// A Source returns a range of a segment, as objstore.Store.Get does.
type Source func(ctx context.Context, name string, r objstore.Range) ([]byte, error)

type store struct {
	objstore.Store
	writer Source
	kept   *Kept
	reads  *prometheus.CounterVec
}

// Around returns s with detours. It is for readers of events, and not for checks of what the store holds.
// The checkpoints that are written through it go into kept. That and the Registerer may be nil.
func Around(s objstore.Store, writer Source, kept *Kept, registerer prometheus.Registerer) objstore.Store {
	return &store{Store: s, writer: writer, kept: kept, reads: promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "tarn_objstore_detours_total", Help: "Reads that were stuck in the store, and that another copy or their writer answered.",
	}, []string{"source"})}
}

func (s *store) Put(ctx context.Context, name string, data []byte) error {
	err := s.Store.Put(ctx, name, data)
	if err == nil && isCheckpoint(name) {
		s.kept.add(name, data)
	}
	return err
}

// isCheckpoint leaves out the trimmed entries beside one, which have a suffix. No takeover reads those.
func isCheckpoint(name string) bool {
	return strings.HasPrefix(name, lane.Folder) && path.Ext(name) == ""
}

func (s *store) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	first, own, hasCopies := segment.ParseName(name)
	hasCopies = hasCopies && segment.IsSpread(name)
	if !hasCopies && !isCheckpoint(name) {
		return s.Store.Get(ctx, name, r)
	}
	var detours sync.WaitGroup
	defer detours.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	found := make(chan []byte, 1)
	try := func(label string, source Source, name string) {
		data, err := source(ctx, name, r)
		if err != nil {
			return // only the committed copy's own failure says anything
		}
		select {
		case found <- data:
			s.reads.WithLabelValues(label).Inc()
			cancel()
		default:
		}
	}
	begin := func() {
		detours.Go(func() { try("writer", s.writer, name) })
		if !hasCopies {
			return
		}
		for number := range uint8(otherCopies) {
			if number >= own {
				number++
			}
			detours.Go(func() { try("copy", s.Store.Get, segment.CopyName(first, number)) })
		}
	}

	var once sync.Once
	data, err := s.Store.Get(objstore.WhenStuck(ctx, func() { once.Do(begin) }), name, r)
	once.Do(func() {}) // a request that the store has left behind must begin none
	if errors.Is(err, context.Canceled) && len(found) > 0 {
		return <-found, nil
	}
	return data, err
}
