package holetest_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A long poll puts its answer together from what it found at different times, in blocks and in files.
func TestALongPollGetsEachEventOnceAcrossHolesAndFolds(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T) { play(t, seed, (*scene).pollThroughChanges) })
		})
	}
}

func (s *scene) pollThroughChanges() {
	s.produce([partitions]int{6, 1, 1})
	s.fold(never)
	s.drop(hole.LostObject, func(int32, record.Offset) bool { return s.random.IntN(2) == 0 })

	wants := []read.PartitionFetch{{Topic: s.topic, MaxBytes: 1 << 20}}
	link := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
	defer link.Close()
	r := read.New(read.Config{Catalog: link, Store: s.Store, Topics: s.Topics, Logger: s.Logger})
	s.tasks.Go(func() { r.Run(s.ctx) })
	var polling sync.WaitGroup
	polling.Go(func() {
		r.Fetch(s.ctx, wants, read.Limits{MinBytes: 1 << 20, MaxBytes: 1 << 20, MaxWait: 10 * time.Minute})
	})
	for range 3 {
		s.produce([partitions]int{1 + s.random.IntN(3), 1, 0})
		if s.random.IntN(2) == 0 {
			s.skip(0, 1+s.random.IntN(3))
		}
		time.Sleep(5 * time.Second)

		// The reader hears of these events only once their block is gone. The file's batch has the earlier ones too.
		link.CutOff(true)
		s.produce([partitions]int{1 + s.random.IntN(3), 0, 1})
		s.fold(never)
		link.CutOff(false)
		time.Sleep(5 * time.Second)
	}
	s.skip(0, 1+s.random.IntN(3))
	polling.Wait()

	w := wants[0]
	s.Must(w.Err)
	var got []record.Offset
	for _, b := range w.Batches {
		s.Must(record.Scan(b.Built, func(offset record.Offset, _ *record.Record) error {
			got = append(got, offset+b.Shift)
			return nil
		}))
	}
	if want := s.logs[0].rows(0); !slices.Equal(got, want) || w.Next() != s.logs[0].end() {
		s.t.Errorf("got %v and goes on at %d; want %v and %d", got, w.Next(), want, s.logs[0].end())
	}
}
