package compactor

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/crew"
	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// twoNames returns two names, the first of which gets band 0 if both are there.
func twoNames() (owner, other string) { return "x", "y" }

// giveBand stores a plan that gives band 0 to a compactor, which need not run.
func (s *scene) giveBand(name string) {
	_, err := s.catalog.Commit(s.t.Context(), catalog.Txn{Then: []catalog.Op{
		catalog.Put(MemberPrefix+name, nil),
		catalog.Put(crew.ReportPrefix+name, crew.Report{Share: health.FullShare}.Encode()),
		catalog.Put(crew.PlanKey, crew.Plan{0: {Owner: name}}.Encode()),
	}})
	s.must(err)
}

func TestBandThatMovesFinishesItsRoundAndStartsNoOther(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		s.send(orders)
		owner, other := twoNames()
		reading, began := context.WithTimeout(s.t.Context(), time.Minute)
		defer began()
		s.start(other).store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if readsBlock(call) {
				began()
				if err := backoff.Sleep(ctx, fold.Period/2); err != nil {
					return err
				}
			}
			return do()
		})
		<-reading.Done()
		// It takes the band, and does nothing.
		s.giveBand(owner)
		s.flow(10*fold.Period, orders)
		if n := len(s.table(orders).Proposals); n != 1 {
			s.t.Errorf("%d files were proposed", n)
		}
	})
}

func TestTakeoverWaitsOnlyForWhatIsLeftOfTheThreeSeconds(t *testing.T) {
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		owner, other := twoNames()
		first := s.start(owner)
		s.start(other).store.SetFaults(objstore.Faults{})
		time.Sleep(2 * commit.Spacing)
		awaitCommit := func() time.Time {
			s.send(orders)
			before := s.table(orders).Root.Commits
			for deadline := time.Now().Add(time.Minute); s.table(orders).Root.Commits == before && time.Now().Before(deadline); {
				time.Sleep(time.Millisecond)
			}
			return time.Now()
		}
		committed := awaitCommit()
		time.Sleep(commit.Spacing * 2 / 3)
		first.stop()
		// It learns of a commit within a second.
		if gap := awaitCommit().Sub(committed); gap < commit.Spacing-time.Millisecond || gap > commit.Spacing*3/2 {
			s.t.Errorf("the next commit came after %v", gap)
		}
	})
}

// readsBlock is false for the looks at segments with which a node starts: a listing, and reads of one byte.
func readsBlock(call objstore.Call) bool {
	return call.Op == objstore.OpGet && call.Range.Length != 1 && strings.HasPrefix(call.Name, segment.Folder)
}

// Starved compactors take turns at looking the slower, so their bands move more often than a round ends.
func TestABandThatKeepsMovingIsFoldedThoughItsRoundsAreLong(t *testing.T) {
	const stay, round = 10 * time.Second, 25 * time.Second
	play(t, 1, func(s *scene) {
		orders := s.create("orders", 3, nil)
		s.send(orders)
		owner, other := twoNames()
		s.start(other, func(cfg *Config) { cfg.Store = slowBlocks{cfg.Store, round} })
		for range 3 {
			s.flow(stay)
			s.giveBand(owner)
			s.flow(stay)
			_, err := s.catalog.Commit(s.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(MemberPrefix + owner))}})
			s.must(err)
		}
		if table := s.table(orders); len(table.Proposals) == 0 && len(table.Root.Bands()) == 0 {
			s.t.Error("nothing was folded")
		}
	})
}

// slowBlocks makes each round last for a time.
type slowBlocks struct {
	objstore.Store
	delay time.Duration
}

func (s slowBlocks) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if readsBlock(objstore.Call{Op: objstore.OpGet, Name: name, Range: r}) {
		if err := backoff.Sleep(ctx, s.delay); err != nil {
			return nil, err
		}
	}
	return s.Store.Get(ctx, name, r)
}
