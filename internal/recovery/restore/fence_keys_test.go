package restore

import (
	"context"
	"errors"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// frozenAtPut returns a store whose first PUT of keys into a folder waits for a restore, during which no time passes for the
// node. The PUT is then dated by a server that is ten seconds behind, so the lease holds. adopt moves the world on.
func (w *world) frozenAtPut(folder string) (_ objstore.Store, adopt func()) {
	restored := catalog.NewMemory()
	var account string
	began := make(chan struct{}, 1)
	thawed := make(chan struct{})
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op != objstore.OpPut || !strings.HasPrefix(call.Name, folder) || strings.HasSuffix(call.Name, ".entries") {
			return do()
		}
		select {
		case began <- struct{}{}:
			synctest.Wait() // for all that goes beside the PUT
			account = must(Run(w.ctx, w.config(restored)))
			w.Store.MoveClock(cluster.LeaseWait - 10*time.Second)
			close(thawed)
		default:
			<-thawed
		}
		return do()
	})
	return store, func() { w.adopt(restored, account) }
}

// confirmOffset commits for group "g", and reports whether its offset record counts as stored.
func (w *world) confirmOffset(store objstore.Store, at int64) bool {
	era := must(w.Cluster.Era(w.ctx))
	w.commitOffset("g", at)
	group := must(groupstore.Read(w.ctx, w.Catalog, "g"))
	ctx, cancel := context.WithTimeout(w.ctx, time.Minute)
	defer cancel()
	records := groupstore.NewRecordWriter(w.Cluster, store)
	go records.Run(ctx)
	select {
	case <-records.Add(group.OffsetRecord(era, map[groupstore.Partition]bool{{Topic: w.a.ID}: true})):
		return true
	case <-ctx.Done():
		return false
	}
}

func TestAFrozenNodeConfirmsNoCommitThatARestoreHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		if !w.confirmOffset(w.Store, 1) {
			t.Fatal("the first commit is not confirmed")
		}
		w.record()

		store, adopt := w.frozenAtPut(groupstore.OffsetRecordFolder)
		confirmed := w.confirmOffset(store, 0)
		adopt()
		if at := w.offsetOf("g"); confirmed && at != 0 {
			t.Errorf("a rewind was confirmed, and the group is at %d", at)
		}
	})
}

func TestAFrozenNodeConfirmsNoChangeThatARestoreHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		store, adopt := w.frozenAtPut(cataloglog.Folder)
		recorder := cataloglog.NewRecorder(cataloglog.Config{Catalog: w.Catalog, Store: store, Cluster: w.Cluster, Logger: quiet})
		w.Create("late", 1)
		err := recorder.Record(w.ctx)
		adopt()
		if err == nil && w.Topics.Current().ByName("late") == nil {
			t.Error("the restore lacks a topic that was confirmed")
		}
		if !errors.Is(err, cluster.ErrMismatch) {
			t.Errorf("the node does not stop, but gets %v", err)
		}
		// The fences among the log objects are no damage.
		w.restore()
	})
}

// withoutFolder lists nothing of one.
type withoutFolder struct {
	objstore.Store
	folder string
}

func (s withoutFolder) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix) {
			if !strings.HasPrefix(object.Name, s.folder) && !yield(object, err) {
				return
			}
		}
	}
}

func TestARestoreFindsTheNotesThatNoListingShows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.commitOffset("g", 1)
		w.record()
		if !w.confirmOffset(w.Store, 0) {
			t.Fatal("the rewind is not confirmed")
		}

		restored := catalog.NewMemory()
		cfg := w.config(restored)
		cfg.Store = withoutFolder{w.Store, groupstore.OffsetRecordFolder}
		w.adopt(restored, must(Run(w.ctx, cfg)))
		if at := w.offsetOf("g"); at != 0 {
			t.Errorf("the group is at %d", at)
		}
	})
}
