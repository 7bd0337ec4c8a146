package outside

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The faults leave out the death of moto, which keeps its objects in memory.
func TestEveryPromiseHoldsUnderFaultsOnMoto(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	binary := harness.Binary(t)
	harness.Admit(t)
	report, err := chaos.Run(t.Context(), chaos.Config{
		Cluster: harness.WithOutside(t, up.Config{
			Binary: binary, Dir: t.TempDir(), FreePorts: true, Brokers: 3, Compactors: 2, Catalogs: 3, Grace: 10 * time.Second,
		}, "moto"),
		Load: load.Config{Rate: 300, Producers: 10, Partitions: 100, Duration: 30 * time.Second, Seed: 1},
		Kinds: []chaos.Kind{
			"kill", "drain", "pause", "kill-role", "kill-all", "isolate", "mute", "deafen", "split-catalog", "no-catalog", "no-store", "lost-replies",
		},
		MeanGap: 2 * time.Second, Longest: 8 * time.Second, Witnesses: true, Progress: t.Output(),
	})
	harness.Must(t, err)
	t.Log("\n" + report.Summary())
	if c := report.Checked; report.Violations > 0 || report.Faults == 0 || report.AckedUnderFaults == 0 || c.ReadBack < report.Acked || c.Tables.ComparedRows < report.Acked {
		t.Errorf("%d violations under %d faults; of %d events, checked %+v", report.Violations, report.Faults, report.Acked, c)
	}
}
