package ingest_test

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestNoRestoreAdoptsASegmentThatChangedInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, armed := newRig(t), new(bool)
		b := r.start(1, func(c *settings) { c.Store = flippingStore{c.Store, armed} })
		orders := b.create("orders", 1)
		expect(t, b.produce(event(orders, 0, 7, 0)), 0, nil)
		id, _ := orders.Place(0)
		entries := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), id.Band())).Entries
		newest := entries[len(entries)-1]

		*armed = true
		expect(t, b.produce(event(orders, 0, 7, 1)), -1, ingest.ErrUnknown)

		// The newest log object is from before that batch.
		logObject := claims.Anchor{Era: cluster.Era(newest.Era), Heads: map[lane.Band]claims.Head{id.Band(): claims.HeadOf(newest)}}
		if sequel := must(claims.Follow(t.Context(), r.store, logObject)).Bands[id.Band()]; sequel != nil && len(sequel.Entries) > 0 {
			t.Errorf("the bucket has a sound claim on %s, which is damaged", sequel.Entries[0].Object())
		}
	})
}
