package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

func TestATablesHolesAreNotShownAsEvents(t *testing.T) {
	file := &index.Node{Size: 1, Runs: []index.Run{{End: 100, Holes: hole.Count(hole.LostObject, 30)}}}
	p := picture{ends: index.Offsets{105}, chains: []index.Chain{{Nodes: []*index.Node{file}, Ends: index.Offsets{100}}}}
	if got := p.row(0, 1); got.InTable != 70 || got.InLog != 5 {
		t.Errorf("got %+v, want 70 events in the table and 5 in the log", got)
	}
}

func TestHolesCountTowardsThePicturesOffsets(t *testing.T) {
	first := &index.Node{Size: 1, Runs: []index.Run{{End: 100, Holes: hole.Count(hole.LostObject, 30)}}}
	second := &index.Node{Size: 1, MinCommit: 1, Runs: []index.Run{{First: 100, End: 150}}}
	p := picture{ends: index.Offsets{155}, chains: []index.Chain{{Nodes: []*index.Node{first, second}, Ends: index.Offsets{150}}}}
	if got := p.row(0, 1); got.LogStart != 150 || got.End != 155 || got.Pieces[0].End != 100 || got.Pieces[1].First != 100 {
		t.Errorf("got %+v, want files at 0 and 100, and the log from 150 to 155", got)
	}
}

func TestTheTailDoesNotWaitForALastOffsetThatIsAHole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Minute)
		orders := w.Create("orders", 1)
		w.Produce(orders)
		w.Skip(orders, 9, hole.LostCatalog)
		var c Console
		c.cfg.Reader = read.New(read.Config{Catalog: w.Catalog, Store: w.Store, Topics: w.Topics, Logger: w.Logger})
		go c.cfg.Reader.Run(t.Context())

		began, events := time.Now(), 0
		end := func(int32) record.Offset { return 10 }
		w.Must(c.fetch(t.Context(), []read.PartitionFetch{{Topic: orders, MaxBytes: tailBytes}}, end, func(int32, record.Offset, *record.Record) { events++ }))
		if waited := time.Since(began); events != 1 || waited >= tailTimeout {
			t.Errorf("it showed %d events after %v", events, waited)
		}
	})
}
