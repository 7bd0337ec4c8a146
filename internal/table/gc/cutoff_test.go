package gc_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
)

// A pass comes every 15 generations. One table is always four passes behind, as if it rested.
// Another in its lane is stuck from the start, and a third from half time.
func TestAmongManyTablesTheSweepKeepsWhatTheyLackAndReadsLittleOfIt(t *testing.T) {
	const passes, behind, settling = 24, 4, 8
	w := newWorld(t, grace)
	rests, stuck, later := w.Create("rests", 1), w.Create("stuck", 1), w.Create("later", 1)
	for i := range index.ManyTables {
		w.Create(fmt.Sprint("idle", i), 1)
	}
	var spillReads atomic.Int64
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
		if c.Op == objstore.OpGet && strings.HasPrefix(c.Name, lane.Folder) {
			spillReads.Add(1)
		}
		return do()
	})
	w.cfg.Store = store
	sweeper := gc.New(w.cfg)

	lacked := []string{w.Produce(stuck)}
	var segments []string
	folded := 0
	for pass := range passes {
		if pass == passes/2 {
			lacked = append(lacked, w.Produce(later))
		}
		segments = append(segments, w.Produce(rests))
		w.Checkpoint(0)
		w.Pass(15)
		spillReads.Store(0)
		w.Must(sweeper.SweepLog(t.Context()))
		w.expect(true, lacked...)
		w.expect(true, segments[folded:]...)
		w.expect(false, segments[:max(0, pass-settling)]...)
		if pass > settling && spillReads.Load() > int64(len(lacked)) {
			t.Errorf("pass %d read %d spills", pass, spillReads.Load())
		}
		if pass%behind == behind-1 {
			w.fold(rests)
			folded = len(segments)
		}
	}
	w.fold(stuck)
	w.query(stuck, 1)
}
