package backup

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
)

// swappable is a catalog's address.
type swappable struct{ catalog.Catalog }

func TestANodeThatWasAwayDoesNotCoverUpACatalogThatWasRolledBack(t *testing.T) {
	for name, stamp := range map[string]func(context.Context, *node) error{
		"log object": func(ctx context.Context, r *node) error { return r.Record(ctx) },
		"mark":       func(ctx context.Context, r *node) error { return r.member.Mark(ctx) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				awake := s.node(false)
				must(0, awake.Record(s.Ctx))
				address := &swappable{s.Catalog}
				member := must(cluster.Join(s.Ctx, address, s.Store))
				away := cataloglog.NewRecorder(cataloglog.Config{Catalog: member.Catalog(), Store: s.Store, Cluster: member, Logger: quiet})

				old := catalogtest.Copy(t, s.Catalog)
				s.Append(s.Member, 0)
				must(0, awake.Record(s.Ctx)) // and so the event is acknowledged
				time.Sleep(3 * time.Second)
				s.Restart(old)
				address.Catalog = old

				must(old.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("schemas/late", logtest.Value(1))}})) // news for a log object
				if err := stamp(s.Ctx, &node{Recorder: away, member: member}); !errors.Is(err, cluster.ErrMismatch) {
					t.Errorf("the node carries on: %v", err)
				}
				if _, err := Visit(s.Ctx, old, s.Store); !errors.Is(err, cluster.ErrMismatch) {
					t.Errorf("the catalog passes for the newest: %v", err)
				}
			})
		})
	}
}

// returnToAnOldCatalog returns a node that was away while an event was acknowledged, and its catalog rolled back.
func (s *scene) returnToAnOldCatalog() *cluster.Cluster {
	awake := s.node(false)
	must(0, awake.Record(s.Ctx))
	address := &swappable{s.Catalog}
	away := must(s.startOn(address, s.Store)).member

	old := catalogtest.Copy(s.T, s.Catalog)
	s.Append(s.Member, 0)
	must(0, awake.Record(s.Ctx))
	time.Sleep(3 * time.Second)
	s.Restart(old)
	address.Catalog = old
	return away
}

func TestANodeThatWasAwayGivesOutNoOffsetInACatalogThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		if err := s.commitObject(s.returnToAnOldCatalog()); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("its commit got %v", err)
		}
	})
}

func TestANodeThatWasAwayTellsNoConsumerOfACatalogThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		reader := s.returnToAnOldCatalog().Catalog()
		var reads sync.WaitGroup
		for range 4 {
			reads.Go(func() {
				if _, err := reader.Read(s.Ctx, catalog.Latest, catalog.Prefix(lane.BandPrefix)); !errors.Is(err, cluster.ErrMismatch) {
					t.Errorf("its read got %v", err)
				}
			})
		}
		reads.Wait()
	})
}

// shortOnce ends one listing early.
type shortOnce struct {
	objstore.Store
	which, after int64 // the listing, counted from 1, and how many objects it yields
	listings     atomic.Int64
}

func (s *shortOnce) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	short := s.listings.Add(1) == s.which
	return func(yield func(objstore.Object, error) bool) {
		var n int64
		for object, err := range s.Store.List(ctx, prefix) {
			if n++; short && n > s.after || !yield(object, err) {
				return
			}
		}
	}
}

func TestOneShortListingStopsNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		s.Append(s.Member, 0) // its segment is not in the bucket, as if folded and swept
		must(0, n.Record(s.Ctx))

		for which, listings := int64(1), int64(12); which <= listings; which++ {
			for after := range int64(2) {
				store := &shortOnce{Store: s.Store, which: which, after: after}
				if err := startAndRecord(s, store); err != nil {
					t.Errorf("listing %d ends after %d objects: %v", which, after, err)
				}
				listings = max(listings, store.listings.Load())
			}
		}
	})
}

func TestOneShortListingDoesNotCoverUpACatalogThatWasRolledBack(t *testing.T) {
	for which := range int64(4) {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			awake := s.node(false)
			must(0, awake.Record(s.Ctx))
			address, store := &swappable{s.Catalog}, &shortOnce{Store: s.Store, after: 1}
			member := must(cluster.Join(s.Ctx, address, store))
			away := cataloglog.NewRecorder(cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet})

			old := catalogtest.Copy(t, s.Catalog)
			s.Append(s.Member, 0)
			must(0, awake.Record(s.Ctx)) // and so the event is acknowledged
			time.Sleep(3 * time.Second)
			s.Restart(old)
			catalogtest.BusyNeighbour(t, old)
			address.Catalog = old

			store.which = store.listings.Load() + 1 + which
			must(old.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("schemas/late", logtest.Value(1))}})) // news for a log object
			if err := away.Record(s.Ctx); !errors.Is(err, cluster.ErrMismatch) {
				t.Errorf("after a short listing %d the node carries on: %v", which, err)
			}
			if _, err := Visit(s.Ctx, old, s.Store); !errors.Is(err, cluster.ErrMismatch) {
				t.Errorf("after a short listing %d the catalog passes for the newest: %v", which, err)
			}
		})
	}
}

// hiding ends every listing of the log objects before the given one.
type hiding struct {
	objstore.Store
	from string
}

func (h hiding) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range h.Store.List(ctx, prefix) {
			if prefix == cataloglog.Folder && object.Name >= h.from || !yield(object, err) {
				return
			}
		}
	}
}

func TestLogObjectsThatAreHiddenAtAStartDoNotCoverUpACatalogThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		old := catalogtest.Copy(t, s.Catalog)
		s.Append(s.Member, 0)
		must(0, n.Record(s.Ctx)) // and so the event is acknowledged
		catalogtest.BusyNeighbour(t, old)
		if _, err := Visit(s.Ctx, catalogtest.Copy(t, old), s.Store); !errors.Is(err, cluster.ErrMismatch) {
			t.Fatalf("with nothing hidden: %v", err)
		}

		store := hiding{Store: s.Store, from: must(cataloglog.Newest(s.Ctx, s.Store)).Objects[0]}
		member := must(cluster.Join(s.Ctx, old, store))
		_, _ = Open(s.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, Witness{})

		if _, err := Visit(s.Ctx, old, s.Store); err == nil {
			t.Error("the log objects are back, and a catalog without the acknowledged event passes for the newest")
		}
	})
}

func startAndRecord(s *scene, store objstore.Store) error {
	member, err := cluster.Join(s.Ctx, s.Catalog, store)
	if err != nil {
		return err
	}
	r, err := Open(s.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, Witness{})
	if err != nil {
		return err
	}
	s.Append(member, 0)
	return r.Record(s.Ctx)
}

func TestARunningNodeConfirmsABucketThatHasLostItsLastLogObjectAndSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		s.Append(s.Member, 0)
		must(0, n.Record(s.Ctx))
		must(0, s.Store.Delete(s.Ctx, must(cataloglog.Newest(s.Ctx, s.Store)).Objects...))
		if err := startAndRecord(s, s.Store); !errors.Is(err, cluster.ErrOldBucket) {
			t.Fatalf("alone: %v", err)
		}
		go func() { _ = n.member.Run(s.Ctx) }()
		if err := startAndRecord(s, s.Store); err != nil {
			t.Errorf("beside a running node: %v", err)
		}
	})
}

// pausing calls pause once, just before a commit is sent.
type pausing struct {
	swappable
	pause func()
}

func (p *pausing) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	if pause := p.pause; pause != nil {
		p.pause = nil
		pause()
	}
	return p.Catalog.Commit(ctx, txn)
}

func TestANodeThatIsPausedAsItStampsDoesNotCoverUpACatalogThatWasRolledBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		awake := s.node(false)
		must(0, awake.Record(s.Ctx))
		address := &pausing{swappable: swappable{s.Catalog}}
		member := must(cluster.Join(s.Ctx, address, s.Store))
		address.pause = func() {
			old := catalogtest.Copy(t, s.Catalog)
			s.Append(s.Member, 0)
			must(0, awake.Record(s.Ctx)) // and so the event is acknowledged
			time.Sleep(time.Minute)
			// The revision is etcd's, and others who share it raise it.
			for range 100 {
				must(old.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("neighbour", nil)}}))
			}
			address.Catalog = old
		}
		_ = member.Stamp(s.Ctx)

		if _, err := Visit(s.Ctx, address.Catalog, s.Store); !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("a catalog without the acknowledged event passes for the newest: %v", err)
		}
	})
}

// Marks and log objects can be made again, but a bucket without them looks like an older copy of itself.
func TestANodeStartsOnABucketThatHasLostItsNewestMarkOrLogObject(t *testing.T) {
	for name, lose := range map[string]func(s *scene){
		"every copy of the mark": func(s *scene) {
			older := s.Store.Objects(cluster.Folder)
			must(0, s.Member.Mark(s.Ctx))
			for _, mark := range s.Store.Objects(cluster.Folder) {
				if !slices.ContainsFunc(older, func(o objstore.Object) bool { return o.Name == mark.Name }) {
					must(0, s.Store.Delete(s.Ctx, mark.Name))
				}
			}
		},
		"the log object and its segment": func(s *scene) {
			must(0, s.Store.Delete(s.Ctx, must(cataloglog.Newest(s.Ctx, s.Store)).Objects...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				n := s.node(false)
				must(0, n.Record(s.Ctx))
				s.Append(s.Member, 0) // its segment is not in the bucket
				must(0, n.Record(s.Ctx))
				lose(s)
				knownbug.Shows(t, startAndRecord(s, s.Store))
			})
		})
	}
}

// A firewall stands before a catalog's address. While it is shut, calls fail or wait.
type firewall struct {
	swappable
	shut   bool
	opened chan struct{} // calls wait for this, if it is set
}

func (f *firewall) pass() error {
	switch {
	case !f.shut:
	case f.opened == nil:
		return errors.New("connection refused")
	default:
		<-f.opened
	}
	return nil
}

func (f *firewall) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if err := f.pass(); err != nil {
		return catalog.View{}, err
	}
	return f.Catalog.Read(ctx, at, ranges...)
}

func (f *firewall) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	if err := f.pass(); err != nil {
		return catalog.Result{}, err
	}
	return f.Catalog.Commit(ctx, txn)
}

func TestANodeThatTriesToStampWhileItIsCutOffChecksOnceItIsBack(t *testing.T) {
	// Each has a node stamp across a cut. rollBack acknowledges an event, loses it, and ends the cut.
	for name, play := range map[string]func(wall *firewall, stamp func() error, rollBack func()) error{
		"its calls fail at once": func(_ *firewall, stamp func() error, rollBack func()) error {
			for range 60 {
				time.Sleep(time.Second)
				_ = stamp()
			}
			rollBack()
			return stamp()
		},
		"its calls wait": func(wall *firewall, stamp func() error, rollBack func()) error {
			wall.opened = make(chan struct{})
			time.Sleep(3 * time.Second)
			stamped := make(chan error)
			go func() { stamped <- stamp() }()
			time.Sleep(time.Minute)
			synctest.Wait()
			rollBack()
			close(wall.opened)
			return <-stamped
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t)
				awake := s.node(false)
				must(0, awake.Record(s.Ctx))
				wall := &firewall{swappable: swappable{s.Catalog}}
				member := must(cluster.Join(s.Ctx, wall, s.Store))
				cataloglog.NewRecorder(cataloglog.Config{Catalog: member.Catalog(), Store: s.Store, Cluster: member, Logger: quiet})

				old := catalogtest.Copy(t, s.Catalog)
				wall.shut = true
				err := play(wall, func() error { return member.Stamp(s.Ctx) }, func() {
					s.Append(s.Member, 0)
					must(0, awake.Record(s.Ctx))
					s.Restart(old)
					wall.Catalog, wall.shut = old, false
				})
				if !errors.Is(err, cluster.ErrMismatch) {
					t.Errorf("the node carries on: %v", err)
				}
			})
		})
	}
}

// Marks are rarer than log objects, and a neighbour in the same etcd raises its revision.
func TestANodeDoesNotStartOnACatalogThatIsOlderThanTheCatalogLog(t *testing.T) {
	s := newScene(t)
	n := s.node(false)
	must(0, n.Record(s.Ctx))
	old := catalogtest.Copy(t, s.Catalog)
	s.Append(s.Member, 0)
	must(0, n.Record(s.Ctx))
	catalogtest.BusyNeighbour(t, old)

	if _, err := Visit(s.Ctx, catalogtest.Copy(t, old), s.Store); !errors.Is(err, cluster.ErrMismatch) {
		t.Errorf("a tool: %v", err)
	}
	member := must(cluster.Join(s.Ctx, old, s.Store))
	if _, err := Open(s.Ctx, cataloglog.Config{Catalog: member.Catalog(), Store: s.Store, Cluster: member, Logger: quiet}, Witness{}); !errors.Is(err, cluster.ErrMismatch) {
		t.Error(err)
	}
}
