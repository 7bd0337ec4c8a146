package cluster

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// rollBackAtOnce takes no time and changes no incarnation, so only the breaks tell of it.
func (f *fleet) rollBackAtOnce(old *catalog.Memory) {
	for _, m := range f.nodes {
		m.client.breaks.Add(1)
	}
	f.address.at.Store(old)
}

func TestABreakOfAllNodesIsRolledForwardByOneAndThatOfSomeByNone(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(240)
		f.appendAll(f.nodes...)
		for want, broken := range [][]*member{f.nodes[1:], f.nodes} {
			f.rolls.Store(0)
			for _, m := range broken {
				m.client.breaks.Add(1)
			}
			f.appendAll(f.nodes...)
			if rolls := f.rolls.Load(); rolls != int64(want) {
				t.Errorf("after a break of %d nodes, %d rolled forward", len(broken), rolls)
			}
		}
	})
}

func TestACommitThatWasUnderWayDoesNotOutliveABreak(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		era := succeeded(m.Era(t.Context()))
		old := catalogtest.Copy(t, f.address.current())
		m.client.before.Store(new(func(txn catalog.Txn) error {
			if txn.Writes(catalog.Key("entry")) && f.address.current() != old {
				f.rollBackAtOnce(old)
			}
			return nil
		}))
		if err := m.appendIn(t.Context(), era); err == nil || succeeded(catalog.Get(t.Context(), old, "entry")).Revision != 0 {
			t.Errorf("it was applied, and got %v", err)
		}
	})
}

func TestANodeThatTimesItsCallsHearsOfBreaks(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		client := &catalogClient{Catalog: f.address}
		c := succeeded(Await(t.Context(), StartConfig{
			Catalog: client, Store: f.store, TimeCall: func() func() { return func() {} }, Logger: slog.New(slog.DiscardHandler),
		}))
		before := c.verifier.countDisconnects()
		client.breaks.Add(1)
		if c.verifier.countDisconnects() == before {
			t.Error("the break is no disconnect")
		}
	})
}

func TestACatalogThatIsRolledBackRepeatsNoProducerID(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		ofDeadNode := NewProducerIDs(succeeded(Join(t.Context(), f.address, f.store)))
		old := catalogtest.Copy(t, f.address.current())
		var last record.ProducerID
		for range 1000 {
			last = succeeded(ofDeadNode.Next(t.Context()))
		}
		f.rollBackAtOnce(old)
		if next := succeeded(NewProducerIDs(f.start(1).Cluster).Next(t.Context())); next <= last {
			t.Errorf("id %d follows %d", next, last)
		}
	})
}

// The ids are taken from a copy, since a node that saw the lost history would seal the catalog.
func TestANodeThatOutlivesARollbackRepeatsNoProducerID(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		survivor := f.start(1)
		synctest.Wait()
		old, lost := catalogtest.Copy(t, f.address.current()), catalogtest.Copy(t, f.address.current())
		ofDeadNode := NewProducerIDs(succeeded(Join(t.Context(), lost, f.store)))
		var last record.ProducerID
		for range 1000 {
			last = succeeded(ofDeadNode.Next(t.Context()))
		}
		f.rollBackAtOnce(old)
		if next := succeeded(NewProducerIDs(survivor.Cluster).Next(t.Context())); next <= last {
			t.Errorf("id %d follows %d", next, last)
		}
	})
}

// A catalog could be rolled back to before that era's skip, and would then skip to the same ids.
func TestNoProducerIDIsTakenInAnEraUntilALogObjectHasIt(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		stored := make(chan struct{})
		m.AwaitLogObjectsWith(func(ctx context.Context, _ catalog.Revision) error {
			select {
			case <-stored:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		ids := NewProducerIDs(m.Cluster)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if id, err := ids.Next(ctx); err == nil {
			t.Errorf("got id %d", id)
		}
		close(stored)
		succeeded(ids.Next(t.Context()))
	})
}

func TestADamagedCounterOfProducersKeepsNoEraFromBeginning(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		succeeded(f.address.Commit(t.Context(), catalog.Txn{Then: counterKeys.put([]byte("damaged"))}))
		f.restartCatalog()
		f.appendAll(m)
		if id, err := NewProducerIDs(m.Cluster).Next(t.Context()); err == nil {
			t.Errorf("got id %d", id)
		}
	})
}
