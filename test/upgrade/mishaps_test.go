package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// unmigrated starts the catalog and the store of a recorded cluster. The store is slow enough for a kill to land between two steps.
func unmigrated(t *testing.T, release string) *harness.Cluster {
	return harness.Start(t, harness.Options{NoBrokers: true, Secure: true, StoreProfile: "standard", Unmigrated: true, Prepare: func(dir string) error {
		return unpack(archiveOf(release), dir)
	}})
}

func TestACatalogThatIsLostInTheMiddleOfAnUpgradeIsRestoredWhole(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for release, line := range map[string]string{"0abc5be": "record the new level", "ed0a052": "are fenced", "ea5e78b": "the pause is over"} {
		t.Run(release, func(t *testing.T) {
			c := unmigrated(t, release)
			killUpgradeAt(t, c, line)
			t.Logf("killed after %q, at the stage %q", line, statusOf(t, c).Stage)

			c.Kill("catalog-0")
			harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
			c.Restart("catalog-0")
			c.SetStoreProfile("none")
			restore(t, c)

			s := serve(t, c)
			s.wantMigratedFrom(releases[release])
			s.wantEverything()
			s.wantNoSecondCopyOfTheRetry()
		})
	}
}

// An operator who regrets an upgrade may well try this. The old catalog knows nothing of the events that came
// since, so its brokers would give their offsets out again, and its compactors would delete them.
func TestAnEarlierReleaseDoesNotServeFromDisksThatAreRolledBackAfterAnUpgrade(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, release := range runnable {
		t.Run(release, func(t *testing.T) {
			c := harness.Start(t, harness.Options{Release: release, Brokers: 1, Compactors: 1, StoreProfile: "none"})
			orders := c.Feed("orders", 2)
			harness.Must(t, orders.Send(10))
			disk, saved := c.Node("catalog-0").Dir, filepath.Join(t.TempDir(), "disk")
			c.Kill("catalog-0")
			harness.Must(t, os.CopyFS(saved, os.DirFS(disk)))
			c.Restart("catalog-0")

			c.Upgrade()
			harness.Must(t, orders.Send(10))

			c.Kill("broker-0")
			c.Kill("compactor-0")
			c.Kill("catalog-0")
			harness.Must(t, os.RemoveAll(disk), os.CopyFS(disk, os.DirFS(saved)))
			c.Restart("catalog-0")
			wantRefusal(t, c, "do not belong together", "upgrade")

			// Its supervisor starts the compactor again and again.
			c.Uninstall("compactor-0")
			from := c.Node("compactor-0").LogSize()
			harness.Must(t, c.Up.Release("compactor-0"))
			harness.Eventually(t, func() error {
				log := string(must(os.ReadFile(c.Node("compactor-0").Log))[from:])
				if strings.Contains(log, "is ready") {
					t.Fatalf("the earlier release has started:\n%s", log)
				}
				if !strings.Contains(log, "do not belong together") {
					return fmt.Errorf("the earlier release has not refused: %s", log)
				}
				return nil
			})
		})
	}
}
