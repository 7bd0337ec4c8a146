// Package restore loses the whole catalog of a cluster of real processes.
package restore

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// tool prepares a command that works on the catalog and the bucket.
func tool(c *harness.Cluster, args ...string) *exec.Cmd {
	info := c.Info()
	cmd := c.Command(append(args, "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", info.S3.Endpoint)...)
	cmd.Env = append(cmd.Env, "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
	return cmd
}

// restore runs one, waits for the nodes to come back, and returns how to accept it.
func restore(t *testing.T, c *harness.Cluster, args ...string) (account string, accept func()) {
	t.Helper()
	account = harness.Output(t, tool(c, append([]string{"restore", "--quiet-for", "1s"}, args...)...))
	t.Logf("%.600s", account)
	harness.Must(t, c.Up.WaitReady(t.Context()))
	token := regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account)[1]
	return account, func() { harness.Output(t, tool(c, "restore", "--accept", token)) }
}

func objects(c *harness.Cluster, prefix string) map[string]bool {
	names := map[string]bool{}
	for object, err := range c.Store().List(context.Background(), prefix) {
		names[must(object, err).Name] = true
	}
	return names
}

func stream(c *harness.Cluster, topic string) (d harness.Digest) {
	c.Stream(topic, d.Add)
	return d
}

// awaitTable waits until a table holds exactly want.
func awaitTable(t *testing.T, c *harness.Cluster, name string, want harness.Digest) (contents harness.Contents) {
	t.Helper()
	harness.Eventually(t, func() (err error) {
		if contents, err = c.Tables().Read(t.Context(), name); err == nil && contents.Digest != want {
			err = fmt.Errorf("%s holds %v, not %v", name, contents.Digest, want)
		}
		return err
	})
	return contents
}

func awaitRefusal(t *testing.T, c *harness.Cluster, names ...string) {
	t.Helper()
	for _, name := range names {
		harness.Eventually(t, func() error {
			if log := c.Node(name).LogTail(1); !strings.Contains(log, "do not belong together") {
				return fmt.Errorf("%s says: %s", name, log)
			}
			return nil
		})
	}
}

// awaitSweep waits for a whole pass of the sweep, after which the bucket has an image
// from after the call.
func awaitSweep(t *testing.T, c *harness.Cluster) {
	passes := func() float64 { return c.Sum(up.Compactor, "tarn_sweep_passes_total", "kind", "log") }
	before := passes()
	harness.Eventually(t, func() error {
		if passes() < before+2 {
			return errors.New("no whole pass of the sweep yet")
		}
		return nil
	})
}

func acked(feed *harness.Feed) harness.Digest {
	_, digest := feed.Acked()
	return digest
}

// wantRefused fails the test if an event is acknowledged.
func wantRefused(t *testing.T, c *harness.Cluster, topic string) {
	t.Helper()
	client := c.Client(kgo.DisableIdempotentWrite(), kgo.RecordDeliveryTimeout(2*time.Second))
	defer client.Close()
	if client.ProduceSync(t.Context(), &kgo.Record{Topic: topic}).FirstErr() == nil {
		t.Fatal("an event was acknowledged")
	}
}

func register(t *testing.T, c *harness.Cluster, subject, field string) (id int) {
	text := fmt.Sprintf(`{"type":"record","name":"r","fields":[{"name":%q,"type":"long"}]}`, field)
	harness.Eventually(t, func() error {
		registered, err := must(sr.NewClient(sr.URLs(c.Info().Registry))).CreateSchema(t.Context(), subject, sr.Schema{Schema: text})
		id = registered.ID
		return err
	})
	return id
}

func TestAtLevelOneABackupFromBeforeAMergeAndASweepIsRolledForward(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Level: level.Oldest, Compactors: 1, Grace: 2 * time.Second, Flags: map[up.Role][]string{up.Compactor: {"--backup-every", "1h"}}})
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
	saved := acked(orders)
	awaitTable(t, c, "tables.orders", saved)
	awaitTable(t, c, "tables.clicks", acked(clicks))
	awaitSweep(t, c)
	for name := range objects(c, backup.Folder) {
		if strings.HasSuffix(name, ".backup") {
			harness.Must(t, c.Store().Delete(ctx, name)) // so that only the file is left
		}
	}

	// And this is in no table and no root.
	c.Kill("compactor-0")
	before := objects(c, segment.Folder)
	harness.Must(t, orders.Send(40))
	tail := objects(c, segment.Folder)
	maps.DeleteFunc(tail, func(name string, _ bool) bool { return before[name] })
	lost := register(t, c, "lost", "b")

	// The brokers run on through the loss and the restore.
	c.Kill("catalog-0")
	dir, oldDisk := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "old-catalog")
	harness.Must(t, os.Rename(dir, oldDisk))
	c.Restart("catalog-0")
	harness.Must(t, c.Up.Release("compactor-0"))
	awaitRefusal(t, c, "broker-0", "broker-1", "compactor-0")
	account, accept := restore(t, c, "--from", file)
	if want := fmt.Sprintf("orders: %d events in its table, and 0 more", saved.Rows); !strings.Contains(account, want) || strings.Contains(account, "DAMAGE") {
		t.Errorf("the account lacks %q, or tells of damage", want)
	}

	bucket := objects(c, "")
	wantRefused(t, c, "orders")
	if stream(c, "orders") != saved || stream(c, "clicks") != acked(clicks) {
		t.Error("the streams are not what the tables had")
	}
	awaitTable(t, c, "tables.orders", saved)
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

	// A producer of the old epoch carries on where the tables end.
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
	if again, next := register(t, c, "known", "a"), register(t, c, "next", "c"); again != known || next <= lost {
		t.Errorf("schema %d is now %d, and after the lost %d came %d", known, again, lost, next)
	}

	// The lost events' segments outlive newer ones, until they are released.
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

func TestACatalogThatIsPutBackUnderRunningNodesTakesNoWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	feed := c.Feed("orders", 4)
	harness.Must(t, feed.Send(100))
	dir, copied := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "copy")
	c.Kill("catalog-0")
	harness.Must(t, os.CopyFS(copied, os.DirFS(dir)))
	c.Restart("catalog-0")
	harness.Must(t, feed.Send(100))
	awaitTable(t, c, "tables.orders", acked(feed))
	awaitSweep(t, c)

	c.Kill("catalog-0")
	harness.Must(t, errors.Join(os.RemoveAll(dir), os.Rename(copied, dir)))
	c.Restart("catalog-0")
	wantRefused(t, c, "orders")
	awaitRefusal(t, c, "broker-0", "broker-1", "compactor-0")

	_, accept := restore(t, c)
	accept()
	harness.Must(t, feed.Send(100))
	if awaitTable(t, c, "tables.orders", acked(feed)); stream(c, "orders") != acked(feed) {
		t.Error("the stream is not what was acknowledged")
	}
}

func TestAnOverrideNeedsARestoreWhichKeepsWhatIsLeft(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Catalogs: 3}) // with no compactor, all events are in the tail
	feed := c.Feed("orders", 30)
	harness.Must(t, feed.Send(200))
	harness.Must(t, c.Up.WaitReady(t.Context()))

	c.Kill("catalog-0")
	c.Kill("catalog-1")
	harness.Must(t, os.RemoveAll(c.Node("catalog-1").Dir))
	harness.Must(t, c.Up.Release("catalog-1"))
	harness.Eventually(t, func() error {
		response, err := http.Post(c.Node("catalog-1").Admin+"/recovery/override?accept=data-loss", "", nil)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK { // 503 until the node has started
			return errors.New(response.Status)
		}
		return nil
	})
	awaitRefusal(t, c, "broker-0", "broker-1")

	_, accept := restore(t, c)
	if awaitTable(t, c, "live.orders", acked(feed)); stream(c, "orders") != acked(feed) {
		t.Error("the tail is not what was acknowledged")
	}
	c.Run("check")
	accept()
	harness.Must(t, feed.Send(200))
	if stream(c, "orders") != acked(feed) {
		t.Error("the stream does not go on from the tail")
	}
}
