package test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

func listBucket(t *testing.T, store objstore.Store, prefix string) (objects []objstore.Object) {
	t.Helper()
	for object, err := range store.List(t.Context(), prefix) {
		if err != nil {
			t.Fatal(err)
		}
		objects = append(objects, object)
	}
	return objects
}

func expectStream(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	var consumed harness.Digest
	c.Stream(topic, func(r *kgo.Record) { consumed.Add(r) })
	if _, acked := feed.Acked(); consumed != acked {
		t.Fatalf("consumed %+v, but %+v was acknowledged", consumed, acked)
	}
}

// startStallingBroker puts a broker in the place of broker-0 that is frozen as
// soon as its first segment is in the store, before it hears so.
func startStallingBroker(t *testing.T, c *harness.Cluster) (broker *os.Process, uploaded <-chan string) {
	info, node := c.Info(), c.Node("broker-0")
	store, err := url.Parse(info.S3.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	var process atomic.Pointer[os.Process]
	segments, proxy := make(chan string, 1), httputil.NewSingleHostReverseProxy(store)
	var first atomic.Pointer[string]
	proxy.ModifyResponse = func(response *http.Response) error {
		object := strings.TrimPrefix(response.Request.URL.Path, "/"+info.S3.Bucket+"/")
		if response.Request.Method == "PUT" && strings.HasPrefix(object, segment.Folder) && first.CompareAndSwap(nil, &object) {
			defer func() { segments <- object }()
			return process.Load().Signal(syscall.SIGSTOP)
		}
		return nil
	}
	door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A hedge would put the swept segment back, and hide a wrong commit.
		if stalled := first.Load(); stalled != nil && r.Method == "PUT" && strings.HasSuffix(r.URL.Path, *stalled) {
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(door.Close)

	c.Kill(node.Name)
	cmd := exec.Command(harness.Binary(t), "broker", "--id=0", "--listen", node.Address, "--http", strings.TrimPrefix(node.HTTP, "http://"),
		"--admin=127.0.0.1:0", "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", door.URL, "--s3-bucket", info.S3.Bucket)
	cmd.Env, cmd.Stderr = append(os.Environ(), "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey), t.Output()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	process.Store(cmd.Process)
	return process.Load(), segments
}

func TestBrokerPausedAcrossASweepCannotCommitWhatWasSwept(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: time.Second, StoreProfile: "none"})
	feed, store := c.Feed("orders", 3), c.Store()
	broker, uploaded := startStallingBroker(t, c)

	sent := make(chan error, 1)
	go func() { sent <- feed.Send(100) }()
	var swept string
	select {
	case swept = <-uploaded:
	case err := <-sent:
		t.Fatalf("the events were answered with no upload: %v", err)
	}
	harness.Eventually(t, func() error {
		if len(listBucket(t, store, swept)) > 0 {
			return fmt.Errorf("%s is not swept", swept)
		}
		return nil
	})
	if err := broker.Signal(syscall.SIGCONT); err != nil {
		t.Fatal(err)
	}
	if err := <-sent; err != nil {
		t.Fatal(err)
	}
	// The broker could serve the stream from its memory, but not the compactor.
	awaitTable(t, c, feed, "tables.orders")
	expectStream(t, c, feed, "orders")
}

func TestBucketEndsUpWithOnlyWhatIsNamed(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 2, Grace: 5 * time.Second})
	feed, doomed, store, tables := c.Feed("orders", 60), c.Feed("doomed", 25), c.Store(), c.Tables()
	stop, stopDoomed := feed.Flow(1000), doomed.Flow(100)
	for _, victim := range []string{"compactor-0", "broker-1", "compactor-1"} {
		_, before := feed.Acked()
		harness.Eventually(t, func() error {
			// Loading leaves tail files behind. It may fail while a broker starts.
			table, err := tables.Load(t.Context(), "live.orders")
			if s := table.Metadata.Current(); err == nil && (s == nil || s.Summary.Rows-s.Summary.AddedRows < before.Rows+5000) {
				err = fmt.Errorf("too little is committed: %+v", s)
			}
			return err
		})
		c.Restart(victim)
	}
	stop()
	stopDoomed()
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	if _, err := kadm.NewClient(c.Client()).DeleteTopic(ctx, "doomed"); err != nil {
		t.Fatal(err)
	}

	harness.Eventually(t, func() error {
		table, err := tables.Load(t.Context(), "tables.orders")
		if err != nil || len(table.Metadata.Snapshots) != 1 {
			return fmt.Errorf("%d snapshots (%v)", len(table.Metadata.Snapshots), err)
		}
		contents, err := tables.Scan(t.Context(), table.Metadata.Current())
		if _, acked := feed.Acked(); err != nil || contents.Digest != acked {
			return fmt.Errorf("the table holds %+v of %+v (%v)", contents.Digest, acked, err)
		}
		var total int64
		heads, checkpoints := 0, 0
		for _, object := range listBucket(t, store, "") {
			total += object.Size
			switch name := object.Name; {
			case slices.Contains(contents.Objects, name), strings.HasSuffix(table.Location, name), strings.HasPrefix(name, cluster.Folder):
			case strings.HasPrefix(name, snapshot.Root+table.Metadata.UUID+"/index/"):
				heads += strings.Count(name, ".head")
			case strings.HasPrefix(name, lane.Folder):
				checkpoints++
			default:
				return fmt.Errorf("nothing names %s", name)
			}
		}
		// The topic has three lanes, and no producer has been idle long enough to turn cold.
		if files := table.Metadata.Current().Summary.Bytes; heads != 1 || checkpoints > 3 || total > files*105/100 {
			return fmt.Errorf("%d index heads, %d checkpoints, and %d bytes for %d of table files", heads, checkpoints, total, files)
		}
		return nil
	})
	c.Restart("broker-0", "broker-1")
	expectStream(t, c, feed, "orders")
}
