package fold_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// endsWhileEncoding is cancelled only for those who ask, and not for those who wait.
type endsWhileEncoding struct{ context.Context }

func (endsWhileEncoding) Err() error { return context.Canceled }

func TestAFoldStopsInTheMiddleOfAFile(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	w.Padding = tablefile.PauseWork
	orders := w.Create("orders", 2)
	w.Produce(orders)
	share := orders.Shares()[0]
	_, entries, err := lane.Log{Catalog: w.Catalog, Store: w.Store}.Read(t.Context(), share.Lane)
	w.Must(err)

	encoder := fold.NewEncoder(fold.EncoderConfig{Store: heedless{w.Store}, MemoryBytes: 1 << 30})
	job := fold.Job{Topic: orders.ID, Sources: []fold.Source{{Share: share, Entries: entries}}}
	for _, err := range encoder.Files(endsWhileEncoding{t.Context()}, job) {
		if !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	}
}

// Only an earlier release can have stored such an event.
func TestAnEventWithTooManyHeadersIsFoldedButCountsAsCostly(t *testing.T) {
	w := tabletest.New(t, time.Hour)
	for range record.MaxHeaders + 1 {
		w.Headers.Add([]byte{}, nil)
	}
	orders := w.Create("orders", 1)
	w.Produce(orders)
	share := orders.Shares()[0]
	_, entries, err := lane.Log{Catalog: w.Catalog, Store: w.Store}.Read(t.Context(), share.Lane)
	w.Must(err)

	encoder := fold.NewEncoder(fold.EncoderConfig{Store: w.Store, MemoryBytes: 1 << 30})
	for maxExcess, want := range map[int64]error{0: nil, 1 << 20: fold.ErrCostly} {
		job := fold.Job{Topic: orders.ID, Sources: []fold.Source{{Share: share, Entries: entries}}, MaxExcess: maxExcess}
		if err := encoder.Fold(t.Context(), job, func([]byte, tablefile.Info) error { return nil }); !errors.Is(err, want) {
			t.Errorf("with an allowance of %d: got %v, want %v", maxExcess, err, want)
		}
	}
}

// A heedless store ignores its context.
type heedless struct{ objstore.Store }

func (h heedless) Get(_ context.Context, name string, r objstore.Range) ([]byte, error) {
	return h.Store.Get(context.Background(), name, r)
}
