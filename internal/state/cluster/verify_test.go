package cluster

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/golden"
)

func copyBucket(ctx context.Context, from *objstore.Memory) *objstore.Memory {
	copied := objstore.NewMemory()
	for _, object := range from.Objects("") {
		must(0, copied.Put(ctx, object.Name, nil))
	}
	return copied
}

// start joins as a node does, and runs it until the test ends.
func start(t *testing.T, cat catalog.Catalog, store objstore.Store) (c *Cluster, stopped <-chan error, err error) {
	if c, err = Join(t.Context(), cat, store); err != nil {
		return nil, nil, err
	}
	if err := c.Introduce(t.Context()); err != nil {
		return nil, nil, err
	}
	result := make(chan error, 1)
	go func() { result <- c.Run(t.Context()) }()
	return c, result, nil
}

func TestANeighboursWritesDoNotMakeAnOldCatalogPass(t *testing.T) {
	ctx, cat, store := t.Context(), &swapped{catalog.NewMemory()}, objstore.NewMemory()
	running := must(Join(ctx, cat, store))
	must(0, running.Mark(ctx))
	old := catalogtest.Copy(t, cat)
	must(0, write(ctx, running))
	must(0, running.Mark(ctx))
	catalogtest.BusyNeighbour(t, old)

	if _, err := Join(ctx, old, store); !errors.Is(err, ErrMismatch) {
		t.Errorf("a node that starts: %v", err)
	}
	cat.Catalog = old
	if write(ctx, running) == nil || !errors.Is(running.Verify(ctx), ErrMismatch) {
		t.Error("a running node carries on")
	}
	golden.Equal(t, "marked.golden", markedFormat.Marshal(catalog.Revision(11)))
	golden.Equal(t, "confirmed.golden", confirmedFormat.Marshal(catalog.Revision(11)))
}

func TestANodeStopsForARestoreThoughItsCatalogIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link, store := catalog.NewFaulty(catalog.NewMemory(), 1, catalog.Faults{}), objstore.NewMemory()
		defer link.Close()
		c, stopped, err := start(t, link, store)
		must(0, err)
		link.CutOff(true)
		time.Sleep(time.Minute)

		must(BeginEpoch(t.Context(), store, must(ReadNewestMark(t.Context(), store))))
		select {
		case err = <-stopped:
		case <-time.After(3 * verifyEvery):
		}
		link.CutOff(false)
		if !errors.Is(err, ErrMismatch) || write(t.Context(), c) == nil {
			t.Errorf("the node carries on: %v", err)
		}
	})
}

func TestAFreshCopyOfTheBucketIsRefusedBesideARunningNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		running, _, err := start(t, cat, store)
		must(0, err)
		if _, _, err := start(t, cat, copyBucket(t.Context(), store)); !errors.Is(err, ErrOldBucket) {
			t.Errorf("with the copy: %v", err)
		}
		began := time.Now()
		if _, _, err := start(t, cat, store); err != nil || time.Since(began) >= markRequestTimeout {
			t.Errorf("with the bucket: %v after %v", err, time.Since(began))
		}
		must(0, errors.Join(running.Verify(t.Context()), write(t.Context(), running)))
	})
}

// No address is known yet, as after an upgrade or a restore. Either may be the bucket from now on, but never both.
func TestOfNodesThatStartTogetherOnTwoCopiesOnlyOneCopysGoOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		must(0, must(Join(t.Context(), cat, store)).Mark(t.Context()))
		buckets := []*objstore.Memory{store, copyBucket(t.Context(), store)}
		errs := make([]error, 6)
		var nodes sync.WaitGroup
		for i := range errs {
			nodes.Go(func() { _, _, errs[i] = start(t, cat, buckets[i%2]) })
		}
		nodes.Wait()
		for i, err := range errs {
			if (err == nil) == (errs[(i+1)%len(errs)] == nil) {
				t.Fatal(errs)
			}
		}
	})
}

func TestAToolWithACopyOfTheBucketDoesNotHarmTheCluster(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	running := must(Join(ctx, cat, store))
	must(0, running.Introduce(ctx))

	copied := copyBucket(ctx, store)
	must(0, must(Visit(ctx, cat, copied)).Mark(ctx))
	must(BeginEpoch(ctx, copied, must(ReadNewestMark(ctx, copied))))
	if _, err := Visit(ctx, cat, copied); !errors.Is(err, ErrMismatch) {
		t.Errorf("after a rehearsed restore: %v", err)
	}
	if err := errors.Join(running.Verify(ctx), write(ctx, running)); err != nil {
		t.Error(err)
	}
}

func TestNoOneMarkIsNeededAndOldOnesGo(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	var nodes sync.WaitGroup
	for range 4 {
		c := must(Join(ctx, cat, store))
		nodes.Go(func() {
			for range 100 {
				if err := c.Mark(ctx); err != nil {
					t.Error(err)
				}
			}
		})
	}
	nodes.Wait()
	c := must(Join(ctx, cat, store))
	must(0, errors.Join(c.Mark(ctx), c.Mark(ctx)))
	marks := store.Objects(Folder)
	if len(marks) > keptMarks+markCopies {
		t.Errorf("%d marks are kept", len(marks))
	}
	for _, lost := range marks {
		damaged := copyBucket(ctx, store)
		must(0, damaged.Delete(ctx, lost.Name))
		if _, err := Join(ctx, cat, damaged); err != nil {
			t.Errorf("without %s: %v", lost.Name, err)
		}
	}
}

func TestAnyFiveMarksMayBeLost(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	c := must(Join(ctx, cat, store))
	must(0, c.Mark(ctx))
	marks := store.Objects(Folder)
	for _, spared := range marks[max(0, len(marks)-6):] {
		damaged := copyBucket(ctx, store)
		for _, lost := range marks[max(0, len(marks)-6):] {
			if lost != spared {
				must(0, damaged.Delete(ctx, lost.Name))
			}
		}
		if _, err := Join(ctx, cat, damaged); err != nil {
			t.Errorf("with only %s: %v", spared.Name, err)
		}
	}
}

func TestARunningNodeReplacesTheCopiesOfAMarkThatAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		_, stopped, err := start(t, cat, store)
		must(0, err)
		marks := store.Objects(Folder)
		for _, lost := range marks[len(marks)-markCopies:] {
			must(0, store.Delete(t.Context(), lost.Name))
			select {
			case err := <-stopped:
				t.Fatalf("without %s: %v", lost.Name, err)
			case <-time.After(verifyEvery + time.Second):
			}
		}
		must(Join(t.Context(), cat, store))
	})
}

// A movedStore is a bucket's address. The next PUT finds another bucket there, if one is waiting.
type movedStore struct {
	objstore.Store
	mu      sync.Mutex
	waiting objstore.Store
}

func (s *movedStore) Put(ctx context.Context, name string, data []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting != nil {
		s.Store, s.waiting = s.waiting, nil
	}
	return s.Store.Put(ctx, name, data)
}

// ProveDates runs beside the PUT that moves the address.
func (s *movedStore) ProveDates(ctx context.Context) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Store.ProveDates(ctx)
}

// The node is paused, or the store is down, between its check of the bucket and its PUTs.
func TestAMarkThatIsUnderWayDoesNotCoverUpABucketThatWasRolledBack(t *testing.T) {
	for name, mark := range map[string]func(context.Context, *Cluster, *objstore.Memory){
		"a new mark": func(ctx context.Context, c *Cluster, _ *objstore.Memory) { _ = c.Mark(ctx) },
		"for a lost copy": func(ctx context.Context, c *Cluster, store *objstore.Memory) {
			marks := store.Objects(Folder)
			must(0, store.Delete(ctx, marks[len(marks)-1].Name))
			ctx, cancel := context.WithTimeout(ctx, verifyEvery+time.Second)
			defer cancel()
			_ = c.Run(ctx)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
				address := &movedStore{Store: store}
				running := must(Join(ctx, cat, address))
				must(0, running.Mark(ctx))
				old := copyBucket(ctx, store)
				must(0, running.Mark(ctx))

				address.waiting = old
				mark(ctx, running, store)
				if err := running.Verify(ctx); !errors.Is(err, ErrOldBucket) {
					t.Errorf("the old bucket passes: %v", err)
				}
				if _, err := Join(ctx, cat, store); err != nil {
					t.Errorf("the right bucket is refused: %v", err)
				}
			})
		})
	}
}

// The store fails over to a replica that lags, and back.
func TestAMarkThatHasLandedElsewhereDoesNotGetTheBucketRefused(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	address := objstore.NewFaulty(store, 1)
	running := must(Join(ctx, cat, address))
	must(0, running.Mark(ctx))

	address.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut {
			return nil
		}
		return do()
	})
	if err := running.Mark(ctx); err == nil || isFinal(err) {
		t.Errorf("the mark should fail, and stop nobody: %v", err)
	}
	if err := running.Verify(ctx); err != nil {
		t.Errorf("the right bucket is refused: %v", err)
	}
}

func TestAMarkDoesNotFailBecauseOthersHaveOvertakenAndDeletedIt(t *testing.T) {
	ctx, cat, store := t.Context(), catalog.NewMemory(), objstore.NewMemory()
	link := objstore.NewFaulty(store, 1)
	fast, slow := must(Join(ctx, cat, store)), must(Join(ctx, cat, link))
	link.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		err := do()
		if call.Op == objstore.OpList {
			for range keptMarks/markCopies + 1 {
				must(0, fast.Mark(ctx))
			}
		}
		return err
	})
	if err := errors.Join(slow.Mark(ctx), fast.Verify(ctx)); err != nil {
		t.Error(err)
	}
}

// startOnASlowStore starts a node, whose every request to the store then takes the given time.
func startOnASlowStore(t *testing.T, cat catalog.Catalog, store objstore.Store, delay time.Duration) {
	slow := objstore.NewFaulty(store, 1)
	_, _, err := start(t, cat, slow)
	must(0, err)
	slow.SetFaults(objstore.Faults{MinDelay: delay, MaxDelay: delay})
}

func TestANodeOnASlowStoreKeepsACopyFromTakingTheBucketsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		startOnASlowStore(t, cat, store, 2*time.Second)
		if _, _, err := start(t, cat, copyBucket(t.Context(), store)); !errors.Is(err, ErrOldBucket) {
			t.Errorf("the copy passes: %v", err)
		}
		if _, err := Join(t.Context(), cat, store); err != nil {
			t.Errorf("the right bucket is refused: %v", err)
		}
	})
}

func TestANodeThatCannotMarkInTimeKeepsACopyFromTakingTheBucketsPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		startOnASlowStore(t, cat, store, 8*time.Second)
		_, _, _ = start(t, cat, copyBucket(t.Context(), store))
		if _, err := Join(t.Context(), cat, store); err != nil {
			t.Errorf("the right bucket is refused: %v", err)
		}
	})
}

func TestANodeThatCannotMarkKeepsNoOtherFromStarting(t *testing.T) {
	refuse := func(context.Context, objstore.Call, func() error) error { return errors.New("the keys have expired") }
	hang := func(ctx context.Context, _ objstore.Call, _ func() error) error { <-ctx.Done(); return ctx.Err() }
	for name, scene := range map[string]struct {
		store     objstore.Hook
		diesAfter time.Duration
		within    time.Duration
	}{
		"the store refuses it":         {refuse, time.Hour, 2 * markRequestTimeout},
		"it is cut off from the store": {hang, time.Hour, answerTimeout + 2*markRequestTimeout},
		"it dies as it marks":          {hang, 5 * time.Second, 5*time.Second + 2*markRequestTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			cat, store := catalog.NewMemory(), objstore.NewMemory()
			link := objstore.NewFaulty(store, 1)
			running := must(Join(t.Context(), cat, link))
			must(0, running.Introduce(t.Context()))
			link.SetHook(scene.store)
			life, cancel := context.WithTimeout(t.Context(), scene.diesAfter)
			defer cancel()
			go func() { _ = running.Run(life) }()

			began := time.Now()
			_, _, err := start(t, cat, store)
			if err != nil || time.Since(began) > scene.within {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestANodeOnASlowStoreMakesUpForTheLostCopiesOfAMark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, store := catalog.NewMemory(), objstore.NewMemory()
		startOnASlowStore(t, cat, store, 2*time.Second)
		marks := store.Objects(Folder)
		for _, lost := range marks[len(marks)-markCopies:] {
			must(0, store.Delete(t.Context(), lost.Name))
			time.Sleep(time.Minute)
		}
		if _, err := Join(t.Context(), cat, store); err != nil {
			t.Errorf("the losses have added up: %v", err)
		}
	})
}
