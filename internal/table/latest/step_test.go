package latest

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// A hookedStore calls a function before it gets or puts a table file.
type hookedStore struct {
	objstore.Store
	onGet, onPut func()
}

func (s hookedStore) Get(ctx context.Context, name string, part objstore.Range) ([]byte, error) {
	if s.onGet != nil && strings.HasSuffix(name, ".parquet") {
		s.onGet()
	}
	return s.Store.Get(ctx, name, part)
}

func (s hookedStore) Put(ctx context.Context, name string, data []byte) error {
	if s.onPut != nil && strings.HasSuffix(name, ".parquet") {
		s.onPut()
	}
	return s.Store.Put(ctx, name, data)
}

func (w *world) slowToWrite() objstore.Store {
	return hookedStore{Store: w.Store, onPut: func() { time.Sleep(time.Second) }}
}

// produceKeys gives the table so many events in each partition, with the keys and values of a function of their number.
func (w *world) produceKeys(events int, record func(n int) (key int, value string)) {
	n := 0
	w.Record = func() (_, _ []byte) {
		key, value := record(n)
		n++
		if value == "" {
			return fmt.Append(nil, key), nil
		}
		return fmt.Append(nil, key), []byte(value)
	}
	w.produce(events)
}

const someValue = `{"f0":1}`

// tenExtracts leaves no Keeper running. Then every extract loses a row, to an update or a tombstone.
func (w *world) tenExtracts() {
	stop := w.start(w.Catalog, w.Store, 1<<20)
	for i := range 10 {
		w.produceKeys(8, func(n int) (int, string) { return 8*i + n, someValue })
	}
	w.check("the start")
	stop()
	w.keeper.Store(nil)
	w.produceKeys(10, func(n int) (int, string) { return 8 * n, []string{`{"f0":2}`, ""}[n%2] })
}

// runOneStep starts a Keeper, and stops it as soon as it has published. It reports whether that came to pass.
func (w *world) runOneStep(store objstore.Store) bool {
	before := w.stored().Revision
	defer w.start(w.Catalog, store, 1<<20)()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if w.stored().Revision != before {
			return true
		}
	}
	return false
}

func TestARewriteOfAllExtractsIsKeptThroughRestartsAndSweeps(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.tenExtracts()
		served := w.stored().Extracts
		restarts := 0
		for ; !w.stored().Covers(w.Table(w.x).Root); restarts++ {
			if got := w.stored().Extracts; restarts > 20 || fmt.Sprint(got) != fmt.Sprint(served) {
				w.t.Fatalf("after %d restarts, the loads of an earlier table get %v", restarts, got)
			}
			w.runOneStep(w.slowToWrite())
			w.sweep()
		}
		w.check("the restarts")
		if restarts != 10 {
			w.t.Errorf("it took %d steps for ten extracts", restarts)
		}
	})
}

func TestARewriteEndsThoughEachExtractOutlastsTheSweepsHorizon(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.tenExtracts()
		w.start(w.Catalog, hookedStore{Store: w.Store, onPut: func() { time.Sleep(30 * time.Second) }}, 1<<20)
		for began := time.Now(); !w.stored().Covers(w.Table(w.x).Root); time.Sleep(time.Second) {
			if time.Since(began) > 10*time.Minute {
				w.t.Fatal("it begins again and again")
			}
			w.Pass(1)
		}
		w.check("the rewrite")
	})
}

func TestADraftThatHasLostItsStaleRowsIsMadeAgain(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.tenExtracts()
		w.runOneStep(w.slowToWrite())
		w.Must(w.Store.Delete(w.t.Context(), index.StaleObject(w.x.ID, w.stored().Draft.Stale[0])))
		w.start(w.Catalog, w.Store, 1<<20)
		w.check("the loss")
	})
}

func TestAnErasureIsNotOverWhileADraftHasItsRows(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		for i := range 10 {
			w.produceKeys(40, func(n int) (int, string) { return 40*i + n, someValue })
		}
		w.runOneStep(w.slowToWrite()) // this enters the term
		w.runOneStep(w.slowToWrite())
		w.keeper.Store(nil)
		w.eraseKey()
		if stored := w.stored(); stored.Draft == nil || len(stored.Extracts) > 0 || !stored.MayHaveErased(w.Table(w.x).Root) {
			w.t.Fatalf("the key has %+v", stored)
		}
		w.start(w.Catalog, w.Store, 1<<20)
		w.check("the erasure")
		if w.stored().MayHaveErased(w.Table(w.x).Root) {
			w.t.Error("it is never over")
		}
	})
}

// Each event of the table meets a draft, and each step a Keeper that knows only what is stored.
func TestLatestHasEachKeysLastRowWhateverHappensBetweenItsSteps(t *testing.T) {
	tier.Slow(t)
	for _, seed := range seedsOr(0, 1) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, 1+2*int32(seed%2), func(w *world) {
				spread := func() (_, _ []byte) {
					key, value := w.randomRecord()
					if len(key) > 0 {
						key = fmt.Append(nil, w.random.IntN(60))
					}
					return key, value
				}
				w.Record = spread
				drafts := 0
				for _, i := range w.random.Perm(len(steps)) {
					w.keeper.Store(nil)
					w.produce(40 / int(w.x.Partitions))
					for range 1 + w.random.IntN(3) {
						w.runOneStep(w.slowToWrite())
					}
					if w.stored().Draft != nil {
						drafts++
					}
					w.keeper.Store(nil)
					stopHelper := func() {}
					// These two wait for a Keeper.
					if name := steps[i].name; name == "the loss of a file" || strings.Contains(name, "while it was off") {
						stopHelper = w.start(w.Catalog, w.Store, 1<<20)
					}
					steps[i].do(w)
					stopHelper()
					for restarts := 0; w.runOneStep(w.slowToWrite()); restarts++ {
						if restarts == 100 {
							w.t.Fatalf("after %s, it begins again and again", steps[i].name)
						}
					}
					stop := w.start(w.Catalog, w.Store, 1<<20)
					time.Sleep(steps[i].settle)
					w.check(steps[i].name)
					stop()
				}
				if drafts < 3 {
					w.t.Errorf("only %d events met a draft", drafts)
				}
			})
		})
	}
}

func TestAStepThatKeepsConflictingIsCounted(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.put(0, "a", 1)
		w.produce(0)
		interfere := func() {
			must(w.Catalog.Commit(context.Background(), catalog.Txn{Then: []catalog.Op{catalog.Put(index.LatestKey(w.x.ID), w.stored().Encode())}}))
		}
		w.start(w.Catalog, hookedStore{Store: w.Store, onPut: interfere}, 1<<20)
		time.Sleep(time.Minute)
		if testutil.ToFloat64(w.keeper.Load().failures) == 0 {
			w.t.Error("no failure is counted")
		}
	})
}

func TestNoFileIsReadBeforeItsMemoryIsReserved(t *testing.T) {
	for _, what := range []string{"the history", "the extracts"} {
		t.Run(what, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				w.tenExtracts()
				if what == "the history" {
					w.loseKey()
				}
				var gets atomic.Int64
				w.start(w.Catalog, hookedStore{Store: w.Store, onGet: func() { gets.Add(1) }}, 1<<20)
				batches := w.keeper.Load().batches
				w.Must(batches.all.Acquire(w.t.Context(), batches.bytes))
				time.Sleep(time.Minute)
				if gets.Load() > 0 {
					w.t.Errorf("it has read %d times", gets.Load())
				}
				batches.all.Release(batches.bytes)
				w.check("the wait")
			})
		})
	}
}

func TestDeletedKeysTakeNoRoomAndStayDeleted(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		// A file has one partition after the other, so rows come after their tombstones, and in a later batch.
		for i := range 3 {
			w.produceKeys(150, func(n int) (int, string) {
				if n%2 == 0 {
					return n + 1000*i, someValue
				}
				return n + 1000*i, ""
			})
			w.produceKeys(150, func(n int) (int, string) { return max(n-1, 1) + 1000*i, "" })
		}
		w.start(w.Catalog, w.Store, 200*bytesPerKey)
		w.check("the history")
	})
}

func TestTheLargestTopicGivesWayAndReturnsOnceThereIsRoom(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		large := w.x
		for i := range 8 {
			w.x = w.Create(fmt.Sprint("small", i), 1)
			w.set(topic.TableLatest, "true")
		}
		small := w.x
		w.start(w.Catalog, w.Store, 100*bytesPerKey)
		load := func(of *topic.Topic) error {
			time.Sleep(5 * time.Second)
			_, err := w.loader.Latest(w.t.Context(), of.ID)
			return err
		}
		w.x = large
		w.produceKeys(85, func(n int) (int, string) { return n, someValue })
		w.check("the start")

		w.x = small
		w.produceKeys(30, func(n int) (int, string) { return n, someValue })
		if ofSmall, ofLarge := load(small), load(large); ofSmall != nil || !strings.Contains(fmt.Sprint(ofLarge), "too large") {
			w.t.Fatalf("the small topic says %v, and the large one %v", ofSmall, ofLarge)
		}

		w.set(topic.TableLatest, "false")
		w.Must(load(large))
		w.x = large
		w.check("the return")
	})
}

func TestRowsLeaveThoughEachRoundOutlastsTheCatalogsHistory(t *testing.T) {
	play(t, 1, 2, func(w *world) {
		w.put(0, "a", 1)
		w.produce(0)
		store := hookedStore{Store: w.Store, onPut: func() { time.Sleep(15 * time.Second) }}
		w.start(forgetfulCatalog{w.Catalog, new(time.Time)}, store, 1<<20)
		for range 20 {
			time.Sleep(5 * time.Second)
			w.put(0, "a", 1)
			w.produce(0)
		}
		if k := w.keeper.Load(); len(k.Clearance(w.Topics.Current().ByID(w.x.ID)).Files) == 0 || testutil.ToFloat64(k.failures) > 0 {
			w.t.Errorf("no file is cleared, or there were %v failures", testutil.ToFloat64(k.failures))
		}
	})
}
