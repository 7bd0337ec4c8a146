package backup

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// A stepped is a node's catalog and bucket. It calls step before and after each read,
// commit and listing, which is wherever a pause makes a difference.
type stepped struct {
	swappable
	step func()
	// A listing's step may swap the catalog while a read beside it begins.
	swapping sync.Mutex
}

func (s *stepped) current() catalog.Catalog {
	s.swapping.Lock()
	defer s.swapping.Unlock()
	return s.Catalog
}

func (s *stepped) swap(to catalog.Catalog) {
	s.swapping.Lock()
	defer s.swapping.Unlock()
	s.Catalog = to
}

func (s *stepped) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	s.step()
	defer s.step()
	return s.current().Read(ctx, at, ranges...)
}

func (s *stepped) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	s.step()
	defer s.step()
	return s.current().Commit(ctx, txn)
}

type steppedStore struct {
	objstore.Store
	of *stepped
}

func (s steppedStore) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		s.of.step()
		defer s.of.step()
		s.Store.List(ctx, prefix)(yield)
	}
}

// stampers are the ways in which a process comes to stamp. Each is idle for a while
// first, so that it also checks a disconnect.
var stampers = map[string]func(context.Context, catalog.Catalog, objstore.Store) error{
	"a node": func(ctx context.Context, cat catalog.Catalog, store objstore.Store) error {
		member, err := cluster.Join(ctx, cat, store)
		if err != nil {
			return err
		}
		r, err := Open(ctx, cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, Witness{})
		if err != nil {
			return err
		}
		time.Sleep(time.Minute)
		return errors.Join(r.Record(ctx), member.Stamp(ctx), member.Mark(ctx))
	},
	"a tool": func(ctx context.Context, cat catalog.Catalog, store objstore.Store) error {
		member, err := Visit(ctx, cat, store)
		if err != nil {
			return err
		}
		time.Sleep(time.Minute)
		_, _, first := cataloglog.Save(ctx, member, store)
		_, _, second := cataloglog.Save(ctx, member, store)
		return errors.Join(first, second)
	},
}

// pauseAtEveryStep plays a stamper once for each of its steps, with a pause at that one. The
// catalog is copied a few steps before the pause, or at it, and is rolled back during it.
func pauseAtEveryStep(t *testing.T) (coverUps error) {
	for name, stamper := range stampers {
		for _, copiedBefore := range []int{0, 4} {
			for pauseAt, paused := copiedBefore, true; paused; pauseAt++ {
				synctest.Test(t, func(t *testing.T) {
					s := newScene(t)
					// Without a first mark nobody asks for one, which would be a hundred more steps.
					awake := cataloglog.NewRecorder(cataloglog.Config{Catalog: s.Member.Catalog(), Store: s.Store, Cluster: s.Member, Logger: quiet})
					must(0, awake.Record(s.Ctx))
					s.Append(s.Member, 1)

					var old *catalog.Memory
					var steps int
					address := &stepped{swappable: swappable{s.Catalog}}
					stepping := make(chan struct{}, 1) // a pause holds calls that are made at once, too
					address.step = func() {
						stepping <- struct{}{}
						defer func() { <-stepping }()
						if steps == pauseAt-copiedBefore {
							old = catalogtest.Copy(t, s.Catalog)
						}
						if steps == pauseAt {
							s.Append(s.Member, 0)
							must(0, awake.Record(s.Ctx)) // and so the event is acknowledged
							time.Sleep(time.Minute)
							catalogtest.BusyNeighbour(t, old)
							address.swap(old)
						}
						steps++
					}
					ctx, cancel := context.WithTimeout(s.Ctx, time.Hour)
					defer cancel()
					_ = stamper(ctx, address, steppedStore{s.Store, address})

					if paused = steps > pauseAt; !paused {
						return
					}
					if _, err := Visit(s.Ctx, old, s.Store); !errors.Is(err, cluster.ErrMismatch) {
						coverUps = errors.Join(coverUps, fmt.Errorf("%s, paused at step %d, %d after the copy: the old catalog passes: %v", name, pauseAt, copiedBefore, err))
					}
				})
			}
		}
	}
	return coverUps
}

func TestNoPauseCoversUpACatalogThatWasRolledBack(t *testing.T) {
	if err := pauseAtEveryStep(t); err != nil {
		t.Error(err)
	}
}

func TestNodesThatStampAtOnceAllGetThroughAndStopNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var nodes sync.WaitGroup
		for i := range 8 {
			delay := time.Duration(1+i*i) * time.Millisecond
			link := &stepped{swappable: swappable{s.Catalog}, step: func() { time.Sleep(delay) }}
			member := must(Visit(s.Ctx, link, s.Store))
			nodes.Go(func() {
				for range 20 {
					if _, _, err := cataloglog.Save(s.Ctx, member, s.Store); err != nil {
						t.Error(err)
					}
					if err := cataloglog.VerifyCatalog(s.Ctx, member, s.Store); err != nil {
						t.Error(err)
					}
				}
			})
		}
		nodes.Wait()
	})
}
