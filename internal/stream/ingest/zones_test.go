package ingest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	zones, zonedLanes, zonedRounds = 3, 8, 40
	zonedPartitions                = zonedLanes * lane.Slots
)

// writeInZones has a broker in each zone write every partition in turn, while a consumer
// reads at the first. It checks what the consumer gets, and returns the commits lost.
func writeInZones(t *testing.T, gets objstore.Hook) (conflicts float64) {
	r := newRig(t)
	var brokers []*broker
	var registries []*prometheus.Registry
	for zone := range zones {
		registry := prometheus.NewRegistry()
		brokers = append(brokers, r.start(uint64(zone), func(w *settings) { w.Registerer = registry }))
		registries = append(registries, registry)
	}
	events := brokers[0].create("events", zonedPartitions)
	brokers[0].store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
		if c.Op != objstore.OpGet {
			return do()
		}
		return gets(ctx, c, do)
	})

	var got [][]string
	var consumer sync.WaitGroup
	consumer.Go(func() {
		got = brokers[0].consume(t, events, slices.Repeat([]int{zones * zonedRounds}, zonedPartitions), roomy)
	})
	var want []string
	for round := range int32(zonedRounds) {
		for zone, b := range brokers {
			must(0, b.topics.Sync(t.Context()))
			var batches []ingest.Batch
			for partition := range int32(zonedPartitions) {
				batches = append(batches, event(events, partition, record.ProducerID(zone+1), round))
			}
			for _, batch := range b.submit(batches...)() {
				must(0, batch.Err)
			}
			want = append(want, value(record.ProducerID(zone+1), round))
			time.Sleep(30 * time.Millisecond)
		}
	}
	consumer.Wait()
	for partition := range got {
		if !slices.Equal(got[partition], want) {
			t.Fatalf("partition %d has %v", partition, got[partition])
		}
	}
	for _, registry := range registries {
		for _, family := range must(registry.Gather()) {
			if family.GetName() == "tarn_ingest_conflicts_total" {
				conflicts += family.Metric[0].Counter.GetValue()
			}
		}
	}
	return conflicts
}

func TestZonesThatTakeTurnsLoseFewCommitsAndReadASegmentOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gets, eager atomic.Int64
		conflicts := writeInZones(t, func(ctx context.Context, c objstore.Call, do func() error) error {
			// How many lease checks begin before an instant PUT ends them is up to the scheduler.
			if !strings.HasPrefix(c.Name, cluster.Folder+"ended/") {
				gets.Add(1)
			}
			if objstore.IsUrgent(ctx) {
				eager.Add(1)
			}
			if err := backoff.Sleep(ctx, 100*time.Millisecond); err != nil {
				return err
			}
			return do()
		})
		const commits, othersSegments = zones * zonedLanes * zonedRounds, (zones - 1) * zonedRounds
		if conflicts > commits/10 {
			t.Errorf("%v of %d commits were lost", conflicts, commits)
		}
		if gets.Load() > othersSegments || eager.Load() < othersSegments*9/10 {
			t.Errorf("%d GETs for %d segments, and %d of them hedged at once", gets.Load(), othersSegments, eager.Load())
		}
	})
}

func TestAConsumerGetsOtherZonesEventsThoughPreloadsFailOrEndOutOfOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeInZones(t, func(ctx context.Context, c objstore.Call, do func() error) error {
			// A lease check that has been given up must end, or it could outlast the test.
			if err := backoff.Sleep(ctx, rand.N(400*time.Millisecond)); err != nil {
				return err
			}
			if rand.N(4) == 0 {
				return fmt.Errorf("%s: %w", c.Name, objstore.ErrInjected)
			}
			return do()
		})
	})
}
