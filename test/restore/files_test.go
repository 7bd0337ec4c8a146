package restore

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The catalog is lost together with all its log objects, and the only backup is from before a merge, a sweep and a topic.
func TestARestoreFromAnOldFileBringsBackAllThatTheTablesHave(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 2 * time.Second})
	ctx := t.Context()
	orders := c.Feed("orders", 30)
	harness.StayInOneHour()
	harness.Must(t, orders.Send(300))
	early := awaitTable(t, c, "tables.orders", acked(orders))
	file := filepath.Join(t.TempDir(), "backup")
	harness.Output(t, tool(c, "backup", "--to", file))

	clicks := c.Feed("clicks", 3)
	harness.Must(t, clicks.Send(50))
	stop := orders.Flow(20)
	harness.Eventually(t, func() error {
		if old := early.Files[0].Object; objects(c, old)[old] {
			return errors.New("the first table file is not merged and swept yet")
		}
		return nil
	})
	stop()
	awaitTable(t, c, "tables.orders", acked(orders))
	ofClicks := awaitTable(t, c, "tables.clicks", acked(clicks)).Files[0].Object

	for _, name := range []string{"broker-0", "compactor-0", "catalog-0"} {
		c.Kill(name)
	}
	for _, store := range c.Info().Role(up.Store) { // an outside store has no nodes
		c.Restart(store.Name) // or a log object that a killed node had sent could land after the others are deleted
	}
	harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
	harness.Must(t, c.Store().Delete(ctx, slices.Collect(maps.Keys(objects(c, cataloglog.Folder)))...))
	c.Restart("catalog-0")
	harness.Must(t, c.Up.Release("broker-0"), c.Up.Release("compactor-0"))
	if left := objects(c, cataloglog.Folder); len(left) > 0 {
		t.Fatalf("the file is not the only backup: the bucket has %v", left)
	}
	account, accept := restore(t, c, "--from", file, "--unknown-topics", "revive")
	recovered := "tarn_recovered_" + strings.Split(ofClicks, "/")[1]
	if strings.Contains(account, "DAMAGE") || !strings.Contains(account, recovered) {
		t.Errorf("the account tells of damage, or lacks %s:\n%s", recovered, account)
	}
	accept()

	if stream(c, "orders") != acked(orders) || stream(c, recovered) != acked(clicks) {
		t.Error("the streams are not what was acknowledged")
	}
	awaitTable(t, c, "tables."+recovered, acked(clicks))
	want := acked(orders)
	client := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()))
	want.Add(must(client.ProduceSync(ctx, &kgo.Record{Topic: "orders", Timestamp: time.UnixMilli(1)}).First()))
	awaitTable(t, c, "tables.orders", want)
	c.Run("check")

	// The segments from before stay until they are released.
	harness.Output(t, tool(c, "restore", "--release-segments"))
	harness.Eventually(t, func() error {
		if left := objects(c, segment.Folder); len(left) > 0 {
			return fmt.Errorf("%d segments are left", len(left))
		}
		return nil
	})
	c.Run("check")
}
