package promises

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAnUpgradeWithARollbackAndKillsFailsNoProduce(t *testing.T) {
	tier.Slow(t)
	oldest := harness.Tool(t, "tarn-0abc5be")
	t.Parallel()
	binary := harness.Binary(t)
	harness.Admit(t)
	const duration = 2 * time.Minute
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: up.Config{
			Binary: binary, Dir: t.TempDir(), FreePorts: true, Seed: 4,
			Brokers: 4, Compactors: 2, Catalogs: 3, Stores: 1, Grace: 10 * time.Second,
		},
		UpgradeFrom: oldest,
		Load:        load.Config{Rate: 500, Producers: 10, Partitions: 100, Duration: duration, Seed: 4},
		Kinds:       []chaos.Kind{"kill"},
		MeanGap:     3 * time.Second, Longest: 2 * time.Second, Witnesses: true, Progress: t.Output(),
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Summary())
	requireKept(t, report.Report)
	if report.Faults == 0 || report.UpgradedAtS == nil {
		t.Errorf("%d faults hit, and the upgrade ended at %v", report.Faults, report.UpgradedAtS)
	}
}
