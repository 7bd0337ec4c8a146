package gc_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/gc"
)

// An observedCatalog tells of each read, before and after.
type observedCatalog struct {
	catalog.Reader
	before func([]catalog.Range)
	after  func(catalog.View)
}

func (c observedCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if c.before != nil {
		c.before(ranges)
	}
	view, err := c.Reader.Read(ctx, at, ranges...)
	if c.after != nil {
		c.after(view)
	}
	return view, err
}

func (w *world) segments() int { return len(w.Store.Objects(segment.Folder)) }

func TestABusySweepReadsFewEntriesAndKeepsWhatItHasNotRead(t *testing.T) {
	const busy = 5000
	w := newWorld(t, grace)
	orders, stuck := w.Create("orders", 1), w.Create("stuck", 1)
	var read atomic.Int64
	w.cfg.Catalog = observedCatalog{Reader: w.Catalog, after: func(view catalog.View) {
		for _, item := range slices.Concat(view.Ranges...) {
			if strings.HasPrefix(item.Key, lane.BandPrefix) {
				read.Add(1)
			}
		}
	}}
	sweeper := gc.New(w.cfg)
	folded, unfolded := w.Produce(orders), w.Produce(stuck)
	w.Pass(2)
	w.Must(sweeper.SweepLog(t.Context()))

	w.fold(orders)
	for range busy {
		w.Produce(orders)
	}
	w.Pass(2) // all are below the horizon
	read.Store(0)
	w.Must(sweeper.SweepLog(t.Context()))
	w.expect(false, folded)
	w.expect(true, unfolded)
	if read.Load() > 10 || w.segments() != busy+1 {
		t.Fatalf("it read %d entries, and left %d segments", read.Load(), w.segments())
	}

	// The stuck table has all entries read, but only once they are old.
	w.fold(orders)
	w.Pass(40)
	w.Must(sweeper.SweepLog(t.Context()))
	w.expect(true, unfolded)
	if w.segments() != 1 {
		t.Errorf("%d segments are left", w.segments())
	}
}

func TestEntriesMayBeSpilledAndRevisionsLostDuringAPass(t *testing.T) {
	w := newWorld(t, grace)
	orders := w.Create("orders", 1)
	segments := []string{w.Produce(orders), w.Produce(orders)}
	orphan := w.put(segment.Name(w.Cluster.NewName()))
	w.Pass(2)
	var spills int
	w.cfg.Catalog = observedCatalog{Reader: w.Catalog, before: func(ranges []catalog.Range) {
		if strings.HasPrefix(ranges[0].Start, lane.CheckpointPrefix) {
			w.Checkpoint(0)
			w.Produce(orders)
			spills = len(w.Checkpoint(0).Spills)
			w.Catalog.Compact()
		}
	}}
	w.Must(gc.New(w.cfg).SweepLog(t.Context()))
	w.expect(spills > 0, segments...)
	w.expect(false, orphan)
}

func TestASegmentThatLandsFarBehindABusySweepIsFoundInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, time.Hour)
		orders := w.Create("orders", 1)
		late, needed := segment.Name(w.Cluster.NewName()), w.Produce(orders)
		for range 1000 {
			w.put(segment.Name(w.Cluster.NewName()))
		}
		sweeper := gc.New(w.cfg)
		w.Pass(100)
		w.Must(sweeper.SweepLog(t.Context()))
		w.fold(orders)
		w.Must(sweeper.SweepLog(t.Context()))
		w.expect(false, needed)

		w.put(late)
		w.Must(sweeper.SweepLog(t.Context()))
		w.expect(true, late) // the listing began after it
		time.Sleep(11 * time.Minute)
		w.Must(sweeper.SweepLog(t.Context()))
		w.expect(false, segment.Folder)
	})
}

func TestTablesAreSweptInSharesThatMayChange(t *testing.T) {
	w := newWorld(t, grace)
	var orphans, files []string
	var topics []*topic.Topic
	for i := range 40 {
		x := w.Create(fmt.Sprint("topic-", i), 1)
		w.Produce(x)
		files = append(files, w.fold(x)...)
		orphans = append(orphans, w.orphan(x))
		topics = append(topics, x)
	}
	sweepAs := func(tables int, owns func(job string) bool) {
		cfg := w.cfg
		cfg.Shares = func() []gc.Share { return gc.Shares(tables, owns) }
		w.Pass(2 * int(grace/cluster.Tick))
		w.Must(gc.New(cfg).SweepTables(t.Context()))
	}
	isLow := func(job string) bool { return job < "sweep8" }
	isHigh := func(job string) bool { return !isLow(job) }

	// Sixteen Shares are sentenced, and 256 carried out.
	sweepAs(1000, isLow)
	w.expect(true, orphans...)
	sweepAs(5000, isLow)
	for i, x := range topics {
		w.expect(isHigh("sweep"+x.ID.String()), orphans[i])
	}
	sweepAs(5000, isHigh)
	sweepAs(1, isLow)
	w.expect(false, orphans...)
	w.expect(false, gc.Folder)
	w.expect(true, files...)
}

func TestATopicThatIsMadeDuringAPassKeepsItsTable(t *testing.T) {
	w := newWorld(t, grace)
	var made *topic.Topic
	w.cfg.Catalog = observedCatalog{Reader: w.Catalog, before: func(ranges []catalog.Range) {
		if made == nil && slices.Contains(ranges, catalog.Prefix(index.ProposalPrefix)) {
			made = w.Create("new", 1)
			w.Produce(made)
			w.fold(made)
			w.Pass(2)
		}
	}}
	w.Must(w.sweepAll())
	w.expect(true, snapshot.Folder(made.ID)+"data/")
	if w.Table(made).Root.Revision == 0 {
		t.Error("its root is gone")
	}
}
