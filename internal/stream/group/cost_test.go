package group

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Two groups of 500 members commit 20,000 partitions every second, each member
// at its own moment and with its id as metadata. Time is virtual, so the
// figures do not depend on the machine.
func TestCommitsOfTwentyThousandPartitionsTakeLittleOfTheCatalog(t *testing.T) {
	const partitions, members, seconds = 20_000, 500, 10
	simulate(t, func(w *world) {
		must(w.topics.Create(w.Context(), topic.Spec{Name: "big", Partitions: partitions}))
		b := w.start(sighted)
		b.link.SetFaults(catalog.Faults{Latency: 13 * time.Millisecond})
		var wg sync.WaitGroup
		start := make(chan struct{})
		for _, name := range []string{"fraud", "dispatch"} {
			for m, who := range w.form(b, name, members) {
				var offsets []Offset
				for p := m; p < partitions; p += members {
					offsets = append(offsets, Offset{Partition{"big", int32(p)}, groupstore.Offset{At: rand.Int64N(1e8), Metadata: who.MemberID}})
				}
				wg.Go(func() {
					<-start
					time.Sleep(rand.N(time.Second))
					for range seconds {
						next := time.Now().Add(time.Second)
						for i := range offsets {
							offsets[i].At += 1 + rand.Int64N(150)
						}
						if _, err := b.Commit(w.Context(), name, b.connect(), who, offsets); err != nil {
							w.Error(err)
						}
						time.Sleep(time.Until(next))
					}
				})
			}
		}
		m := b.metrics
		txns, keys, bytes := value(m.txns), value(m.keys), value(m.bytes)
		close(start)
		wg.Wait()
		txns, keys, bytes = (value(m.txns)-txns)/seconds, (value(m.keys)-keys)/seconds, (value(m.bytes)-bytes)/seconds
		report := fmt.Sprintf("a second: %.0f transactions, %.0f keys, %.0f KB; held: %d KB", txns, keys, bytes/1e3, w.held()/1e3)
		// The catalog's whole budget is 3,000 transactions, 25,000 keys and 10 MB.
		if w.Log(report); txns > 30 || keys > 250 || bytes > 500e3 {
			w.Error("that is too much")
		}
	})
}

// held returns the bytes that the catalog has about groups that exist.
func (w *world) held() (bytes int) {
	for _, item := range must(w.catalog.Read(w.Context(), catalog.Latest, catalog.Prefix("groups/"))).Ranges[0] {
		if !strings.HasPrefix(item.Key, "groups/deleted/") {
			bytes += len(item.Value)
		}
	}
	return bytes
}

func TestManyGroupsShareTransactions(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		each := func(do func(name string) error) {
			var wg sync.WaitGroup
			for n := range 1000 {
				wg.Go(func() {
					if err := do(fmt.Sprint(n)); err != nil {
						w.Error(err)
					}
				})
			}
			wg.Wait()
		}
		each(func(name string) error {
			_, err := b.Commit(w.Context(), name, b.connect(), outside, []Offset{{Partition: t0}})
			return err
		})
		if txns := value(b.metrics.txns); txns > 20 {
			w.Errorf("1,000 groups took %.0f transactions", txns)
		}
		each(func(name string) error { return b.Delete(w.Context(), name, b.connect()) })
		if w.held() > 0 {
			w.Errorf("%d bytes are left", w.held())
		}
	})
}

func TestIdleGroupsWriteNothingAndLeaveMemory(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		w.commit(b, outside, 5)
		member := w.form(b, "listening", 1)[0]
		keys := value(b.metrics.keys)
		for range 500 {
			if time.Sleep(3 * time.Second); b.Heartbeat(w.Context(), "listening", member) != nil {
				w.Fatal("the member was put out")
			}
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		if keys = value(b.metrics.keys) - keys; keys > 0 || b.groups["g"] != nil {
			w.Errorf("%.0f keys were written; in memory: %t", keys, b.groups["g"] != nil)
		}
	})
}
