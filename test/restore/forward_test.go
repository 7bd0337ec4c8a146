package restore

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func register(t *testing.T, c *harness.Cluster, subject, field string) (id int) {
	text := fmt.Sprintf(`{"type":"record","name":"r","fields":[{"name":%q,"type":"long"}]}`, field)
	harness.Eventually(t, func() error {
		registered, err := must(sr.NewClient(sr.URLs(c.Info().Registry))).CreateSchema(t.Context(), subject, sr.Schema{Schema: text})
		id = registered.ID
		return err
	})
	return id
}

func TestABackupFromBeforeAMergeAndASweepIsRolledForward(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, Grace: 2 * time.Second, Flags: map[up.Role][]string{up.Compactor: {"--backup-every", "1h"}}})
	ctx, admin := t.Context(), kadm.NewClient(c.Client())
	orders := c.Feed("orders", 30)
	harness.StayInOneHour()
	harness.Must(t, orders.Send(300))
	early := awaitTable(t, c, "tables.orders", acked(orders))
	var offsets kadm.Offsets
	offsets.AddOffset("orders", 0, 3, -1)
	harness.Must(t, admin.CommitAllOffsets(ctx, "billing", offsets))
	file := filepath.Join(t.TempDir(), "backup")
	harness.Output(t, tool(c, "backup", "--to", file))

	// All that follows is newer than any backup.
	clicks, known := c.Feed("clicks", 3), register(t, c, "known", "a")
	harness.Must(t, clicks.Send(50))
	stop := orders.Flow(20)
	harness.Eventually(t, func() error {
		if old := early.Files[0].Object; objects(c, old)[old] {
			return errors.New("the first table file is not merged and swept yet")
		}
		return nil
	})
	stop()
	folded := acked(orders)
	awaitTable(t, c, "tables.orders", folded)
	awaitTable(t, c, "tables.clicks", acked(clicks))
	awaitSweep(t, c)
	for name := range objects(c, cataloglog.Folder) {
		if strings.HasSuffix(name, ".backup") {
			harness.Must(t, c.Store().Delete(ctx, name)) // so that only the file is left
		}
	}

	// And this is only in the catalog log.
	c.Kill("compactor-0")
	before := objects(c, segment.Folder)
	harness.Must(t, orders.Send(40))
	saved := acked(orders)
	tail := objects(c, segment.Folder)
	maps.DeleteFunc(tail, func(name string, _ bool) bool { return before[name] })
	last := register(t, c, "last", "b")

	// The brokers run on through the loss and the restore.
	c.Kill("catalog-0")
	dir, oldDisk := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "old-catalog")
	harness.Must(t, os.Rename(dir, oldDisk))
	c.Restart("catalog-0")
	harness.Must(t, c.Up.Release("compactor-0"))
	awaitRefusal(t, c, "broker-0", "broker-1", "compactor-0")
	account, accept := restore(t, c, "--from", file)
	if want := fmt.Sprintf("orders: %d events in its table, and 40 more", folded.Rows); !strings.Contains(account, want) || strings.Contains(account, "DAMAGE") {
		t.Errorf("the account lacks %q, or tells of damage", want)
	}

	bucket := objects(c, "")
	wantRefused(t, c, "orders")
	if stream(c, "orders") != saved || stream(c, "clicks") != acked(clicks) {
		t.Error("the streams are not what was acknowledged")
	}
	awaitTable(t, c, "tables.orders", folded)
	if !maps.Equal(bucket, objects(c, "")) {
		t.Error("the bucket changed while the cluster was read-only")
	}
	awaitTable(t, c, "live.orders", saved)
	for name := range objects(c, "") {
		if !bucket[name] && !strings.Contains(name, "/live/") {
			t.Errorf("a union read wrote %s, which is not part of its answer", name)
		}
	}
	c.Run("check")

	// A producer of the old epoch carries on.
	accept()
	harness.Eventually(t, func() error { _, err := admin.CreateTopic(ctx, 1, -1, nil, "later"); return err })
	harness.Must(t, clicks.Send(50))
	awaitTable(t, c, "tables.clicks", acked(clicks))
	result := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner())).ProduceSync(ctx, &kgo.Record{Topic: "orders", Timestamp: time.UnixMilli(1)})
	saved.Add(must(result.First()))
	awaitTable(t, c, "tables.orders", saved)
	if stream(c, "orders") != saved || stream(c, "clicks") != acked(clicks) {
		t.Error("the streams do not go on from the restored ends")
	}
	if got, _ := must(admin.FetchOffsets(ctx, "billing")).Lookup("orders", 0); got.At != 3 {
		t.Errorf("the group is at %d", got.At)
	}
	if again, next := register(t, c, "known", "a"), register(t, c, "next", "c"); again != known || next <= last {
		t.Errorf("schema %d is now %d, and after %d came %d", known, again, last, next)
	}

	// The segments from before the restore outlive newer ones, until they are released.
	awaitSegments := func(want func(left map[string]bool) bool) (left map[string]bool) {
		harness.Eventually(t, func() error {
			if left = objects(c, segment.Folder); !want(left) {
				return fmt.Errorf("%d segments are left", len(left))
			}
			return nil
		})
		return left
	}
	left := awaitSegments(func(left map[string]bool) bool {
		for name := range left {
			if !bucket[name] {
				return false
			}
		}
		return true
	})
	for name := range tail {
		if !left[name] {
			t.Errorf("%s was swept unasked", name)
		}
	}
	harness.Output(t, tool(c, "restore", "--release-segments"))
	awaitSegments(func(left map[string]bool) bool { return len(left) == 0 })

	// The old catalog comes back, under running nodes.
	c.Kill("catalog-0")
	harness.Must(t, errors.Join(os.RemoveAll(dir), os.Rename(oldDisk, dir)))
	c.Restart("catalog-0")
	wantRefused(t, c, "orders")
	awaitRefusal(t, c, "broker-0", "broker-1", "compactor-0")
}
