package restore

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func emptyLogStore(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	c.Kill(name)
	for _, file := range must(filepath.Glob(filepath.Join(c.Node(name).Dir, "objects", "*", "*"))) {
		harness.Must(t, os.Remove(file))
	}
	c.Restart(name)
}

func withoutLogBuckets(c *harness.Cluster, args ...string) *exec.Cmd {
	cmd := tool(c, args...)
	cmd.Args = cmd.Args[:len(cmd.Args)-len(c.Info().S3.LogFlags())]
	return cmd
}

func wipeCatalog(t *testing.T, c *harness.Cluster) {
	t.Helper()
	c.Kill("catalog-0")
	harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
	c.Restart("catalog-0")
	awaitRefusal(t, c, workers(c)...)
}

// The last events are known only to segments that missed one log bucket, and another has been emptied since.
func TestAClusterTakesOnLogBucketsAndLosesOneTogetherWithItsCatalog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const topic = "orders"
	var refuses atomic.Bool
	zones := []string{"a", "b", "c"}
	c := harness.Start(t, harness.Options{Brokers: 3, Zones: zones, Detour: refusingLogObjects(t, &refuses)})
	c.CreateTopic(topic, 30)
	h := history{t: t, values: map[place]string{}, acked: map[place]time.Time{}}
	stop := h.flowThrough(c, zones, topic)
	h.awaitAcks([]string{topic})
	c.KillAll()
	c.AddLogStores("fast")
	c.StartAgain()
	h.awaitAcks([]string{topic})

	refuses.Store(true)
	c.Pause("log-store-0")
	harness.Eventually(t, func() error {
		if c.Sum(up.Broker, "tarn_objstore_log_bucket_down", "bucket", c.Info().S3.LogBuckets[0].Bucket) == 0 {
			return errors.New("no broker tells of the hung bucket")
		}
		return nil
	})
	h.awaitAcks([]string{topic})
	wipeCatalog(t, c)
	refuses.Store(false)
	c.Restart("log-store-0")
	emptyLogStore(t, c, "log-store-1")

	without := withoutLogBuckets(c, "restore", "--quiet-for", "1s")
	if out, err := without.CombinedOutput(); err == nil || !strings.Contains(string(out), "--log-buckets") {
		t.Fatalf("a restore without the log buckets: %v: %s", err, out)
	}
	account, accept := restore(t, c)
	if !strings.Contains(account, "NO ACKNOWLEDGED EVENT") {
		t.Error(account)
	}
	accept()
	h.awaitAcks([]string{topic})
	stop()

	c.KillAll()
	c.Resize(3, 1)
	c.StartAgain()
	h.wantEachOnce(c, topic)
}

func TestNoTransactionIsTornOrLostWithALogBucketAndTheCatalog(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, LogStoreProfile: "fast"})
	amidTransfers(t, c, func() {
		// It stays down, as with a lost zone.
		c.Kill("log-store-1")
		wipeCatalog(t, c)
		_, accept := restore(t, c)
		accept()
	})
}

// With two log buckets gone as well, nothing tells of the last events. Their offsets must still not be given out again.
func TestARestoreWithoutTwoLogBucketsSkipsOffsetsAndSaysSo(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	var refuses atomic.Bool
	c := harness.Start(t, harness.Options{Brokers: 1, LogStoreProfile: "fast", Detour: refusingLogObjects(t, &refuses)})
	c.CreateTopic("orders", 1)
	send := func() int64 {
		return must(c.Client().ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("x")}).First()).Offset
	}
	send()
	refuses.Store(true)
	c.Kill("log-store-0")
	lost := send()
	wipeCatalog(t, c)
	refuses.Store(false)
	c.Restart("log-store-0")
	emptyLogStore(t, c, "log-store-1")
	emptyLogStore(t, c, "log-store-2")

	account, accept := restore(t, c)
	if strings.Contains(account, "NO ACKNOWLEDGED EVENT") || !strings.Contains(account, "log buckets have been emptied") {
		t.Error(account)
	}
	accept()
	if next := send(); next <= lost {
		t.Errorf("offset %d is given out after %d", next, lost)
	}
}

func TestLogBucketsAreGivenUpOnlyOnceTablesHaveTheirEvents(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, LogStoreProfile: "fast"})
	moveWithout := func() error {
		out, err := withoutLogBuckets(c, "move", "--old-bucket-gone").CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, out)
		}
		return nil
	}
	c.Kill("compactor-0")
	feed := c.Feed("orders", 3)
	harness.Must(t, feed.Send(30))
	c.Drain("broker-0")
	if err := moveWithout(); err == nil || !strings.Contains(err.Error(), segment.Folder) {
		t.Fatalf("while only the log buckets have some events: %v", err)
	}

	c.Restart("broker-0", "compactor-0")
	awaitTable(t, c, "tables.orders", acked(feed))
	c.Drain("broker-0")
	c.Drain("compactor-0")
	harness.Must(t, moveWithout(), c.Up.Release("broker-0"))
	harness.Eventually(t, func() error {
		if log := c.Node("broker-0").LogTail(1); !strings.Contains(log, "the cluster has no log buckets") {
			return fmt.Errorf("a broker that still has them says: %s", log)
		}
		return nil
	})
}
