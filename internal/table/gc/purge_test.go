package gc_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/gc"
)

func TestADeletedTopicIsWholeForTheGracePeriodAndThenGoes(t *testing.T) {
	w := newWorld(t, time.Minute)
	ctx, x := t.Context(), w.Create("x", 25)
	sweepAfter := func(seconds int) {
		w.Pass(seconds)
		s := gc.New(w.cfg)
		w.Must(errors.Join(s.SweepLog(ctx), s.SweepTables(ctx)))
	}
	w.Produce(x)
	w.fold(x)
	w.Produce(x)
	w.Propose(x)
	w.Produce(x)
	w.Must(w.Topics.Delete(ctx, x.ID))

	// A neighbour's checkpoints trim the band's entries meanwhile.
	neighbour := w.Create("neighbour", 1)
	for range 3 {
		w.Produce(neighbour)
		w.fold(neighbour)
		folded, err := index.ReadBandFolded(ctx, w.Catalog, w.Topics.Current(), 0)
		w.Must(err)
		_, err = lanetest.Checkpoint(ctx, w.Catalog, lane.Log{Catalog: w.Catalog, Store: w.Store}, 0, folded, w.Cluster.NewName)
		w.Must(err)
		sweepAfter(20)
	}
	w.Must(w.Topics.Undelete(ctx, x.ID, false))
	w.Must(w.sweepAll()) // its sentence comes due, and must be dropped
	w.Produce(x)
	w.fold(x)
	w.query(x, 4)

	w.Must(w.Topics.Delete(ctx, x.ID))
	sweepAfter(75)
	if err := w.Topics.Undelete(ctx, x.ID, false); !errors.Is(err, topic.ErrNotKept) {
		t.Errorf("undeleting after the grace period: %v", err)
	}
	w.Must(w.sweepAll())
	w.expect(false, snapshot.Folder(x.ID))
}
