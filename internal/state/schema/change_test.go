package schema

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A scene is a cluster with one node, which others may join.
type scene struct {
	*Registry
	catalog catalog.Catalog
	store   objstore.Store
}

func newScene() scene {
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	return scene{New(join(cat, store)), cat, store}
}

// hooked returns a second node, whose first commit goes to hook.
func hooked(t *testing.T, s scene, hook func(send func() (catalog.Result, error)) error) *Registry {
	faulty := catalog.NewFaulty(s.catalog, 1, catalog.Faults{})
	t.Cleanup(faulty.Close)
	first := true
	faulty.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if !first {
			return send()
		}
		first = false
		return catalog.Result{}, hook(send)
	})
	return New(join(faulty, s.store))
}

func TestAChangeWhoseReplyIsLostIsNotMadeTwice(t *testing.T) {
	other := newScene()
	must(other.Register(ctx, "s", record("a")))
	must(other.Register(ctx, "s", record("a", "b?")))
	r := hooked(t, other, func(send func() (catalog.Result, error)) error {
		must(send())
		must(other.SetLevel(ctx, "unrelated", None))
		return catalog.ErrUnknown
	})
	if deleted := must(r.DeleteVersion(ctx, "s", Latest, false)); deleted != 2 {
		t.Errorf("deleted version %d", deleted)
	}
	must(must(other.Latest(ctx)).Version("s", 1, Live))
}

func TestAChangeThatIsTooOldToTraceIsReportedAsUnknown(t *testing.T) {
	other := newScene()
	must(other.Register(ctx, "s", record("a")))
	must(other.Register(ctx, "s", record("a", "b?")))
	r := hooked(t, other, func(send func() (catalog.Result, error)) error {
		must(send())
		for range maxRecent {
			must(other.SetLevel(ctx, "unrelated", None))
		}
		return catalog.ErrUnknown
	})
	wantError[int](t, catalog.ErrUnknown)(r.DeleteVersion(ctx, "s", Latest, false))
	must(must(other.Latest(ctx)).Version("s", 1, Live))
}

func TestAPausedNodeIsCheckedAgainstWhatCameMeanwhile(t *testing.T) {
	other := newScene()
	must(other.Register(ctx, "s", record("a")))
	r := hooked(t, other, func(send func() (catalog.Result, error)) error {
		must(other.Register(ctx, "s", record("b?")))
		_, err := send()
		return err
	})
	wantError[Registered](t, ErrIncompatible)(r.Register(ctx, "s", record("a", "c?")))
}

func TestANodeCannotWriteToAReplacedCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := &struct{ catalog.Catalog }{catalog.NewMemory()}
		cfg := join(link, objstore.NewMemory())
		link.Catalog = newScene().catalog
		brief, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		r := New(cfg)
		if _, err := r.Register(brief, "s", record("a")); err == nil || len(must(r.Latest(ctx)).Subjects()) > 0 {
			t.Errorf("the write went through: %v", err)
		}
	})
}

func TestNodesAgreeOnEveryAnswerWhileTheCatalogFails(t *testing.T) {
	const nodes, each = 4, 15
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			observer := newScene()
			var wg sync.WaitGroup
			for node := range uint64(nodes) {
				faulty := catalog.NewFaulty(observer.catalog, seed*nodes+node, catalog.Faults{})
				r := New(join(faulty, observer.store))
				faulty.SetFaults(catalog.Faults{
					Latency: 5 * time.Millisecond, FailBefore: 0.05, LoseReply: 0.25, LandLate: 0.25, LateBy: 50 * time.Millisecond,
				})
				defer faulty.Close()
				wg.Go(func() {
					for i := range each {
						d := record(fmt.Sprintf("n%d_%d?", node, i))
						got, err := r.Register(ctx, "s", d)
						for err != nil && !errors.Is(err, ErrIncompatible) {
							got, err = r.Register(ctx, "s", d)
						}
						s := must(observer.Latest(ctx))
						if v, _ := s.Version("s", got.Version, Live); err != nil || v.ID != got.ID || s.ByID(v.ID).Text != d.Text {
							t.Errorf("seed %d: %s was answered with %+v, %v; another node has %+v", seed, d.Text, got, err, v)
						}
					}
				})
			}
			wg.Wait()
			time.Sleep(time.Minute) // for what lands late
			if s := must(observer.Latest(ctx)); len(s.Subject("s").Versions) != nodes*each || s.lastID != nodes*each {
				t.Errorf("seed %d: %d versions and %d ids, want %d", seed, len(s.Subject("s").Versions), s.lastID, nodes*each)
			}
		})
	}
}
