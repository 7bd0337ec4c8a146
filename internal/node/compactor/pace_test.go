package compactor

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// checkpoint writes one for a lane as if nothing were folded, so it spills entries.
func (s *scene) checkpoint(id lane.ID) *lane.Checkpoint {
	ctx, log := s.t.Context(), lane.Log{Catalog: s.catalog, Store: s.store}
	next, err := lanetest.Checkpoint(ctx, s.catalog, log, id, new([lane.BandLanes]lane.Folded), s.member.NewName)
	s.must(err)
	return next
}

// A checkpoint every second is what a flush of 5 ms gives.
func TestLongLagIsCutShortBeforeBrokersWouldRefuseTheTopic(t *testing.T) {
	tier.Slow(t)
	const maxBacklog = 240 // a broker's default
	play(t, 1, func(s *scene) {
		slow := s.create("slow", 3, topic.Config{topic.TableLagMs: "900000"})
		share := slow.Shares()[0]
		s.start("x")
		for range maxBacklog + 30 {
			s.flow(time.Second, slow)
			folded := lane.FoldedTo(share.Slots(), s.table(slow).Root.Folded(share.Lane))
			if s.checkpoint(share.Lane).Behind(&folded, maxBacklog) != 0 {
				s.t.Fatalf("producers are refused, though the table is only %v behind", s.lag(slow))
			}
		}
	})
}

func TestOneFailedReadDoesNotCostATableItsLag(t *testing.T) {
	play(t, 1, func(s *scene) {
		slow := s.create("slow", 3, topic.Config{topic.TableLagMs: "120000"})
		n := s.start("x")
		s.flow(10*time.Second, slow)
		var failed atomic.Bool
		unlucky := s.send(slow)
		n.store.SetHook(func(_ context.Context, c objstore.Call, do func() error) error {
			if c.Op == objstore.OpGet && c.Name == unlucky && !failed.Swap(true) {
				return objstore.ErrInjected
			}
			return do()
		})
		for range 300 {
			if s.flow(time.Second, slow); s.lag(slow) > 2*time.Minute {
				s.t.Fatalf("the table is %v behind", s.lag(slow))
			}
		}
		if !failed.Load() {
			s.t.Error("no read failed, so this shows nothing")
		}
	})
}

func TestLongLagDoesNotMakeRetentionLate(t *testing.T) {
	const retention = 4 * time.Minute
	play(t, 1, func(s *scene) {
		slow := s.create("slow", 1, topic.Config{topic.TableLagMs: "900000", topic.RetentionMs: "240000"})
		s.start("x")
		for range 90 {
			s.send(slow)
			s.flow(10 * time.Second)
			oldest := s.sent[slow.ID][0][s.audit[slow.ID].starts.At(0)]
			if age := time.Since(time.UnixMilli(oldest)); age > retention+retention/4+time.Minute {
				s.t.Fatalf("the stream still has an event that is %v old", age)
			}
		}
	})
}
