package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// holdRead has m meet a catalog that has just restarted.
func holdRead(t *testing.T, m *member) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), Tick)
	defer cancel()
	if _, err := m.Catalog().Read(ctx, catalog.Latest); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a read was not held back: %v", err)
	}
}

func TestANodeIsNotReadyWhileItsCheckOfTheBucketHangs(t *testing.T) {
	withNode(t, func(t *testing.T, f *fleet, m *member, _ *atomic.Bool) {
		succeeded(0, m.Ready())
		storeIsBack := make(chan struct{})
		m.verifier.apply(func(*trust) {
			m.verifier.check = func(ctx context.Context) error {
				select {
				case <-storeIsBack:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		})
		f.restartCatalog()
		holdRead(t, m)
		if err := m.Ready(); !errors.Is(err, errUnverified) {
			t.Errorf("while it checks: %v", err)
		}
		time.Sleep(checkTimeout) // of simulated time
		if err := m.Ready(); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("after a check has timed out: %v", err)
		}

		close(storeIsBack)
		ended := <-m.ended
		if err := m.Ready(); !errors.Is(err, ErrRestarted) {
			t.Errorf("once its run has ended with %v: %v", ended, err)
		}
	})
}

func TestANodeIsNotReadyWhileItRollsForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		f.rollTakes.Store(int64(time.Minute))
		f.restartCatalog()
		holdRead(t, m)
		if err := m.Ready(); !errors.Is(err, errUnverified) {
			t.Errorf("while it rolls forward: %v", err)
		}
		succeeded(m.Catalog().Read(t.Context(), catalog.Latest))
		if err := m.Ready(); err != nil {
			t.Errorf("once it serves: %v", err)
		}
	})
}
