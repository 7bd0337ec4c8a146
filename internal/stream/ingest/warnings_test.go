package ingest_test

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// A warningCounter is a slog.Handler.
type warningCounter struct {
	slog.Handler
	warnings atomic.Int32
}

func (*warningCounter) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (c *warningCounter) Handle(context.Context, slog.Record) error {
	c.warnings.Add(1)
	return nil
}

func TestWritesThatTimeOutAreLoggedOnlyIfTheyKeepDoingSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &warningCounter{Handler: slog.DiscardHandler}
		b := newRig(t).start(1, func(s *settings) { s.Logger = slog.New(log) })
		orders := b.create("orders", 1)
		hanging := objstore.Faults{MinDelay: time.Minute, MaxDelay: time.Minute}
		for sequence := range int32(3) {
			b.store.SetFaults(hanging)
			expect(t, b.produce(event(orders, 0, 1, sequence)), -1, ingest.ErrUnknown)
			b.store.SetFaults(objstore.Faults{})
			time.Sleep(2 * time.Minute)
			if got := b.produce(event(orders, 0, 1, sequence)); got.Err != nil {
				t.Fatal(got.Err)
			}
		}
		if n := log.warnings.Load(); n != 0 {
			t.Errorf("%d warnings of writes that succeeded at the second try", n)
		}

		b.store.SetFaults(hanging)
		for range 3 {
			b.produce(event(orders, 0, 1, 3))
		}
		if log.warnings.Load() == 0 {
			t.Error("no warning of writes that keep failing")
		}
	})
}
