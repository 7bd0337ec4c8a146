package restore

import (
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

func TestACopyOfTheBucketIsUsedOnlyAfterAMoveThatFindsEveryObject(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	ctx, info := t.Context(), c.Info()
	feed := c.Feed("orders", 4)
	harness.Must(t, feed.Send(100))
	file := awaitTable(t, c, "tables.orders", acked(feed)).Files[0].Object
	c.Drain("compactor-0")
	harness.Must(t, feed.Send(100))
	c.Drain("broker-0")

	// The copy has another name and a store of its own, and lacks the first table file or what that was merged into.
	target := info.S3
	target.Bucket = "elsewhere"
	target.Endpoint = fmt.Sprint("http://127.0.0.1:", harness.FreePort(t))
	target.Endpoints = []string{target.Endpoint}
	command := func(args ...string) *exec.Cmd {
		cmd := c.Command(args...)
		cmd.Env = append(cmd.Env, "TARN_S3_ACCESS_KEY="+target.AccessKey, "TARN_S3_SECRET_KEY="+target.SecretKey)
		return cmd
	}
	onCopy := func(args ...string) *exec.Cmd {
		return command(append(args, "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", target.Endpoint, "--s3-bucket", target.Bucket)...)
	}
	store := []string{"store", "--dir", t.TempDir(), "--store-id", "copy", "--admin", "127.0.0.1:0", "--profile", "none", "--bucket", target.Bucket}
	harness.Output(t, command(append(store, "--format")...))
	harness.Background(t, command(append(store, "--listen", strings.TrimPrefix(target.Endpoint, "http://"))...))
	copied := must(objstore.NewS3(ctx, target.Config()))
	copyAllBut := func(folder string) {
		for name := range objects(c, "") {
			if path.Dir(name) != folder {
				harness.Must(t, copied.Put(ctx, name, must(c.Store().Get(ctx, name, objstore.Whole))))
			}
		}
	}
	copyAllBut(path.Dir(file))

	log := must(os.Create(filepath.Join(t.TempDir(), "log")))
	t.Cleanup(func() { harness.Must(t, log.Close()) })
	address := c.Node("broker-0").Address
	broker := onCopy("broker", "--id", "0", "--listen", address, "--advertise", address, "--http", "127.0.0.1:0", "--admin", "127.0.0.1:0")
	broker.Stderr = log
	harness.Background(t, broker)
	harness.Eventually(t, func() error {
		if said := string(must(os.ReadFile(log.Name()))); !strings.Contains(said, "run `tarn move`") {
			return fmt.Errorf("the broker on the copy says: %s", said)
		}
		return nil
	})

	if said, err := onCopy("move").CombinedOutput(); err == nil || !strings.Contains(string(said), path.Dir(file)) {
		t.Fatalf("a move to an unfinished copy ended with %v: %s", err, said)
	}
	c.Run("check", "--depth", "files") // the original is still the cluster's

	copyAllBut("")
	harness.Output(t, onCopy("move"))
	harness.Must(t, feed.Send(100))
	if stream(c, "orders") != acked(feed) {
		t.Error("the stream is not what was acknowledged")
	}
	harness.Output(t, onCopy("repair", "--dry-run"))
	harness.Output(t, onCopy("check", "--depth", "files"))
	restore := tool(c, "restore", "--catalog-prefix", "/empty/", "--quiet-for", "1s")
	if said, err := restore.CombinedOutput(); err == nil || !strings.Contains(string(said), "has taken the cluster to another bucket") {
		t.Fatalf("a restore from the original ended with %v: %s", err, said)
	}
	harness.Must(t, c.Up.Release("compactor-0"))
	awaitRefusal(t, c, "compactor-0")

	// The way back is the same, and a node that is only paused does not bar it.
	c.Kill("compactor-0")
	harness.Must(t, broker.Process.Signal(syscall.SIGSTOP))
	for object, err := range copied.List(ctx, "") {
		harness.Must(t, err, c.Store().Put(ctx, object.Name, must(copied.Get(ctx, object.Name, objstore.Whole))))
	}
	harness.Output(t, tool(c, "move"))

	// Now the catalog knows of no original that could be marked.
	if said, err := tool(c, "move").CombinedOutput(); err == nil || !strings.Contains(string(said), "--old-bucket-gone") {
		t.Fatalf("a move that marked no original ended with %v: %s", err, said)
	}
	harness.Output(t, tool(c, "move", "--old-bucket-gone"))
	c.Run("check", "--depth", "files")
}
