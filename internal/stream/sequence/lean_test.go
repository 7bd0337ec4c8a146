package sequence_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/sequence"
)

// produceCrowd sends one batch to each partition, each from a producer of its own.
func (b *broker) produceCrowd(to *topic.Topic, sequence int32) {
	var batches []ingest.Batch
	for partition := range to.Partitions {
		batches = append(batches, event(to, partition, record.ProducerID(100+partition), sequence))
	}
	for _, got := range b.submit(batches...)() {
		must(0, got.Err)
	}
}

func (b *broker) countSegmentReads() *atomic.Int32 {
	reads := new(atomic.Int32)
	b.before(objstore.OpGet, segment.Folder, func(context.Context) error {
		reads.Add(1)
		return nil
	})
	return reads
}

func TestABandThatIsNeverQuietCheckpointsALeanEntryWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		a := r.start(1, defaults)
		orders := a.create("orders", 300)
		a.produceCrowd(orders, 0)
		log := lane.Log{Catalog: r.catalog}
		lean := must(log.ReadNewest(t.Context(), 0))
		for sequence := range int32(14) {
			time.Sleep(5 * time.Second)
			must(0, a.produce(event(orders, 0, 7, sequence)).Err)
		}
		if at := must(log.ReadCheckpoint(t.Context(), 0)).Position; lean.Pointer == nil || at < lean.Position || a.count("ingest_checkpoints_total") != 1 {
			t.Errorf("after %d checkpoints the lane's is at %d", a.count("ingest_checkpoints_total"), at)
		}
	})
}

func TestASequencerReadsNoClaimOfItsOwnAndATakeoverEachTrailerOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rounds = 20
		r := newRig(t)
		a := r.start(1, sequence.Config{LeanFrom: 1, CheckpointEntries: 4})
		orders := a.create("orders", 3*lane.BandLanes*lane.Slots)
		reads := a.countSegmentReads()
		for sequence := range int32(rounds) {
			a.produceCrowd(orders, sequence)
		}
		if reads.Load() > 0 || a.count("ingest_checkpoints_total") < 6 {
			t.Errorf("%d checkpoints took %d reads of segments", a.count("ingest_checkpoints_total"), reads.Load())
		}
		a.stop()

		b := r.start(2, sequence.Config{LeanFrom: 1})
		for sequence := range int32(rounds) {
			b.produceCrowd(orders, rounds+sequence)
		}
		b.stop()
		trailers := map[string]bool{}
		for band := range lane.Band(3) {
			stored := must(lane.Log{Catalog: r.catalog}.ReadBand(t.Context(), band))
			for _, e := range stored.Checkpoints[0].After(band.FirstLane().In(stored.Entries)) {
				if e.Pointer != nil {
					trailers[e.Pointer.Trailer.Object] = true
				}
			}
		}

		c := r.start(3, defaults)
		reads = c.countSegmentReads()
		c.produceCrowd(orders, 2*rounds)
		if int(reads.Load()) != len(trailers) || len(trailers) < rounds {
			t.Errorf("48 lanes read %d trailers %d times", len(trailers), reads.Load())
		}
	})
}
