package route

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestABrokerThatIsOutDoesNotRemoveTheEvidenceOfItsAbsence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat := catalog.NewMemory()
		cfg := bigTopicsIn(t, cat)
		r, other, opened := New(cfg), Broker{ID: cfg.Self.ID + 1}, time.Now()
		change := func(op catalog.Op) catalog.Revision {
			time.Sleep(time.Second)
			result := must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{op}}))
			must(0, r.Sync(t.Context()))
			return result.Revision
		}
		announce := func(b Broker) catalog.Revision {
			return change(catalog.Put(brokerKey(b.ID), brokerFormat.Marshal(announcement{Broker: b})))
		}
		announce(cfg.Self)
		dead := monitoredPeer{Broker: other, revision: announce(other)}

		change(catalog.Delete(catalog.Key(brokerKey(cfg.Self.ID)))) // its lease ends
		r.takeOut(t.Context(), dead)
		announce(cfg.Self)
		if !r.AwaySince(opened) {
			t.Error("it has forgotten that the other broker went on without it")
		}

		r.takeOut(t.Context(), dead)
		if must(catalog.Get(t.Context(), cat, brokerKey(other.ID))).Revision != 0 {
			t.Error("now that it is back, it does not take the dead broker out")
		}
	})
}
