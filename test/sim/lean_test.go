package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/tier"
)

// Other runs have too few batches for an entry to be lean. In these all are, sequencers fail often, and some lose the whole catalog.
func TestPromisesHoldWithLeanEntries(t *testing.T) {
	tier.Slow(t)
	total := runSeeds(t, func(seed uint64) *scenario {
		s := newScenario(seed)
		s.LeanFrom = 1
		s.Brokers = 3
		s.Duration = time.Minute
		s.faults = slices.Concat(s.faults, slices.Repeat(sequencingFaults, 1+len(s.faults)/len(sequencingFaults)))
		if seed%2 == 0 {
			s.Workload = load.Spray
			s.LoseCatalogAt = between(rand.New(rand.NewPCG(seed, 3)), 10*time.Second, 35*time.Second)
		}
		return s
	})
	if total["lean entries"] == 0 && *seeds >= 2 && *until == "" {
		t.Error("no entry was lean")
	}
}

func TestNoDamageGivesAWrongAnswerWithLeanEntries(t *testing.T) {
	tier.Slow(t)
	runSeeds(t, func(seed uint64) *scenario {
		const toALostClaim = 24 // seed 28 loses one, and then every broker, in most runs
		s := withDamage(seed + toALostClaim)
		s.LeanFrom = 1
		return s
	})
}
