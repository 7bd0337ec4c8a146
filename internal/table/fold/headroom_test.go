package fold_test

import (
	"context"
	"crypto/rand"
	"runtime"
	"runtime/debug"
	"testing"
	"time"
	"weak"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestABatchWaitsForGarbageToGoIfItWouldPassTheMemoryLimit(t *testing.T) {
	const eventBytes, garbageBytes = 2 << 20, 64 << 20
	w := tabletest.New(t, time.Hour)
	noise := make([]byte, eventBytes)
	rand.Read(noise)
	w.Headers.Add([]byte("noise"), noise)
	orders := w.Create("orders", 1)
	w.Produce(orders)
	share := orders.Shares()[0]
	_, entries, err := lane.Log{Catalog: w.Catalog, Store: w.Store}.Read(t.Context(), share.Lane)
	w.Must(err)

	garbage := new([garbageBytes]byte)
	left := weak.Make(garbage)
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
		if left.Value() != nil {
			t.Error("blocks are read into a heap that is full of garbage")
		}
		return do()
	})
	encoder := fold.NewEncoder(fold.EncoderConfig{Store: store, MemoryBytes: 1 << 30})
	job := fold.Job{Topic: orders.ID, Sources: []fold.Source{{Share: share, Entries: entries}}}

	defer debug.SetMemoryLimit(debug.SetMemoryLimit(garbageBytes))
	runtime.GC() // so that none is under way
	runtime.KeepAlive(garbage)
	w.Must(encoder.Fold(t.Context(), job, func([]byte, tablefile.Info) error { return nil }))
}
