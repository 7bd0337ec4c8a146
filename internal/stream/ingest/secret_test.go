package ingest_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// startSecured starts a broker that has users, and for which each wait for the catalog log takes a time.
func (r *rig) startSecured(logTakes time.Duration, waits *atomic.Int32) *broker {
	users := follow(r.t, access.Config{Catalog: r.catalog, Cluster: r.start(9, nil).cluster})
	return r.start(1, func(s *settings) {
		s.Users = users
		s.sequencing.Users = users
		s.AwaitCatalogLog = func(ctx context.Context, _ catalog.Revision) error {
			waits.Add(1)
			return backoff.Sleep(ctx, logTakes)
		}
	})
}

func TestASecuredBrokerHasTheSecretBeforeItsFirstWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits atomic.Int32
		b := newRig(t).startSecured(5*time.Second, &waits)
		votes := b.create("votes", 1)
		time.Sleep(6 * time.Second)
		began := time.Now()
		expect(t, b.produce(from("ann", event(votes, 0, 1, 0))), 0, nil)
		if took := time.Since(began); took > time.Second || waits.Load() != 1 { // in simulated time
			t.Errorf("the first write took %v, and the catalog log was awaited %d times", took, waits.Load())
		}
	})
}

func TestTheWaitForTheSecretOutlastsTheWriteThatTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waits atomic.Int32
		b := newRig(t).startSecured(12*time.Second, &waits)
		sent := from("ann", event(b.create("votes", 1), 0, 1, 0))
		expect(t, b.produce(sent), -1, ingest.ErrRefused)
		expect(t, b.produce(sent), 0, nil)
	})
}

func TestABrokerThatStartsLeavesADamagedSecretToThoseThatHaveACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		r.damageSecret()
		r.startSecured(0, new(atomic.Int32))
		time.Sleep(time.Minute)
		if lane.CheckSecret(t.Context(), r.catalog) == nil {
			t.Error("it has made another")
		}
	})
}
