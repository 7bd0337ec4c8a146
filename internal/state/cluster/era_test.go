package cluster

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// A catalogAddress leads to a catalog that can be exchanged for another.
type catalogAddress struct {
	at atomic.Pointer[catalog.Memory]
}

func addressOf(cat *catalog.Memory) *catalogAddress {
	a := new(catalogAddress)
	a.at.Store(cat)
	return a
}

func (a *catalogAddress) current() *catalog.Memory { return a.at.Load() }

func (a *catalogAddress) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	return a.current().Read(ctx, at, ranges...)
}

func (a *catalogAddress) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return a.current().Watch(ctx, r, after, deliver)
}

func (a *catalogAddress) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	return a.current().Commit(ctx, txn)
}

func (a *catalogAddress) Announce(context.Context, string, []byte, time.Duration) {}

// A catalogClient sends no commit after its deadline or a break, as the real one does not.
type catalogClient struct {
	catalog.Catalog
	// before, if set, may hold up or refuse each commit.
	before atomic.Pointer[func(catalog.Txn) error]
	breaks atomic.Int64
}

func (c *catalogClient) Breaks() int64 { return c.breaks.Load() }

func (c *catalogClient) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	if before := c.before.Load(); before != nil {
		if err := (*before)(txn); err != nil {
			return catalog.Result{}, err
		}
	}
	if ctx.Err() != nil {
		return catalog.Result{}, catalog.ErrUnknown
	}
	if err := catalog.CheckUnbroken(ctx, c.Breaks()); err != nil {
		return catalog.Result{}, err
	}
	return c.Catalog.Commit(ctx, txn)
}

// A fleet is running nodes, for which rolling forward only takes time.
type fleet struct {
	t         *testing.T
	address   *catalogAddress
	store     *objstore.Faulty
	makesRoom bool

	rolls     atomic.Int64
	rollTakes atomic.Int64

	mu    sync.Mutex
	nodes []*member
}

type member struct {
	*Cluster
	link   *catalog.Faulty
	client *catalogClient
	ended  chan error // gets what Run returned
}

func withFleet(t *testing.T, play func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, address: addressOf(catalog.NewMemory()), store: objstore.NewFaulty(objstore.NewMemory(), 1)}
		f.rollTakes.Store(int64(300 * time.Millisecond))
		f.restartCatalog()
		play(t, f)
	})
}

// start starts nodes all at once, and returns the last.
func (f *fleet) start(count int) *member {
	var starting sync.WaitGroup
	for range count {
		starting.Go(f.startOne)
	}
	starting.Wait()
	return f.nodes[len(f.nodes)-1]
}

func (f *fleet) startOne() {
	ctx := f.t.Context()
	m := &member{link: catalog.NewFaulty(f.address, 1, catalog.Faults{}), ended: make(chan error, 1)}
	m.client = &catalogClient{Catalog: m.link}
	m.Cluster = succeeded(Join(ctx, m.client, f.store))
	m.makesRoom = f.makesRoom
	m.SetRollbackCheck(func(context.Context) error { return nil })
	m.RollForwardWith(func(ctx context.Context, _ Era, _ CommitFunc) error {
		f.rolls.Add(1)
		return backoff.Sleep(ctx, time.Duration(f.rollTakes.Load()))
	})
	succeeded(0, m.Introduce(ctx))

	var running sync.WaitGroup
	running.Go(func() { m.ended <- m.Run(ctx) })
	f.t.Cleanup(m.link.Close)
	f.t.Cleanup(running.Wait)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes = append(f.nodes, m)
}

// restartCatalog shows the nodes what they would see of a rollback.
func (f *fleet) restartCatalog() {
	succeeded(f.address.current().Commit(f.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(IncarnationKey, []byte(rand.Text()))}}))
}

func cutOff(d time.Duration, nodes ...*member) {
	for _, m := range nodes {
		m.link.CutOff(true)
	}
	time.Sleep(d)
	for _, m := range nodes {
		m.link.CutOff(false)
	}
}

func (m *member) appendIn(ctx context.Context, era Era) error {
	_, err := m.CommitIn(ctx, era, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put("entry", nil)}})
	return err
}

// appendAll has each node append as a sequencer would, and returns how long that took.
func (f *fleet) appendAll(nodes ...*member) time.Duration {
	began := time.Now()
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	var appends sync.WaitGroup
	for _, m := range nodes {
		appends.Go(func() {
			err := ErrEraOver
			for errors.Is(err, ErrEraOver) {
				err = m.appendIn(ctx, succeeded(m.Era(ctx)))
			}
			if err != nil {
				f.t.Error(err)
			}
		})
	}
	appends.Wait()
	return time.Since(began)
}

func TestOneNodeRollsForwardForAllThatStartOrComeBackAtOnce(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(240)
		f.appendAll(f.nodes...)
		if rolls := f.rolls.Swap(0); rolls != 1 {
			t.Errorf("%d nodes rolled forward at the start", rolls)
		}

		const takes = 5 * time.Second
		f.rollTakes.Store(int64(takes))
		before := succeeded(f.nodes[0].Era(t.Context()))
		f.restartCatalog()
		if took := f.appendAll(f.nodes...); f.rolls.Load() != 1 || took < takes || took > takes+3*time.Second {
			t.Errorf("%d nodes rolled forward, and all had appended after %v", f.rolls.Load(), took)
		}
		if err := f.nodes[0].appendIn(t.Context(), before); !errors.Is(err, ErrEraOver) {
			t.Errorf("a commit in the era before got %v", err)
		}
	})
}

func TestOneNodeThatHasHeardAllAlongSparesTheOthersANewEra(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		era := succeeded(f.start(20).Era(t.Context()))
		for _, away := range []time.Duration{3 * time.Second, time.Minute} {
			cutOff(away, f.nodes[1:]...)
			if took := f.appendAll(f.nodes...); took > time.Second {
				t.Errorf("after %v away, they took %v", away, took)
			}
		}
		if err := f.start(5).appendIn(t.Context(), era); err != nil || f.rolls.Load() != 1 {
			t.Errorf("after %d times of rolling forward: %v", f.rolls.Load(), err)
		}
	})
}

func TestNothingIsReadUntilTheClaimsAreRolledForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(3)
		for _, m := range f.nodes {
			m.RollForwardWith(func(ctx context.Context, _ Era, commit CommitFunc) error {
				time.Sleep(time.Second)
				_, err := commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put("entry", nil)}})
				return err
			})
		}
		f.restartCatalog()
		var reads sync.WaitGroup
		for _, m := range f.nodes {
			reads.Go(func() {
				if succeeded(catalog.Get(t.Context(), m.Catalog(), "entry")).Revision == 0 {
					t.Error("a node finds a band without its newest entry")
				}
			})
		}
		reads.Wait()
	})
}

func TestAnotherNodeGoesOnWhereOneFailsToRollForward(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(3)
		var blind atomic.Pointer[member]
		for _, m := range f.nodes {
			m.RollForwardWith(func(context.Context, Era, CommitFunc) error {
				if blind.CompareAndSwap(nil, m) || blind.Load() == m {
					return errors.New("the store refuses this node")
				}
				return nil
			})
		}
		f.restartCatalog()
		if took := f.appendAll(f.nodes...); took > 6*time.Second {
			t.Errorf("they took %v", took)
		}
	})
}

func TestANodeThatCannotRollForwardSaysWhy(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m, denied := f.start(1), errors.New("access denied")
		m.RollForwardWith(func(context.Context, Era, CommitFunc) error { return denied })
		f.restartCatalog()
		time.Sleep(time.Minute)
		if err := m.Ready(); !errors.Is(err, denied) {
			t.Errorf("while it is denied: %v", err)
		}
		m.RollForwardWith(func(context.Context, Era, CommitFunc) error { return nil })
		f.appendAll(m)
		if err := m.Ready(); err != nil {
			t.Errorf("once it serves: %v", err)
		}
	})
}

func TestNoClaimIsRolledForwardOnceARestoreHasBegun(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		committed := make(chan error, 1)
		m.RollForwardWith(func(ctx context.Context, _ Era, commit CommitFunc) error {
			time.Sleep(time.Millisecond) // for its listing, after which the restore begins
			succeeded(BeginEpoch(ctx, f.store, succeeded(ReadNewestMark(ctx, f.store))))
			_, err := commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put("entry", nil)}})
			committed <- err
			return err
		})
		f.restartCatalog()
		err := <-committed
		if errors.Is(err, context.Canceled) {
			err = <-m.ended // the node noticed the restore first, and stopped
		}
		if !errors.Is(err, ErrMismatch) {
			t.Errorf("got %v", err)
		}
		if succeeded(catalog.Get(t.Context(), m.link, "entry")).Revision != 0 {
			t.Error("the claim was committed")
		}
	})
}

func TestACatalogThatLacksProvenEntriesIsSealed(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		m.RollForwardWith(func(context.Context, Era, CommitFunc) error { return ErrLacksEntries })
		f.restartCatalog()
		if _, err := m.Catalog().Read(t.Context(), catalog.Latest); !errors.Is(err, ErrMismatch) {
			t.Errorf("a read got %v", err)
		}
		synctest.Wait()
		if _, err := Join(t.Context(), f.address, f.store); !errors.Is(err, ErrMismatch) {
			t.Errorf("another node got %v", err)
		}
	})
}

// Whoever sees that the node is void stops it, and with it the call that has found the proof.
func TestTheSealIsWrittenEvenIfItsCallerGivesUp(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		succeeded(BeginEpoch(t.Context(), f.store, succeeded(ReadNewestMark(t.Context(), f.store))))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		m.client.before.Store(new(func(catalog.Txn) error {
			cancel()
			return nil
		}))
		err := m.Verify(ctx)
		if seal := succeeded(catalog.Get(t.Context(), f.address, SealKey)); string(seal.Value) != SealLost {
			t.Errorf("the catalog is not sealed, after %v", err)
		}
	})
}

// A paused node finds the later generation in its socket, so no read or commit has told it of a later revision.
func TestANodeThatHasWatchedALaterGenerationStops(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		old := catalogtest.Copy(t, f.address.current())
		compactor := succeeded(Join(t.Context(), f.address, f.store))
		succeeded(compactor.Advance(t.Context(), succeeded(compactor.Fence(t.Context())), 0))
		time.Sleep(Tick / 2)
		catalogtest.BusyNeighbour(t, old)
		f.address.at.Store(old)
		f.restartCatalog()

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := m.Catalog().Read(ctx, catalog.Latest); !errors.Is(err, ErrReplaced) {
			t.Errorf("a read got %v", err)
		}
	})
}

func TestNothingIsAppendedInAnEraUntilALogObjectHasIt(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		stored := make(chan struct{})
		m.AwaitLogObjectsWith(func(context.Context, catalog.Revision) error {
			<-stored
			return nil
		})
		era, open := m.CurrentEra()
		if err := m.appendIn(t.Context(), era); open || err == nil {
			t.Errorf("open: %v; a commit got %v", open, err)
		}
		close(stored)
		synctest.Wait()
		if _, open := m.CurrentEra(); !open || m.appendIn(t.Context(), era) != nil {
			t.Error("the log object has not opened the era")
		}
	})
}

func TestACatalogThatTakesNoWritesIsStillReadByANodeThatMakesRoom(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.makesRoom = true
		m := f.start(1)
		m.client.before.Store(new(func(catalog.Txn) error { return catalog.ErrUnknown }))
		f.restartCatalog()
		succeeded(m.Catalog().Read(t.Context(), catalog.Latest))
		if _, open := m.CurrentEra(); open {
			t.Error("events may be claimed")
		}
		m.client.before.Store(nil)
		f.appendAll(m)
		if f.rolls.Load() != 2 {
			t.Errorf("it has rolled forward %d times", f.rolls.Load())
		}
	})
}

func TestACommitThatWasUnderWayDoesNotApplyToACatalogThatWasRolledBack(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		m := f.start(1)
		era := succeeded(m.Era(t.Context()))
		old := catalogtest.Copy(t, f.address.current())
		m.client.before.Store(new(func(txn catalog.Txn) error {
			if txn.Writes(catalog.Key("entry")) && f.address.at.Swap(old) != old {
				f.restartCatalog()
			}
			return nil
		}))
		if err := m.appendIn(t.Context(), era); err == nil || succeeded(catalog.Get(t.Context(), old, "entry")).Revision != 0 {
			t.Errorf("it was applied, and got %v", err)
		}
	})
}

func TestAnIdleFleetHardlyAsksTheStoreAndStillStopsForARestore(t *testing.T) {
	withFleet(t, func(t *testing.T, f *fleet) {
		f.start(60)
		var requests atomic.Int64
		f.store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
			requests.Add(1)
			return do()
		})
		time.Sleep(time.Minute)
		if requests.Load() > 15 {
			t.Errorf("%d requests in a minute", requests.Load())
		}
		succeeded(BeginEpoch(t.Context(), f.store, succeeded(ReadNewestMark(t.Context(), f.store))))
		time.Sleep(2 * verifyEvery)
		if seal := succeeded(catalog.Get(t.Context(), f.address, SealKey)); string(seal.Value) != SealLost {
			t.Error("the catalog is not sealed")
		}
	})
}
