package readback_test

import (
	"bytes"
	"context"
	"errors"
	"hash/crc32"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/readback"
)

// A carelessStore does not check what it is sent.
type carelessStore struct {
	objstore.Store
	keep     func([]byte) []byte
	badReads atomic.Int32
}

func (s *carelessStore) Put(ctx context.Context, name string, data []byte) error {
	if s.keep != nil {
		data = s.keep(data)
	}
	return s.Store.Put(ctx, name, data)
}

func (s *carelessStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	data, err := s.Store.Get(ctx, name, r)
	if err == nil && s.badReads.Add(-1) >= 0 {
		data[0] ^= 1
	}
	return data, err
}

func flipLast(data []byte) []byte {
	data[len(data)-1] ^= 1
	return data
}

func TestAFileCountsOnlyIfTheStoreHasWhatWasChecked(t *testing.T) {
	for _, c := range []struct {
		name              string
		keep              func([]byte) []byte
		badReads          int32
		badShapes         int64
		refused, reported bool
	}{
		{name: "sound"},
		{name: "two bad reads", badReads: 2},
		{name: "flipped in the store", keep: func(b []byte) []byte { return flipLast(bytes.Clone(b)) }, refused: true, reported: true},
		{name: "cut short in the store", keep: func(b []byte) []byte { return b[:len(b)-1] }, refused: true, reported: true},
		{name: "flipped in memory", keep: flipLast, refused: true, reported: true},
		{name: "a shape failed its audit", badShapes: 1, reported: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			store := &carelessStore{Store: objstore.NewMemory(), keep: c.keep}
			store.badReads.Store(c.badReads)
			registry := prometheus.NewRegistry()
			checker := readback.New("fold", store, slog.New(slog.DiscardHandler), registry)
			data := bytes.Repeat([]byte("several parts"), 400_000)
			info := tablefile.Info{Checksum: crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)), BadShapes: c.badShapes}

			err := checker.Put(t.Context(), "file", data, info)
			if c.refused != errors.Is(err, tablefile.ErrMismatch) || !c.refused && err != nil {
				t.Errorf("got %v", err)
			}
			metrics, _ := registry.Gather()
			if n := metrics[0].Metric[0].Counter.GetValue(); (n > 0) != c.reported {
				t.Errorf("counted %v mismatches", n)
			}
		})
	}
}
