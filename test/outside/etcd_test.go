package outside

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// startEtcd runs one member with etcd's defaults, but for flags, and returns its client address.
func startEtcd(t *testing.T, flags ...string) string {
	port := harness.FreePort(t)
	address := fmt.Sprint("127.0.0.1:", port)
	harness.Background(t, exec.Command(harness.Tool(t, "etcd"), append([]string{
		"--data-dir", t.TempDir(), "--listen-peer-urls", fmt.Sprint("http://127.0.0.1:", port+1),
		"--listen-client-urls", "http://" + address, "--advertise-client-urls", "http://" + address,
	}, flags...)...))
	harness.Eventually(t, func() error { return admin.Client{HTTP: http.DefaultClient}.Ready(t.Context(), "http://"+address) })
	return address
}

// One segment has more lanes than one of etcd's transactions may have operations.
func TestEtcdsDefaultLimitsAreEnoughForALargeTopic(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Catalog: []string{startEtcd(t)}})
	feed := c.Feed("wide", 300*lane.Slots)
	harness.Must(t, feed.Send(6000))
	expectAll(t, c, feed, "wide")
	if quota := c.Metrics("broker-0").Sum("tarn_catalog_quota_bytes"); quota != 2<<30 {
		t.Errorf("the alerts would take etcd's default quota for %v", quota)
	}
}

func TestAFullEtcdRefusesEventsAndRaisesTheAlarm(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Catalog: []string{startEtcd(t, "--quota-backend-bytes=1000000")}})
	c.CreateTopic("wide", 100*lane.Slots)
	producer, acked := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DisableIdempotentWrite()), map[[2]int64]bool{}
	harness.Eventually(t, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		var records []*kgo.Record
		for i := range int32(100) {
			records = append(records, &kgo.Record{Topic: "wide", Partition: i * lane.Slots})
		}
		for _, r := range producer.ProduceSync(ctx, records...) {
			if r.Err == nil {
				acked[[2]int64{int64(r.Record.Partition), r.Record.Offset}] = true
			}
		}
		if m := c.Metrics("broker-0"); m.Sum("tarn_catalog_alarms") == 0 || m.Sum("tarn_ingest_failed_batches_total") == 0 {
			return errors.New("no alarm")
		}
		return nil
	})
	if len(acked) == 0 {
		t.Fatal("nothing was acknowledged")
	}
	c.Stream("wide", func(r *kgo.Record) { delete(acked, [2]int64{int64(r.Partition), r.Offset}) })
	if len(acked) > 0 {
		t.Errorf("%d acknowledged events cannot be read", len(acked))
	}
}

// This is the hazard of docs/operate/etcd.md. Members of `tarn catalog` would wait for catalog-0.
func TestEtcdLosesWritesToOneOldDiskAndTheNodesThenStop(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Catalogs: 3, Etcd: true})
	feed := c.Feed("orders", 3)
	harness.Must(t, feed.Send(10))

	disk, old := c.Node("catalog-1").Dir, filepath.Join(c.Dir, "old")
	c.Kill("catalog-2")
	c.Kill("catalog-1")
	harness.Must(t, os.CopyFS(old, os.DirFS(disk)))
	c.Restart("catalog-1")
	harness.Must(t, feed.Send(10))
	expectAll(t, c, feed, "orders")

	c.Kill("catalog-0")
	c.Kill("catalog-1")
	harness.Must(t, errors.Join(os.RemoveAll(disk), os.Rename(old, disk)))
	c.Restart("catalog-1", "catalog-2")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	answer := make(chan error, 1)
	c.Client().Produce(ctx, &kgo.Record{Topic: "orders"}, func(_ *kgo.Record, err error) { answer <- err })
	for _, n := range append(c.Info().Role(up.Broker), c.Info().Role(up.Compactor)...) {
		harness.Eventually(t, func() error {
			if log, _ := os.ReadFile(n.Log); !bytes.Contains(log, []byte("docs/operate/recovery.md")) {
				return fmt.Errorf("%s has not stopped", n.Name)
			}
			return nil
		})
	}
	select {
	case err := <-answer:
		if err == nil {
			t.Error("an event was acknowledged at an offset that another had")
		}
	default:
	}
}

func TestTheGuideHasTheFlagsThatAreTested(t *testing.T) {
	guide, err := os.ReadFile(filepath.Join(harness.Root(t), "docs", "operate", "etcd.md"))
	harness.Must(t, err)
	for _, flag := range up.EtcdFlags {
		if !strings.Contains(string(guide), flag) {
			t.Errorf("docs/operate/etcd.md lacks %s", flag)
		}
	}
}
