package sim

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/lab/keyed"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/tier"
)

func TestCompactionKeepsEachKeysLastEvent(t *testing.T) {
	tier.Slow(t)
	total := runSeeds(t, func(seed uint64) *scenario {
		s := newScenario(seed)
		s.Compaction = true
		if seed%3 == 0 {
			s.DamageEvery = 300 * time.Millisecond
		}
		return s
	})
	for _, what := range []string{"holes compacted", "replays of a compacted topic"} {
		if total[what] == 0 {
			t.Errorf("no run had any %s", what)
		}
	}
}

// addCompaction updates a compacted topic beside the load, under the same faults.
func (w *world) addCompaction(ctx context.Context, config *load.Config) (stop func()) {
	random := rand.New(rand.NewPCG(w.Seed, 4))
	run := must(keyed.Start(ctx, keyed.Config{
		Kafka: config.Kafka, Dial: config.Dial, Iceberg: config.Iceberg, HTTP: config.HTTP,
		Topic: "accounts", Partitions: pick[int32](random, 1, 3, 24), Keys: pick(random, 24, 100, 400), Rate: 15, Seed: w.Seed,
		HotKeys: random.IntN(3) == 0, TombstoneShare: pick(random, 0.1, 0.4),
		MinLag: pick(random, 0, 0, 15*time.Second), TombstoneRetention: pick(random, time.Second, 30*time.Second),
		AwaitTombstones: true, ReplayEvery: 2 * time.Second, StallTimeout: 3 * time.Minute, MayForget: config.MayForget, Violate: w.violate,
	}))
	torment, settle := config.During, config.BeforeReadBack
	config.During = func(traffic context.Context) {
		var updating sync.WaitGroup
		defer updating.Wait()
		updating.Go(func() { run.Drive(traffic) })
		torment(traffic)
	}
	config.BeforeReadBack = func() {
		w.count("replays of a compacted topic", run.Conclude(ctx).Replays)
		settle()
	}
	return run.Close
}
