package live_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/live"
)

func TestTheSpillInWhichATailBeginsIsReadAgainOnlyIfItWasDamaged(t *testing.T) {
	b := newBroker(t)
	x := b.Create("x", 3)
	b.Produce(x)
	b.Produce(x)
	checkpointAll(b, x)
	b.Produce(x)
	spill := b.Checkpoint(x.Shares()[0].Lane).Spills[0].Object
	sound, err := b.Store.Get(t.Context(), spill, objstore.Whole)
	b.Must(err)
	b.Must(b.Store.Put(t.Context(), spill, make([]byte, len(sound))))
	if _, err := b.Union(t.Context(), x.ID); !live.Damaged(err) {
		t.Fatalf("a damaged spill gave %v", err)
	}
	b.Must(b.Store.Put(t.Context(), spill, sound))
	b.expect(x, 3)

	var reads atomic.Int32
	b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if strings.HasPrefix(call.Name, spill) {
			reads.Add(1)
		}
		return do()
	})
	b.Produce(x)
	b.expect(x, 4)
	if reads.Load() > 0 {
		t.Errorf("the spill was read %d more times", reads.Load())
	}
}
