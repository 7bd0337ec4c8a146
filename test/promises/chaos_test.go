package promises

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestEveryPromiseHoldsUnderFaults(t *testing.T) {
	t.Parallel()
	binary := harness.Binary(t)
	harness.Admit(t)
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: up.Config{
			Binary: binary, Dir: t.TempDir(), FreePorts: true, Seed: 1,
			Brokers: 3, Compactors: 2, Catalogs: 3, Stores: 1, Grace: 10 * time.Second,
		},
		Load: load.Config{Rate: 1000, Producers: 10, Partitions: 100, Duration: 40 * time.Second, Seed: 1},
		// Naming the kinds keeps this seed's schedule as it is when new ones are added.
		Kinds: []chaos.Kind{
			"kill", "drain", "pause", "kill-role", "pause-role", "kill-all", "storm", "store-hang", "store-fail", "empty-disk",
			"old-disk", "isolate", "mute", "deafen", "no-catalog", "no-store", "client-cut", "lost-replies",
		},
		MeanGap: 2 * time.Second, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Summary())
	requireKept(t, report.Report)
	if report.Faults == 0 {
		t.Error("no fault hit anything")
	}
}

func TestRegistryGroupsNewTopicsAndSQLKeepTheirPromisesUnderFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	binary := harness.Binary(t)
	harness.NeedSQL(t)
	harness.Admit(t)
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: up.Config{
			Binary: binary, Dir: t.TempDir(), FreePorts: true, Seed: 2,
			Brokers: 3, Compactors: 1, Catalogs: 3, Stores: 1, Grace: 10 * time.Second,
		},
		Load:    load.Config{Rate: 200, Producers: 10, Partitions: 100, Duration: 30 * time.Second, Seed: 2},
		Kinds:   []chaos.Kind{"kill", "pause", "isolate", "mute", "deafen", "split-catalog", "no-catalog"},
		MeanGap: 2 * time.Second, Witnesses: true, SQLProgram: binary, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Summary())
	requireKept(t, report.Report)
	for _, promise := range []verify.Promise{chaos.Registry, chaos.CommitFence, chaos.Generation, chaos.FreshTopic, chaos.SQL, chaos.TrueAnswer} {
		if report.Witnessed[promise] == 0 {
			t.Errorf("nothing was seen of %q", promise)
		}
	}
}

func TestChangesOfRightsHoldUnderFaults(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	binary := harness.Binary(t)
	harness.Admit(t)
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: up.Config{
			Binary: binary, Dir: t.TempDir(), FreePorts: true, Seed: 3, Secure: true,
			Brokers: 2, Compactors: 1, Catalogs: 1, Stores: 1, Grace: 10 * time.Second,
		},
		Load:    load.Config{Rate: 200, Producers: 10, Partitions: 100, Duration: 20 * time.Second, Seed: 3},
		Kinds:   []chaos.Kind{"kill", "pause", "mute", "deafen", "no-catalog"},
		MeanGap: 2 * time.Second, Longest: 3 * time.Second, Witnesses: true, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Summary())
	requireKept(t, report.Report)
	if report.Witnessed[chaos.Rights] == 0 {
		t.Error("no user's rights were judged")
	}
}
