package compactor

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/test/tier"
)

func (s *scene) storedBytes() (bytes int64) {
	for _, object := range s.store.Objects("") {
		bytes += object.Size
	}
	return bytes
}

// fillUp makes the store refuse every write of these nodes until it holds less than it does now.
func (s *scene) fillUp(nodes ...*node) {
	quota := s.storedBytes()
	for _, n := range nodes {
		n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && s.storedBytes() >= quota {
				return errors.New("507")
			}
			return do()
		})
	}
}

func TestAStoreAtItsQuotaIsFreedByWhatWasAlreadyJudged(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		s.grace = 2 * time.Minute
		// Large enough that a table outweighs the compactors' own probes and backups.
		s.valueOf = func(_ *topic.Topic, partition int32, offset record.Offset) []byte {
			value := make([]byte, 8<<10)
			_, _ = rand.NewChaCha8([32]byte{byte(partition), byte(offset)}).Read(value)
			return value
		}
		early, late := s.create("early", 3, nil), s.create("late", 3, nil)
		nodes := []*node{s.start("x"), s.start("y")}
		files := func(t *topic.Topic) int { return len(s.objects(snapshot.Folder(t.ID))) }
		remove := func(t *topic.Topic) {
			s.must(s.topics.Delete(s.t.Context(), t.ID))
			delete(s.sent, t.ID)
		}
		s.flow(10*time.Second, early, late)
		s.caughtUp(20*time.Second, early, late)
		time.Sleep(10 * time.Minute)

		remove(early)
		for len(s.objects(gc.Folder)) == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		s.fillUp(nodes...)
		remove(late)
		time.Sleep(s.grace)
		if files(early) == 0 {
			s.t.Error("the grace period was cut short")
		}
		time.Sleep(10 * time.Minute)
		if files(early) > 0 || files(late) > 0 {
			s.t.Errorf("the deleted topics still have %d and %d objects", files(early), files(late))
		}
	})
}
