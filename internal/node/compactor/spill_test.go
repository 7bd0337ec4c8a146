package compactor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/tier"
)

// checkpointOf writes one for a topic's lane, as a broker would.
func (s *scene) checkpointOf(t *topic.Topic) *lane.Checkpoint {
	ctx, log := s.t.Context(), lane.Log{Catalog: s.catalog, Store: s.store}
	id, _ := t.Place(0)
	folded, err := index.ReadBandFolded(ctx, s.catalog, s.topics.Current(), id.Band())
	s.must(err)
	next, err := lanetest.Checkpoint(ctx, s.catalog, log, id, folded, s.member.NewName)
	s.must(err)
	return next
}

func TestALostSpillIsWrittenAgainWithoutAnOperator(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		ctx := s.t.Context()
		s.grace = 5 * time.Second
		orders, idle := s.create("orders", 3, nil), s.create("idle", 3, nil)
		first := s.start("x")
		s.send(orders, idle)
		// The catalog log forgets the entries that follow the idle table's last.
		for range 20 {
			s.send(orders)
			s.checkpointOf(orders)
			time.Sleep(time.Minute)
		}
		s.caughtUp(time.Minute, orders, idle)
		first.stop()
		s.must(s.member.Sync(ctx))

		recorder, err := backup.Open(ctx, cataloglog.Config{Catalog: s.catalog, Store: s.store, Cluster: s.member, Logger: slog.Default()}, backup.Witness{})
		s.must(err)
		var spills []lane.Spill
		for range 4 {
			s.send(orders)
			s.send(orders, idle)
			s.must(recorder.Record(ctx))
			checkpoint := s.checkpointOf(orders)
			s.must(s.store.Delete(ctx, checkpoint.Trimmed))
			spills = checkpoint.Spills
		}
		s.must(s.store.Delete(ctx, spills[0].Object, spills[2].Object))

		s.start("x")
		s.start("x") // a namesake, which does the same work
		s.caughtUp(2*time.Minute, orders, idle)
	})
}
