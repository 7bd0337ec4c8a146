package gc_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
)

func liveBytes() int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestAPassDoesNotHoldTheWholeBacklog(t *testing.T) {
	const lanes, spills, spillEntries = 100, 30, 16
	w := newWorld(t, grace)
	wide := w.Create("wide", lanes*lane.Slots)
	var segments []string
	var reads int64
	spillsIn := map[string][]objstore.Range{}
	for range spills + 1 {
		for range spillEntries {
			segments = append(segments, w.Produce(wide))
		}
		for id := lane.ID(0); id < lanes; id += lane.BandLanes {
			w.Checkpoint(id)
		}
	}
	for _, share := range wide.Shares() {
		c, err := lane.Log{Catalog: w.Catalog}.ReadCheckpoint(t.Context(), share.Lane)
		w.Must(err)
		reads += int64(len(c.Spills))
		for _, spill := range c.Spills {
			spillsIn[spill.Object] = append(spillsIn[spill.Object], spill.Range)
		}
	}
	w.Pass(2)

	var done, held atomic.Int64
	before := liveBytes()
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		// One request may read several spills.
		for _, spill := range spillsIn[call.Name] {
			isRead := call.Range.Offset <= spill.Offset && spill.Offset < call.Range.Offset+call.Range.Length
			if call.Op == objstore.OpGet && isRead && done.Add(1) == reads {
				held.Store(liveBytes() - before)
			}
		}
		return do()
	})
	w.cfg.Store = store
	sweeper := gc.New(w.cfg)
	w.Must(sweeper.SweepLog(t.Context()))
	w.Must(sweeper.SweepLog(t.Context())) // reads none again

	// An entry takes some 600 bytes.
	if entries := reads * spillEntries; done.Load() != reads || held.Load() > 100*entries {
		t.Errorf("it read %d of %d spills, and held %d bytes for %d entries", done.Load(), reads, held.Load(), entries)
	}
	w.expect(true, segments...)

	w.fold(wide)
	w.Must(sweeper.SweepLog(t.Context()))
	w.expect(false, segments...)
}
