package ingest_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// flippingStore changes a bit of the blocks that it is given, once, before it stores it.
type flippingStore struct {
	objstore.Store
	armed *bool
}

func (s flippingStore) Put(ctx context.Context, name string, data []byte) error {
	if segment.TrailerSize(data) < int64(len(data)) && *s.armed {
		*s.armed = false
		data[(int64(len(data))-segment.TrailerSize(data))/2] ^= 1
	}
	return s.Store.Put(ctx, name, data)
}

func TestBatchThatChangesInMemoryIsRefusedAndCanBeSentAgain(t *testing.T) {
	for _, when := range []string{"before its block is built", "before the upload"} {
		t.Run(when, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				armed := new(bool)
				b := newRig(t).start(1, func(c *settings) { c.Store = flippingStore{c.Store, armed} })
				orders := b.create("orders", 1)
				batch := event(orders, 0, 7, 0)
				want := ingest.ErrRefused
				if when == "before the upload" {
					want = ingest.ErrUnknown // it has a claim by then
					*armed = true
				} else {
					batch.Records[len(batch.Records)-2] ^= 1
				}
				if err := b.produce(batch).Err; !errors.Is(err, want) {
					t.Fatalf("got %v", err)
				}
				if again := b.produce(event(orders, 0, 7, 0)); again.Err != nil || again.Offset != 0 {
					t.Fatalf("the retry got offset %d, and %v", again.Offset, again.Err)
				}
				if got := b.consume(t, orders, []int{1}, roomy)[0]; !slices.Equal(got, []string{value(7, 0)}) {
					t.Errorf("the consumer got %q", got)
				}
			})
		})
	}
}
