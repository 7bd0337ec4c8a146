package restore

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestNoChangeIsConfirmedThatARestoreHasMissed(t *testing.T) {
	testChangesDuringARestore(t, func(store objstore.Store) objstore.Store { return store })
}

// A restore cannot fence a node whose links are lost, so only the wait for the leases keeps it from missing a log object.
func TestNoChangeIsConfirmedThatARestoreHasMissedThoughTheLinksAreLost(t *testing.T) {
	testChangesDuringARestore(t, func(store objstore.Store) objstore.Store { return withoutFolder{store, chain.Folder} })
}

// testChangesDuringARestore gives the restore what view makes of the bucket.
func testChangesDuringARestore(t *testing.T, view func(objstore.Store) objstore.Store) {
	confirmed := 0
	// The broker may notice the restore before it confirms, so this tries all phases of its lease.
	for idle := time.Duration(0); idle < 5*time.Second; idle += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			store, restored := objstore.NewMemory(), catalog.NewMemory()
			b := startBroker(t, catalog.NewMemory(), store, 1)
			b.store.SetFaults(objstore.Faults{})
			create := func(name string) error {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if _, err := b.topics.Create(ctx, topic.Spec{Name: name, Partitions: 1}); err != nil {
					return err
				}
				return b.recorder.AwaitSeen(ctx)
			}
			must(0, create("early"))
			time.Sleep(idle)

			// The restore begins while the next log object is on its way, and gets as far as it can without waiting.
			var restoring sync.WaitGroup
			begin := sync.OnceFunc(func() {
				restoring.Go(func() { must(Run(t.Context(), Config{Catalog: restored, Store: view(store), Logger: quiet})) })
			})
			b.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
				if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cataloglog.Folder) {
					begin()
					time.Sleep(time.Millisecond)
				}
				return do()
			})
			err := create("late")
			b.stop()
			restoring.Wait()
			if err != nil {
				return
			}

			confirmed++
			topics := must(topic.Open(t.Context(), restored, must(cluster.Join(t.Context(), restored, store)), quiet))
			if got := len(topics.Current().All()); got != 2 {
				t.Errorf("after %v idle, two topics were confirmed, and the restore has %d", idle, got)
			}
		})
	}
	if confirmed == 0 {
		t.Error("no change was confirmed during a restore, so nothing was tested")
	}
}
