package sequence_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

func TestMadeUpProducersAreSlowedAndTheirLanesOtherTopicIsNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newRig(t).start(1, sequence.Config{ProducerBytes: 1 << 20})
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
				b := newRig(t).start(1, sequence.Config{ProducerBytes: room * 256})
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
// See journal/rationing-producers.md.
func TestLanesThatWereFloodedInTurnFitInMemoryTogether(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		const lanes, perLane, room = 10, 4000, 4096
		b := newRig(t).start(1, sequence.Config{ProducerBytes: room * 256})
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
		if held := b.count("sequencer_producers"); held > 4*room {
			verdict = fmt.Errorf("%d producers are in memory, with room for %d", held, room)
		}
	})
	if verdict != nil {
		t.Error(verdict)
	}
}

func TestLanesThatDoNotFitTogetherAreAllWrittenAndKnowTheirProducers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lanes, perLane, room, rounds = 40, 1000, 4096, 12
		r := newRig(t)
		large := r.start(1, defaults)
		flooded := large.create("flooded", lanes*lane.Slots)
		for inLane := range lanes {
			batches := make([]ingest.Batch, perLane)
			for i := range batches {
				batches[i] = event(flooded, int32(inLane*lane.Slots), record.ProducerID(1+i), 0)
			}
			large.submit(batches...)()
		}
		large.stop()

		b := r.start(2, sequence.Config{ProducerBytes: room * 256, CheckpointEntries: 4})
		for sequence := range int32(rounds) { // the first round repeats what is stored
			batches := make([]ingest.Batch, lanes)
			for inLane := range batches {
				batches[inLane] = event(flooded, int32(inLane*lane.Slots), 1, sequence)
			}
			want := record.Offset(0)
			if sequence > 0 {
				want = record.Offset(perLane + sequence - 1)
			}
			for _, got := range b.submit(batches...)() {
				if got.Err != nil || got.Offset != want {
					t.Fatalf("batch %d of partition %d got offset %d, %v", sequence, got.Partition, got.Offset, got.Err)
				}
			}
			time.Sleep(time.Second)
			synctest.Wait() // at this very instant a band may have its overdraft for a checkpoint
			if held := b.count("sequencer_producers"); held > 3*room {
				t.Fatalf("%d producers are in memory, with room for %d", held, room)
			}
		}
		log := lane.Log{Catalog: r.catalog, Store: r.store}
		for inLane := range int32(lanes) {
			id, _ := flooded.Place(inLane * lane.Slots)
			if must(log.ReadCheckpoint(t.Context(), id)).Position == 0 {
				t.Errorf("lane %d has no checkpoint", inLane)
			}
		}
	})
}

func TestProducersThatAreUnderWayLeaveTheTrickleToNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 4096
		b := newRig(t).start(1, sequence.Config{ProducerBytes: room * 256})
		flooded := b.create("flooded", 1)
		var next record.ProducerID
		flood := func(count int) {
			batches := make([]ingest.Batch, count)
			for i := range batches {
				next++
				batches[i] = event(flooded, 0, next, 0)
			}
			b.submit(batches...)()
		}
		flood(room)
		flood(room + 100)
		synctest.Wait()
		if held := b.count("sequencer_producers"); held <= 2*room {
			t.Fatalf("the flood has left only %d producers", held)
		}
		for sequence := range int32(5) {
			time.Sleep(5 * time.Second)
			b.produce(event(flooded, 0, 1, 1+sequence))
			next++
			if got := b.produce(event(flooded, 0, next, 0)); got.Err != nil {
				t.Errorf("after the flood, a new producer got %v", got.Err)
			}
		}
	})
}

// See journal/rationing-producers.md.
func TestMadeUpProducersThatWriteEveryPartitionFitInMemory(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		const lanes, room = 4, 512
		const brokerBytes = 8 * room * 256
		const partitionBytes = 64 // at least, for a producer's last five batches in one
		b := newRig(t).start(1, sequence.Config{ProducerBytes: room * 256})
		flooded := b.create("flooded", lanes*lane.Slots)
		held := 0
		for producer := range record.ProducerID(room) {
			batches := make([]ingest.Batch, flooded.Partitions)
			for partition := range flooded.Partitions {
				batches[partition] = event(flooded, partition, 1+producer, 0)
			}
			for _, got := range b.submit(batches...)() {
				if got.Err == nil {
					held += partitionBytes
				}
			}
		}
		if held > brokerBytes {
			verdict = fmt.Errorf("producers take %d bytes, of a broker with %d", held, brokerBytes)
		}
	})
	if verdict != nil {
		t.Error(verdict)
	}
}

// Larkfield has 600 producers and 20,000 partitions. This broker has the default memory and
// writes a quarter of them, all scaled down to a fiftieth.
func TestRealProducersThatWriteEveryPartitionAreNotSlowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producers, partitions, producerBytes = 600, 20_000 / 4 / 50, 320 << 20 / 50
		b := newRig(t).start(1, sequence.Config{ProducerBytes: producerBytes})
		orders := b.create("orders", partitions)
		for partition := range orders.Partitions {
			batches := make([]ingest.Batch, producers)
			for i := range batches {
				batches[i] = event(orders, partition, record.ProducerID(1+i), 0)
			}
			for _, got := range b.submit(batches...)() {
				if got.Err != nil {
					t.Fatalf("partition %d: %v", partition, got.Err)
				}
			}
		}
	})
}

// They are all in memory before the first of them widens.
func TestMadeUpProducersCannotGrowOnceTheyAreLetIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 512
		b := newRig(t).start(1, sequence.Config{ProducerBytes: room * 256})
		flooded := b.create("flooded", lane.Slots)
		accepted := 0
		for partition := range flooded.Partitions {
			batches := make([]ingest.Batch, room)
			for i := range batches {
				batches[i] = event(flooded, partition, record.ProducerID(1+i), 0)
			}
			for _, got := range b.submit(batches...)() {
				if got.Err == nil {
					accepted++
				}
			}
		}
		if accepted > 5*room {
			t.Errorf("they have started %d times, with room for %d", accepted, room)
		}
		if got := b.produce(event(flooded, 0, 1, 1)); got.Err != nil {
			t.Errorf("a producer that was under way got %v", got.Err)
		}
	})
}

// A producer that resumes has its state repeated, with a place for each partition in which it asked to.
func TestMadeUpProducersCannotGrowByResuming(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const room = 512
		r := newRig(t)
		b := r.start(1, sequence.Config{ProducerBytes: room * 256})
		flooded := b.create("flooded", lane.Slots)
		for id := record.ProducerID(1); id <= room; id++ {
			must(0, b.produce(event(flooded, 0, id, 0)).Err)
		}
		for id := record.ProducerID(1); id <= room; id++ {
			batches := make([]ingest.Batch, flooded.Partitions)
			for partition := range flooded.Partitions {
				batches[partition] = event(flooded, partition, id, 1)
				batches[partition].Resumes = true
			}
			if got := b.submit(batches...)()[0]; got.Err != nil {
				t.Fatalf("a producer that was under way got %v", got.Err)
			}
		}
		id, _ := flooded.Place(0)
		log := lane.Log{Catalog: r.catalog, Store: r.store}
		checkpoint, entries, err := log.Read(t.Context(), id)
		must(0, err)
		if held := must(log.Restore(t.Context(), id, checkpoint, entries)).Producers(); held > 4*room {
			t.Errorf("they take the memory of %d, with room for %d", held, room)
		}
	})
}
