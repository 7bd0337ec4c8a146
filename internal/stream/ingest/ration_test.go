package ingest_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestMadeUpProducersAreSlowedAndTheirLanesOtherTopicIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, func(c *ingest.Config, _ *read.Config) { c.ProducerBytes = 1 << 20 })
		flooded, bystander := b.create("flooded", 1), b.create("bystander", 1)
		var next record.ProducerID
		// start has each of count new producers send a batch, and returns how many were let in.
		start := func(count int, batch func() ingest.Batch) (accepted int) {
			batches := make([]ingest.Batch, count)
			for i := range batches {
				next++
				batches[i] = batch()
			}
			for _, got := range b.submit(batches...)() {
				if got.Err == nil {
					accepted++
				} else if !errors.Is(got.Err, ingest.ErrRefused) {
					t.Fatal(got.Err)
				}
			}
			return accepted
		}
		madeUp := func() ingest.Batch { return event(flooded, 0, next, 0) }
		resuming := func() ingest.Batch {
			batch := event(flooded, 0, next, 7)
			batch.Resumes = true
			return batch
		}

		start(5000, madeUp)
		for _, batch := range []func() ingest.Batch{madeUp, resuming} {
			if accepted := start(5000, batch); accepted == 0 || accepted > 100 {
				t.Errorf("%d more producers were let in", accepted)
			}
		}
		if accepted := start(100, func() ingest.Batch { return event(bystander, 0, next, 0) }); accepted != 100 {
			t.Errorf("the other topic took %d of 100 new producers", accepted)
		}
		if got := b.produce(event(flooded, 0, 1, 1)); got.Err != nil {
			t.Errorf("a producer that was under way got %v", got.Err)
		}
	})
}

func TestMadeUpProducersAreBoundedHoweverManyLanesTheyWrite(t *testing.T) {
	const lanes, rounds, perRound, room = 50, 50, 1000, 4096
	for name, laneOf := range map[string]func(round, i int) int{
		"all at once":    func(_, i int) int { return i % lanes },
		"each only once": func(round, _ int) int { return round },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newRig(t).start(1, func(c *ingest.Config, _ *read.Config) { c.ProducerBytes = room * 256 })
				flooded, bystander := b.create("flooded", lanes*lane.Slots), b.create("bystander", 1)
				var next record.ProducerID
				accepted := 0
				for round := range rounds {
					batches := make([]ingest.Batch, perRound)
					for i := range batches {
						next++
						batches[i] = event(flooded, int32(laneOf(round, i)*lane.Slots), next, 0)
					}
					for _, got := range b.submit(batches...)() {
						if got.Err == nil {
							accepted++
						}
					}
				}
				if accepted > 3*room {
					t.Errorf("%d producers were let in, with room for %d", accepted, room)
				}
				if got := b.produce(event(bystander, 0, next+1, 0)); got.Err != nil {
					t.Errorf("a new producer of another lane got %v", got.Err)
				}
				if got := b.produce(event(flooded, 0, 1, 1)); got.Err != nil {
					t.Errorf("a producer that was under way got %v", got.Err)
				}
				time.Sleep(20 * time.Second)
				if got := b.produce(event(flooded, 0, next+2, 0)); got.Err != nil {
					t.Errorf("after the flood, a new producer got %v", got.Err)
				}
			})
		})
	}
}

// A lane that leaves memory makes room for the next flood, and brings its producers back with it.
// See journal/bug-w8-made-up-producers.md.
func TestLanesThatWereFloodedInTurnFitInMemoryTogether(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		const lanes, perLane, room = 10, 4000, 4096
		b := newRig(t).start(1, func(c *ingest.Config, _ *read.Config) { c.ProducerBytes = room * 256 })
		flooded := b.create("flooded", lanes*lane.Slots)
		var next record.ProducerID
		madeUp := func(inLane int) ingest.Batch {
			next++
			return event(flooded, int32(inLane*lane.Slots), next, 0)
		}
		for inLane := range lanes {
			batches := make([]ingest.Batch, perLane)
			for i := range batches {
				batches[i] = madeUp(inLane)
			}
			b.submit(batches...)()
			time.Sleep(5 * time.Minute)
		}
		for inLane := range lanes {
			b.produce(madeUp(inLane))
		}
		if held := b.writer.ProducersInMemory(); held > 4*room {
			verdict = fmt.Errorf("%d producers are in memory, with room for %d", held, room)
		}
	})
	knownbug.Shows(t, verdict)
}
