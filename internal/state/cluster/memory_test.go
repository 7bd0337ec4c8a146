package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// hearLate shows a node a write that the catalog has lost, once the node has checked that and begun a new era.
// So does its mirror, if the write was in its socket while it was paused.
func (f *fleet) hearLate(m *member, key string) {
	f.restartCatalog()
	succeeded(m.Catalog().Read(f.t.Context(), catalog.Latest)) // which waits for the new era
	f.appendAll(m)
	view := succeeded(f.address.Read(f.t.Context(), catalog.Latest, Keys))
	m.observe(append(view.Ranges[0], catalog.Item{Key: key, Revision: view.Revision + 1000}))
}

func TestANodeThatHearsLateOfALostStampSealsTheCatalog(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		f.hearLate(m, stampKey)
		err := m.Stamp(t.Context()) // as for the era's log object
		if !errors.Is(err, ErrMismatch) {
			t.Errorf("a stamp got %v", err)
		}
		time.Sleep(2 * time.Minute)
		if seal := succeeded(catalog.Get(t.Context(), f.address, SealKey)); string(seal.Value) != SealLost {
			t.Errorf("the catalog is not sealed, and a stamp still gets %v", m.Stamp(t.Context()))
		}
	})
}

func TestANodeThatHearsLateOfALostEraStops(t *testing.T) {
	for name, key := range map[string]string{"its beginning": EraKey, "the end of the one before": rollingKey} {
		t.Run(name, func(t *testing.T) {
			withFleet(t, func(t *testing.T, f *fleet) {
				m := f.start(1)
				f.hearLate(m, key)
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				era, err := m.Era(ctx)
				if err == nil {
					err = m.appendIn(ctx, era)
				}
				if !errors.Is(err, ErrReplaced) {
					t.Errorf("an append got %v", err)
				}
				f.appendAll(f.start(1))
			})
		})
	}
}
