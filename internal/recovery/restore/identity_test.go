package restore

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// These are the keys of /tarn-eu, /tarn/staging/ and a stranger, as /tarn and /tarn/ see them.
var neighboursKeys = []catalog.Range{catalog.Key("-eucluster/identity"), catalog.Key("staging/cluster/horizon"), catalog.Key("notes")}

func (w *world) writeAsNeighbours(cat catalog.Catalog, value string) [][]catalog.Item {
	for _, key := range neighboursKeys {
		must(cat.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(key.Start, []byte(value))}}))
	}
	return must(cat.Read(w.ctx, catalog.Latest, neighboursKeys...)).Ranges
}

func TestARestoreTouchesNoKeyOfANeighbour(t *testing.T) {
	for _, empty := range []bool{true, false} {
		w := newWorld(t)
		w.writeAsNeighbours(w.Catalog, "as of the backup")
		cat := catalogtest.Copy(t, w.Catalog)
		if empty {
			cat = catalog.NewMemory()
		}
		w.Pass(20)
		w.Produce(w.a)
		w.backUp()
		w.record()

		before := w.writeAsNeighbours(cat, "now")
		w.adopt(cat, must(Run(w.ctx, w.config(cat))))
		if after := must(cat.Read(w.ctx, catalog.Latest, neighboursKeys...)).Ranges; !reflect.DeepEqual(before, after) {
			t.Errorf("%v became %v", before, after)
		}
		w.wantEvents(w.a, 2)
	}
}

func TestARestoreRefusesACatalogWithOthersKeysInItsPlace(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	must(cat.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("topics/of/another/program", nil)}}))
	if _, err := Run(w.ctx, w.config(cat)); !errors.Is(err, ErrNotEmpty) {
		t.Error(err)
	}
	w.Must(w.Cluster.Verify(w.ctx))
}

func TestARestoreDeletesNoClusterThatLivesAmongItsKeys(t *testing.T) {
	w := newWorld(t)
	cat := catalogtest.Copy(t, w.Catalog)
	w.Produce(w.a)
	w.record()
	const key = "health/" + cluster.IdentityKey
	inner := must(catalog.Get(w.ctx, newWorld(t).Catalog, cluster.IdentityKey))
	must(cat.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(key, inner.Value)}}))

	if _, err := Run(w.ctx, w.config(cat)); !errors.Is(err, backup.ErrOverlap) {
		t.Error(err)
	}
	if must(catalog.Get(w.ctx, cat, key)).Revision == 0 {
		t.Error("the other cluster is gone")
	}
}

func (w *world) copyBucket() *objstore.Memory {
	copied := objstore.NewMemory()
	for _, object := range w.Store.Objects("") {
		w.Must(copied.Put(w.ctx, object.Name, must(w.Store.Get(w.ctx, object.Name, objstore.Whole))))
	}
	return copied
}

func TestALiveCatalogIsNotRestoredFromACopyOfItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		copied := w.copyBucket()
		w.Must(w.Cluster.Mark(w.ctx))
		mixed := Config{Catalog: w.Catalog, Store: copied, Quiet: time.Minute, Logger: quiet}
		if _, err := Run(w.ctx, mixed); !errors.Is(err, cluster.ErrOldBucket) {
			t.Error(err)
		}

		must(Run(w.ctx, Config{Catalog: catalog.NewMemory(), Store: copied, Logger: quiet}))
		time.AfterFunc(time.Second, func() { w.Pass(1) })
		if _, err := Run(w.ctx, mixed); !errors.Is(err, ErrCatalogInUse) {
			t.Errorf("after a rehearsal: %v", err)
		}
		w.wantEvents(w.a, 1)
	})
}

func TestABackupThatIsGivenIsUsedThoughARestoreWaits(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	w.Create("only-in-the-file", 1)
	cfg := w.config(cat)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	must(Run(w.ctx, cfg))
	cfg.Backups = []*cataloglog.LogObject{file}
	if account := must(Run(w.ctx, cfg)); !strings.Contains(account, "only-in-the-file") {
		t.Error(account)
	}
}

// The broker and its catalog are sound, and nothing has told them of the restore.
func TestNothingIsAcknowledgedThatARestoreHasMissed(t *testing.T) {
	for _, stalls := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cat, store := catalog.NewMemory(), objstore.NewMemory()
			b := startBroker(t, cat, store, 1)
			orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			value, first := b.produce(orders, 0, 7, 0)
			acked := map[place]string{{"orders", 0, must(first.Offset, first.Err)}: value}
			time.Sleep(5 * time.Second)

			var after stream
			if stalls {
				// The whole restore happens while the next segment is on its way.
				b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
					if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, segment.Folder) {
						b.store.SetHook(nil)
						after = restoreAndConsume(t, store)
					}
					return do()
				})
			} else {
				after = restoreAndConsume(t, store)
			}
			if value, late := b.produce(orders, 0, 7, 1); late.Err == nil {
				acked[place{"orders", 0, late.Offset}] = value
			}
			b.stop()
			if lost := after.lost(t, acked); len(lost) > 0 {
				t.Errorf("stalls %v: %v was acknowledged", stalls, lost)
			}
		})
	}
}

// No compactor runs, and the catalog is rolled back to the copy as soon as the event is acknowledged.
func TestACatalogFromBeforeTheLastAcknowledgementIsRefused(t *testing.T) {
	for _, nodeComesFirst := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cat, store := catalog.NewMemory(), objstore.NewMemory()
			b := startBroker(t, cat, store, 1)
			orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			time.Sleep(10 * time.Second)
			// A mark falls due just now. If it landed, the old catalog would be refused without any look at the log objects.
			b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cluster.Folder) {
					return objstore.ErrInjected
				}
				return do()
			})
			old := catalogtest.Copy(t, cat)
			value, answer := b.produce(orders, 0, 7, 0)
			b.catalog.CutOff(true)
			b.holdCatalogLog()

			if nodeComesFirst {
				member := must(cluster.Join(t.Context(), old, store))
				if _, err := backup.Open(t.Context(), cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, backup.Witness{}); !errors.Is(err, cluster.ErrMismatch) {
					t.Fatalf("the old catalog passes: %v", err)
				}
			}
			must(Run(t.Context(), Config{Catalog: old, Store: store, Logger: quiet}))
			after := consume(t, old, store)
			if lost := after.lost(t, map[place]string{{"orders", 0, must(answer.Offset, answer.Err)}: value}); len(lost) > 0 {
				t.Error(lost)
			}
		})
	}
}

// The batches are stored, but the catalog is lost before their producer hears of it.
// A node that was away can write to a catalog that was rolled back, until it stamps.
func TestALateWriteDoesNotMakeACatalogThatWasRolledBackTheNewestLogObject(t *testing.T) {
	w := newWorld(t)
	cat := catalogtest.Copy(t, w.Catalog)
	late := w.Create("late", 1)
	w.Produce(w.a, late)
	w.record()
	before := w.consume()

	for range 100 {
		w.writeAsNeighbours(cat, "raises the revision")
	}
	root := must(catalog.Get(w.ctx, cat, index.RootKey(w.b.ID)))
	must(cat.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(root.Key, root.Value)}}))

	w.adopt(cat, must(Run(w.ctx, w.config(cat))))
	if after := w.consume(); len(after.lost(t, before.events)) > 0 {
		t.Errorf("%v are lost", after.lost(t, before.events))
	}
}

func TestARetryAfterARestoreGetsItsOriginalOffset(t *testing.T) {
	// With eight entries a lane has a checkpoint. After a quiet hour only backups are left.
	for _, batches := range []int32{3, 21} {
		for _, idle := range []time.Duration{0, time.Hour} {
			synctest.Test(t, func(t *testing.T) {
				cat, store := catalog.NewMemory(), objstore.NewMemory()
				b := startBroker(t, cat, store, 1)
				orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
				for sequence := range batches {
					_, answer := b.produce(orders, 0, 7, sequence)
					must(0, answer.Err)
				}
				time.Sleep(idle)
				b.stop()
				if idle > 0 {
					for _, logObject := range store.Objects(cataloglog.Folder) {
						if !strings.HasSuffix(logObject.Name, ".backup") {
							must(0, store.Delete(t.Context(), logObject.Name))
						}
					}
				}

				cat = catalog.NewMemory()
				account := must(Run(t.Context(), Config{Catalog: cat, Store: store, Logger: quiet}))
				must(0, Accept(t.Context(), cat, store, token(account)))
				b = startBroker(t, cat, store, 2)
				for sequence := batches - 2; sequence <= batches; sequence++ {
					if _, answer := b.produce(orders, 0, 7, sequence); answer.Err != nil || int32(answer.Offset) != sequence {
						t.Fatalf("batch %d got offset %d, and %v\n%s", sequence, answer.Offset, answer.Err, account)
					}
				}
			})
		}
	}
}

// retryInQuietLanes leaves entries of many producers in some lanes, and then backups alone in the
// bucket. It returns an error unless a restore from those keeps all producers.
func retryInQuietLanes(t *testing.T, lanes, idleLanes int32, producers, emptyEntries int) error {
	w := newWorld(t)
	w.Create("idle", idleLanes*lane.Slots)
	orders := w.Create("orders", lanes*lane.Slots)
	block := segment.Ref{Segment: segment.Name(w.Cluster.NewName())}
	w.Must(w.Store.Put(w.ctx, block.Segment, segment.AppendTrailer(nil, nil)))
	for i := range lanes {
		id, _ := orders.Place(i * lane.Slots)
		offer := lane.Offer{Block: block}
		for producer := range producers {
			offer.Batches = append(offer.Batches, lane.Batch{Producer: record.ProducerID(producer + 1), Count: 1, Fingerprint: 1})
		}
		for range emptyEntries {
			w.commitEntries(id.Band().Opener(w.newest(id.Band()), 1, 1))
		}
		opener, state := id.Band().Opener(w.newest(id.Band()), 1, 1), lane.NewState(id)
		state.Head = opener.Position
		entries, _ := state.Sequence([]lane.Offer{offer}, nil, opener.TimeMs)
		w.commitEntries(opener, must(opener.Claim(0, block.Segment, opener.TimeMs, entries)))
	}
	w.backUp()

	if account := w.restore(); strings.Contains(account, "HELD") || strings.Contains(account, "its producers are forgotten") {
		return errors.New("a restore from a sound bucket lacks some producers")
	}
	return nil
}

func TestLanesWithoutEventsTakeNoRoomFromTheProducersOfOthersInABackup(t *testing.T) {
	if err := retryInQuietLanes(t, 1, 1000, 5000, lane.QuietEntries); err != nil {
		t.Error(err)
	}
}

func TestABackupHasTheProducersOfAnyNumberOfQuietLanes(t *testing.T) {
	tier.Slow(t)
	if err := retryInQuietLanes(t, 250, 1, 15000, 0); err != nil {
		t.Error(err)
	}
}

func TestABackupHasTheProducersOfAnyNumberOfSlowLanes(t *testing.T) {
	knownbug.Shows(t, retryInQuietLanes(t, 256, 1, 15000, lane.QuietEntries/lane.BandLanes))
}

// Every node has stopped, and no mark is newer than the copy.
func TestACopyOfTheBucketFromBeforeTheLastAcknowledgementIsRefused(t *testing.T) {
	w := newWorld(t)
	copied := w.copyBucket()
	w.Produce(w.a)
	w.record()
	open := func(store objstore.Store) error {
		member := must(cluster.Join(w.ctx, w.Catalog, store))
		_, err := backup.Open(w.ctx, cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, backup.Witness{})
		return err
	}
	if err := open(copied); !errors.Is(err, cluster.ErrOldBucket) {
		t.Errorf("with the copy: %v", err)
	}
	logObjects := w.Store.Objects(cataloglog.Folder)
	w.Must(w.Store.Delete(w.ctx, logObjects[len(logObjects)-1].Name))
	if err := open(w.Store); err != nil {
		t.Errorf("without the newest log object: %v", err)
	}
}

// A log object of the waiting epoch would hide those of the one before from every later restore.
func TestABackupWhileARestoreWaitsHidesNothingFromTheNext(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	w.Create("only-in-the-file", 1)
	cfg := w.config(cat)
	file := must(cataloglog.Take(w.ctx, w.Catalog))
	must(Run(w.ctx, cfg))
	if _, _, err := cataloglog.Save(w.ctx, must(backup.Visit(w.ctx, cat, w.Store)), w.Store); !errors.Is(err, cluster.ErrReadOnly) {
		t.Errorf("a backup before the restore is accepted got %v", err)
	}
	cfg.Backups = []*cataloglog.LogObject{file}
	if account := must(Run(w.ctx, cfg)); !strings.Contains(account, "only-in-the-file") {
		t.Error(account)
	}
}

// retryWithoutCheckpoints loses the catalog and the newest checkpoints of a lane, restores,
// and sends a batch again. It returns an error unless that gets its original offset.
func retryWithoutCheckpoints(t *testing.T, lost int) error {
	const batches = 29 // with eight entries a lane has a checkpoint
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	b := startBroker(t, cat, store, 1)
	orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
	id, _ := orders.Place(0)
	var checkpoints []string
	for sequence := range int32(batches) {
		_, answer := b.produce(orders, 0, 7, sequence)
		must(0, answer.Err)
		time.Sleep(time.Second)
		checkpoints = append(checkpoints, must(lane.Log{Catalog: cat}.ReadCheckpoint(t.Context(), id)).Hot.Object)
	}
	b.stop()
	checkpoints = slices.Compact(checkpoints)
	for _, object := range checkpoints[len(checkpoints)-lost:] {
		must(0, store.Delete(t.Context(), object))
	}

	cat = catalog.NewMemory()
	account := must(Run(t.Context(), Config{Catalog: cat, Store: store, Logger: quiet}))
	must(0, Accept(t.Context(), cat, store, token(account)))
	b = startBroker(t, cat, store, 2)
	_, retry := b.produce(orders, 0, 7, batches-1)
	kept := retry.Err == nil && retry.Offset == batches-1
	if !strings.Contains(account, "cannot be read from its checkpoint") || strings.Contains(account, "its producers are forgotten") == kept {
		t.Errorf("the account does not tell what has happened:\n%s", account)
	}
	if !kept {
		return fmt.Errorf("the retry of batch %d got offset %d, and %v", batches-1, retry.Offset, retry.Err)
	}
	return nil
}

func TestARetryGetsItsOffsetThoughItsCheckpointIsLostWithTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := retryWithoutCheckpoints(t, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestARetryGetsItsOffsetThoughTwoCheckpointsAreLostWithTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := retryWithoutCheckpoints(t, 2); err != nil {
			t.Error(err)
		}
	})
}

func TestProducersThatARestoreCannotHaveAreHeldAndStoreNothingTwice(t *testing.T) {
	// After a quiet hour no log object has the early entries. After busy minutes the first producer is in a run of idle ones.
	for _, c := range []struct{ busy, idle time.Duration }{{0, time.Hour}, {3 * lane.IdleAfter, 0}} {
		synctest.Test(t, func(t *testing.T) {
			const batches = 29
			cat, store := catalog.NewMemory(), objstore.NewMemory()
			b := startBroker(t, cat, store, 1)
			orders := must(b.topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1}))
			send := func(producer record.ProducerID, sequence int32) error {
				_, answer := b.produce(orders, 0, producer, sequence)
				return answer.Err
			}
			must(0, send(7, 0))
			for sequence, end := int32(0), time.Now().Add(c.busy); sequence < batches || time.Now().Before(end); sequence++ {
				must(0, send(9, sequence))
				time.Sleep(600 * time.Millisecond)
			}
			time.Sleep(c.idle)
			b.stop()
			for _, object := range slices.Concat(store.Objects(lane.Folder), store.Objects(cataloglog.Folder)) {
				if strings.HasPrefix(object.Name, lane.Folder) || c.idle > 0 && !strings.HasSuffix(object.Name, ".backup") {
					must(0, store.Delete(t.Context(), object.Name))
				}
			}

			cat = catalog.NewMemory()
			account := must(Run(t.Context(), Config{Catalog: cat, Store: store, Logger: quiet}))
			must(0, Accept(t.Context(), cat, store, token(account)))
			if !strings.Contains(account, "PRODUCERS ARE HELD") || strings.Contains(account, "its producers are forgotten") {
				t.Errorf("the account does not tell what has happened:\n%s", account)
			}
			b = startBroker(t, cat, store, 2)
			if err := send(7, 0); !errors.Is(err, lane.ErrHeld) {
				t.Errorf("a retry got %v", err)
			}
			restarted := must(cluster.NewProducerIDs(must(cluster.Join(t.Context(), cat, store))).Next(t.Context()))
			if err := errors.Join(send(restarted, 0), send(record.NoProducer, 0)); err != nil {
				t.Errorf("a producer for which nothing is in doubt got %v", err)
			}

			must(repair.Run(t.Context(), repair.Config{Catalog: cat, Store: store, AcceptLoss: true, Logger: quiet}))
			time.Sleep(5 * time.Second)
			_ = send(7, 0) // a refusal makes the broker look
			if err := send(7, 0); err != nil {
				t.Errorf("after the loss was accepted, a producer got %v", err)
			}
		})
	}
}

func TestANodeThatStartsOnACopyWhileARestoreWaitsCommitsNothingIntoIt(t *testing.T) {
	w, cat := newWorld(t), catalog.NewMemory()
	account := must(Run(w.ctx, w.config(cat)))
	start := func(store objstore.Store) *cluster.Cluster {
		member := must(cluster.Join(w.ctx, cat, store))
		must(backup.Open(w.ctx, cataloglog.Config{Catalog: member.Catalog(), Store: store, Cluster: member, Logger: quiet}, backup.Witness{}))
		return member
	}
	commitObject := func(member *cluster.Cluster) error {
		w.Must(member.Sync(w.ctx))
		_, err := member.Commit(w.ctx, member.Generation(), catalog.Txn{Then: []catalog.Op{catalog.Put("object", nil)}})
		return err
	}
	onOriginal := start(w.Store)
	w.Must(onOriginal.Mark(w.ctx)) // as `tarn backup` does
	onCopy := start(w.copyBucket())

	w.Must(Accept(w.ctx, cat, w.Store, token(account)))
	if err := commitObject(onCopy); !errors.Is(err, cluster.ErrOldBucket) {
		t.Errorf("a commit into the copy: %v", err)
	}
	if err := commitObject(onOriginal); err != nil {
		t.Errorf("the bucket of the acceptance is refused: %v", err)
	}
}

// neverUnsealed fails the last step of an acceptance.
type neverUnsealed struct{ catalog.Catalog }

func (c neverUnsealed) Commit(ctx context.Context, txn catalog.Txn) (catalog.Result, error) {
	if txn.Writes(catalog.Key(cluster.SealKey)) {
		return catalog.Result{}, errors.New("the command is killed")
	}
	return c.Catalog.Commit(ctx, txn)
}

func TestACopyFromBetweenTwoTriesToAcceptIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, cat := newWorld(t), catalog.NewMemory()
		account := must(Run(w.ctx, w.config(cat)))
		if Accept(w.ctx, neverUnsealed{cat}, w.Store, token(account)) == nil {
			t.Fatal("the first try did not fail")
		}
		copied := w.copyBucket()
		w.Must(Accept(w.ctx, cat, w.Store, token(account)))
		must(cluster.Join(w.ctx, cat, w.Store))
		if _, err := cluster.Join(w.ctx, cat, copied); !errors.Is(err, cluster.ErrOldBucket) {
			t.Errorf("joining with the copy: %v", err)
		}
	})
}

// Even an acceptance that fails halfway has ended the epoch before.
func TestABackupOfAnEarlierEpochIsNotPassedOverInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, cat := newWorld(t), catalog.NewMemory()
		earlier := must(cataloglog.Take(w.ctx, w.Catalog))
		_ = Accept(w.ctx, neverUnsealed{cat}, w.Store, token(must(Run(w.ctx, w.config(cat)))))
		cfg := w.config(catalog.NewMemory())
		cfg.Backups = []*cataloglog.LogObject{earlier}
		if account := must(Run(w.ctx, cfg)); !strings.Contains(account, "NOT USED") {
			t.Error(account)
		}
	})
}
