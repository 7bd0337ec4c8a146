package gc_test

import (
	"context"
	"runtime"
	"strings"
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
	}
	w.Pass(2)

	var done, held atomic.Int64
	before := liveBytes()
	store := objstore.NewFaulty(w.Store, 1)
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpGet && strings.HasPrefix(call.Name, lane.Folder) && done.Add(1) == reads {
			held.Store(liveBytes() - before)
		}
		return do()
	})
	w.cfg.Store = store
	w.Must(gc.New(w.cfg).SweepLog(t.Context()))

	// An entry takes some 600 bytes.
	if entries := reads * spillEntries; done.Load() != reads || held.Load() > 100*entries {
		t.Errorf("it read %d of %d spills, and held %d bytes for %d entries", done.Load(), reads, held.Load(), entries)
	}
	w.expect(true, segments...)
}
