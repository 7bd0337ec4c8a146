package publish

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/published"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const grace = 10 * time.Second

// A notebook is a Target in memory.
type notebook struct {
	mu       sync.Mutex
	pointers map[string]string
	gets     int
	setErr   error
}

func (*notebook) Kind() string { return "notebook" }

func (n *notebook) Get(_ context.Context, table string) (*Entry, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.gets++
	if metadata, has := n.pointers[table]; has {
		return &Entry{Metadata: metadata}, nil
	}
	return nil, nil
}

func (n *notebook) Set(_ context.Context, table string, _ *Entry, p Pointer) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.setErr == nil {
		n.pointers[table] = p.Metadata
	}
	return n.setErr
}

func (n *notebook) Remove(_ context.Context, table string) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.pointers, table)
	return nil
}

type world struct {
	*testing.T
	*tabletest.World
	outside   *notebook
	rights    error // what CheckReadsOnly says
	publisher *publisher
	sweeper   *gc.Sweeper
}

func simulate(t *testing.T, test func(*world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{T: t, World: tabletest.New(t, grace), outside: &notebook{pointers: map[string]string{}}}
		w.publisher = newPublisher(Config{
			Outside: Outside{CheckReadsOnly: func(context.Context, string, string) error { return w.rights }},
			Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics,
			Owns: func(string) bool { return true }, Logger: w.Logger,
		}, w.outside, prometheus.NewGauge(prometheus.GaugeOpts{Name: "failing"}))
		w.sweeper = gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Grace: grace, Logger: w.Logger})
		test(w)
	})
}

// grow commits one more event to each of a topic's partitions.
func (w *world) grow(t *topic.Topic) snapshot.State {
	w.Produce(t)
	w.Propose(t)
	w.Commit(t)
	return w.Table(t).Root.Iceberg
}

// age moves a table on until the sweep has taken all that it had before, and that nothing holds.
func (w *world) age(t *topic.Topic, between func()) {
	for range 4 {
		w.Pass(int(3 * grace / cluster.Tick))
		w.grow(t)
		between()
		w.Must(w.sweeper.SweepTables(w.Context()))
	}
}

func (w *world) round(wantFailures int) {
	w.Helper()
	if got := w.publisher.round(w.Context()); got != wantFailures {
		w.Fatalf("%d tables failed, want %d", got, wantFailures)
	}
}

func (w *world) wantShown(table string, s snapshot.State) {
	w.Helper()
	if got := w.outside.pointers[table]; got != iceberg.Bucket(tabletest.Bucket).URL(s.Metadata) {
		w.Fatalf("%s points to %q, want %q", table, got, s.Metadata)
	}
}

func (w *world) query(t *topic.Topic, s snapshot.State, events int) error {
	metadata, err := snapshot.NewReader(w.Store, tabletest.Bucket).MetadataJSON(w.Context(), s)
	if err != nil {
		return err
	}
	return w.Query(metadata, t, events)
}

func (w *world) records() int {
	view, err := w.Catalog.Read(w.Context(), catalog.Latest, catalog.Prefix(published.Prefix))
	w.Must(err)
	return len(view.Ranges[0])
}

func TestWhatACatalogShowsIsKeptUntilItShowsSomethingNewer(t *testing.T) {
	simulate(t, func(w *world) {
		orders := w.Create("orders", 2)
		w.round(0)
		first := w.grow(orders)
		w.round(0)
		w.wantShown("orders", first)

		w.outside.setErr = errors.New("refused")
		w.age(orders, func() { w.round(1) })
		w.Must(w.query(orders, first, 1))

		w.outside.setErr = nil
		w.age(orders, func() { w.round(0) })
		w.wantShown("orders", w.Table(orders).Root.Iceberg)
		if w.query(orders, first, 1) == nil {
			t.Error("the first snapshot is still kept")
		}
	})
}

func TestAHoldEndsAfterADayWhetherOrNotAPublisherKeepsTrying(t *testing.T) {
	for _, tries := range []bool{true, false} {
		simulate(t, func(w *world) {
			orders := w.Create("orders", 1)
			first := w.grow(orders)
			w.round(0)
			w.outside.setErr = errors.New("refused")
			for half := range 2 {
				if err := w.query(orders, first, 1); err != nil {
					t.Fatalf("after %d half days: %v", half, err)
				}
				w.Pass(int(published.MaxHold / 2 / cluster.Tick))
				w.age(orders, func() {
					if tries {
						w.round(1)
					}
				})
			}
			if w.query(orders, first, 1) == nil || (w.records() > 0) != tries {
				t.Errorf("trying is %v; the first snapshot is still kept, or there are %d records", tries, w.records())
			}
		})
	}
}

func TestAnOldPointerThatLandsLateIsMendedThoughTheTableIsIdle(t *testing.T) {
	simulate(t, func(w *world) {
		orders := w.Create("orders", 1)
		w.grow(orders)
		w.round(0)
		late := w.outside.pointers["orders"]
		newest := w.grow(orders)
		w.round(0)
		w.round(0)

		w.outside.pointers["orders"] = late
		w.outside.gets = 0
		for range readBackRounds {
			w.round(0)
		}
		w.wantShown("orders", newest)
		if w.outside.gets != 1 {
			t.Errorf("an idle table was read back %d times", w.outside.gets)
		}
	})
}

func TestNothingIsPublishedForARoleThatCanDeleteOrOverAStrangersTable(t *testing.T) {
	simulate(t, func(w *world) {
		orders := w.Create("orders", 1)
		w.grow(orders)
		w.rights = objstore.ErrCanChange
		w.round(1)
		if len(w.outside.pointers)+w.records() > 0 {
			t.Fatalf("published: %v", w.outside.pointers)
		}

		w.rights = nil
		w.round(0)
		for _, theirs := range []string{"", "s3://warehouse/orders/1.metadata.json"} {
			w.outside.pointers["orders"] = theirs
			w.round(1)
		}
		w.Must(w.Topics.Delete(w.Context(), orders.ID))
		w.round(0)
		if got := w.outside.pointers["orders"]; !strings.HasPrefix(got, "s3://warehouse/") {
			t.Errorf("their table points to %q", got)
		}
	})
}

func TestADeletedTopicLeavesTheCatalogAndItsSuccessorTakesTheName(t *testing.T) {
	simulate(t, func(w *world) {
		for _, name := range []string{"orders", "refunds"} {
			old := w.Create(name, 1)
			w.grow(old)
			w.round(0)
		}
		for _, old := range w.Topics.Current().All() {
			w.Must(w.Topics.Delete(w.Context(), old.ID))
		}
		next := w.grow(w.Create("orders", 1))
		w.round(0)
		w.wantShown("orders", next)
		if len(w.outside.pointers) != 1 || w.records() != 1 {
			t.Errorf("%d records, for %v", w.records(), w.outside.pointers)
		}
	})
}

// The time is virtual, so this gives the pace and the counts, and not a real catalog's speed.
func TestARoundKeepsToItsPaceAndLeavesIdleTablesAlone(t *testing.T) {
	for _, tables := range []int{10, 100} {
		simulate(t, func(w *world) {
			for i := range tables {
				w.grow(w.Create(fmt.Sprint("t", i), 1))
			}
			began := time.Now()
			w.round(0)
			took := time.Since(began)
			w.round(0)
			w.round(0)
			least := time.Duration(tables-tablesAtOnce-1) * time.Second / tablesPerSecond
			if len(w.outside.pointers) != tables || w.outside.gets != 2*tables || took < least {
				t.Errorf("%d of %d tables in %v, with %d reads", len(w.outside.pointers), tables, took, w.outside.gets)
			}
			t.Logf("%d tables took %v", tables, took)
		})
	}
}
