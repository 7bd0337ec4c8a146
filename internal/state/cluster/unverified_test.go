package cluster

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
)

func TestASealOfLossClearsNoDisconnect(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(3)
		f.rollTakes.Store(int64(1500 * time.Millisecond))
		f.restartCatalog()
		got := make(chan error, len(f.nodes))
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		for _, m := range f.nodes {
			go func() {
				_, err := m.Catalog().Read(ctx, catalog.Latest, catalog.Key("entry"))
				got <- err
			}()
		}
		time.Sleep(700 * time.Millisecond)
		succeeded(f.address.current().Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(SealKey, []byte(SealLost))}}))
		for range f.nodes {
			if err := <-got; err == nil {
				t.Error("a read of a catalog that has lost writes was answered")
			}
		}
	})
}

func TestNothingIsReadFromACatalogThatCannotBeRolledForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		m.client.before.Store(new(func(catalog.Txn) error { return catalog.ErrUnknown }))
		rolls := f.rolls.Load()
		f.restartCatalog()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := m.Catalog().Read(ctx, catalog.Latest, catalog.Key("entry")); err == nil {
			t.Errorf("a read was answered, after %d times of rolling forward", f.rolls.Load()-rolls)
		}
		if err := m.Ready(); !errors.Is(err, catalog.ErrUnknown) {
			t.Errorf("the node does not say why it waits: %v", err)
		}

		m.client.before.Store(nil)
		succeeded(m.Catalog().Read(t.Context(), catalog.Latest, catalog.Key("entry")))
		if f.rolls.Load() == rolls {
			t.Error("nobody has rolled forward")
		}
	})
}

// A load of `live` reads a table, and then its lanes at the same revision.
func TestARevisionOfOneRunIsNotReadInAnother(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		time.Sleep(Tick) // of simulated time, in which the writes of its start end
		old := catalogtest.Copy(t, f.address.current())
		f.appendAll(m)
		first := succeeded(m.Catalog().Read(t.Context(), catalog.Latest, catalog.Key("entry")))

		f.address.at.Store(old)
		f.restartCatalog()
		catalogtest.BusyNeighbour(t, old)
		second, err := m.Catalog().Read(t.Context(), first.Revision, catalog.Key("entry"))
		if !errors.Is(err, catalog.ErrCompacted) {
			t.Errorf("revision %d had %v, and now has %v (%v)", first.Revision, first.Ranges, second.Ranges, err)
		}
	})
}
