package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/chaos"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestNoDamageReachesAClientOrATable(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, acceptLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("accepting loss: ", acceptLoss), func(t *testing.T) {
			t.Parallel()
			binary := harness.Binary(t)
			harness.Admit(t)
			report, err := chaos.Run(t.Context(), chaos.Config{
				Cluster: up.Config{
					Binary: binary, Dir: t.TempDir(), FreePorts: true, Seed: 4, StoreProfile: "none",
					Brokers: 2, Compactors: 2, Catalogs: 3, Stores: 1, Grace: 10 * time.Second,
					Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries", "32"}},
				},
				Load:    load.Config{Workload: load.JSONOnly, Rate: 500, Producers: 10, Partitions: 100, Duration: 30 * time.Second, Seed: 4},
				Kinds:   []chaos.Kind{"rot-disk", "damaged-disk"},
				Damage:  &chaos.Damage{Every: 200 * time.Millisecond, AcceptLoss: acceptLoss},
				MeanGap: 3 * time.Second, Progress: t.Output(),
			})
			if err != nil {
				t.Fatal(err)
			}
			t.Log("\n" + report.Summary())
			requireKeptBut(t, report.Report, report.Damage.LostEvents)
			if !acceptLoss && report.Damage.LostEvents > 0 {
				t.Errorf("%d events were given up", report.Damage.LostEvents)
			}
			if report.Faults == 0 || report.Damage.Total() == 0 {
				t.Error("nothing was damaged")
			}
		})
	}
}
