package compactor

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const largeEventBytes = 16 << 10

// largeValues are random bytes, which repeat after some events.
func largeValues(distinct record.Offset) func(*topic.Topic, int32, record.Offset) []byte {
	return func(_ *topic.Topic, _ int32, offset record.Offset) []byte {
		seed := offset % distinct
		value := make([]byte, largeEventBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(value) // it never fails
		return value
	}
}

// startOf returns where a topic's first partition starts.
func (s *scene) startOf(t *topic.Topic) record.Offset {
	starts, err := index.NewReader(s.store, 1<<20).Starts(s.t.Context(), s.table(t).Root)
	s.must(err)
	return starts.At(0)
}

func TestRetentionBytesDeletesNothingThatFitsOnceItIsMerged(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.valueOf = largeValues(1)
		sized := s.create("sized", 1, topic.Config{topic.RetentionBytes: "100000"})
		s.start("x")
		for range 300 { // 14 MiB, which merge to about 50 KB
			s.send(sized)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(2 * time.Minute)
		if start := s.startOf(sized); start > 0 {
			s.t.Errorf("%d events have gone", start)
		}
	})
}

func TestRetentionBytesWaitsForNoMergeAndNoLongLag(t *testing.T) {
	for _, lag := range []string{"15000", "900000"} {
		t.Run(lag, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				const limit, spareBytes = 2_000_000, 6 << 20
				s.valueOf = largeValues(1 << 16)
				sized := s.create("sized", 1, topic.Config{topic.RetentionBytes: "2000000", topic.TableLagMs: lag})
				s.send(sized)
				s.start("x")
				s.caughtUp(time.Minute, sized)
				for range 300 {
					s.send(sized)
					time.Sleep(250 * time.Millisecond)
				}
				time.Sleep(2 * time.Minute)
				kept := (len(s.sent[sized.ID][0]) - int(s.startOf(sized))) * largeEventBytes
				if kept < limit || kept > limit+limit/8+spareBytes {
					s.t.Errorf("it keeps %d bytes", kept)
				}
			})
		})
	}
}

func TestALongTableLagHoldsUpNoDeletion(t *testing.T) {
	play(t, 1, func(s *scene) {
		slow := s.create("slow", 1, topic.Config{topic.TableLagMs: "900000"})
		s.send(slow)
		s.start("x")
		s.caughtUp(time.Minute, slow)
		s.flow(5*time.Second, slow)
		starts := map[int32]record.Offset{0: 30}
		s.deleteTo(slow, starts)
		s.trimmed(6*time.Minute, slow, starts)
	})
}
