package restore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A witness produces to one topic and consumes it, and remembers every offset that it is told.
type witness struct {
	t     *testing.T
	sent  atomic.Int64
	acked atomic.Int64

	mu   sync.Mutex
	told map[[2]int64]string
}

const (
	witnessed = "witnessed"
	// witnessedPartitions are of two bands.
	witnessedPartitions = 340
)

func newWitness(t *testing.T, c *harness.Cluster) *witness {
	t.Helper()
	c.CreateTopic(witnessed, witnessedPartitions)
	return &witness{t: t, told: map[[2]int64]string{}}
}

func (w *witness) note(r *kgo.Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := [2]int64{int64(r.Partition), r.Offset}
	if earlier, told := w.told[at]; told && earlier != string(r.Value) {
		w.t.Errorf("partition and offset %v have event %s, and have had %s", at, r.Value, earlier)
	}
	w.told[at] = string(r.Value)
}

// flow goes on until stop is called or the test ends. Its one producer retries for all that time.
func (w *witness) flow(c *harness.Cluster) (stop func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	// On its defaults franz-go can wait minutes for a broker that is paused, although the others no longer list that.
	client := c.Client(kgo.MaxBufferedRecords(2000), kgo.ConsumeTopics(witnessed), kgo.RequestTimeoutOverhead(time.Second))
	var running sync.WaitGroup
	running.Go(func() {
		pace := time.NewTicker(time.Millisecond)
		defer pace.Stop()
		for ; ctx.Err() == nil; <-pace.C {
			value := fmt.Append(nil, w.sent.Add(1))
			client.Produce(ctx, &kgo.Record{Topic: witnessed, Key: value, Value: value}, func(r *kgo.Record, err error) {
				if err == nil {
					w.note(r)
					w.acked.Add(1)
				}
			})
		}
		client.Close()
	})
	running.Go(func() {
		for ctx.Err() == nil {
			client.PollFetches(ctx).EachRecord(w.note)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	w.t.Cleanup(stop)
	return stop
}

// awaitAcks waits for those of events that have yet to be sent.
func (w *witness) awaitAcks() {
	w.t.Helper()
	wanted := w.sent.Load() + 300
	harness.Eventually(w.t, func() error {
		if acked := w.acked.Load(); acked < wanted {
			return fmt.Errorf("%d events are acknowledged, of %d", acked, wanted)
		}
		return nil
	})
}

// check fails the test unless c has every event that anybody was told of, at its offset, and none twice.
func (w *witness) check(c *harness.Cluster) {
	w.t.Helper()
	kept := map[string]bool{}
	var streamed harness.Digest
	c.Stream(witnessed, func(r *kgo.Record) {
		if kept[string(r.Value)] {
			w.t.Errorf("event %s is stored twice", r.Value)
		}
		kept[string(r.Value)] = true
		w.note(r)
		streamed.Add(r)
	})
	w.mu.Lock()
	defer w.mu.Unlock()
	if lost := len(w.told) - int(streamed.Rows); lost != 0 {
		w.t.Errorf("%d of %d events are not where they were acknowledged or consumed", lost, len(w.told))
	}
	c.Run("check")
}

// A logObjectDam stands between the nodes and the store. While it is shut, it fails the PUTs of log objects and marks.
type logObjectDam struct {
	t      *testing.T
	shutAt atomic.Pointer[time.Time] // nil while it is open
	once   sync.Once
	proxy  *httptest.Server
}

// stampsHeldFor is how long a dam also fails numbered stamps, of which one goes beside each log object and would
// call for a restore. It has an end, since a broker that begins to write cannot acknowledge without one.
const stampsHeldFor = 15 * time.Second

func (d *logObjectDam) holdsBack(r *http.Request) bool {
	shutAt := d.shutAt.Load()
	if shutAt == nil || r.Method != http.MethodPut {
		return false
	}
	if strings.Contains(r.URL.Path, "/chains/stamps/") {
		return time.Since(*shutAt) < stampsHeldFor
	}
	return strings.Contains(r.URL.Path, "/backups/") || strings.Contains(r.URL.Path, "/cluster/")
}

func (d *logObjectDam) detour(_, to, address string) string {
	if to != "store-0" {
		return address
	}
	d.once.Do(func() {
		store := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address})
		store.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
		d.proxy = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if d.holdsBack(r) {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			store.ServeHTTP(w, r)
		}))
		d.t.Cleanup(d.proxy.Close)
	})
	return d.proxy.Listener.Addr().String()
}

// shutUntil keeps the dam shut until open is called. It opens sooner if the era ends, as it
// may on a machine that stalls: nothing is acknowledged in the next until a log object has that.
func (d *logObjectDam) shutUntil(cat catalog.Reader) (open func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	now := must(cat.Read(ctx, catalog.Latest)).Revision
	d.shutAt.Store(new(time.Now()))
	var watching sync.WaitGroup
	watching.Go(func() {
		_ = cat.Watch(ctx, catalog.Key(cluster.EraKey), now, func([]catalog.Change) {
			d.t.Log("a new era has begun before the rollback, so log objects are let through")
			cancel()
		})
		d.shutAt.Store(nil)
	})
	d.t.Cleanup(watching.Wait)
	return cancel
}

// A rollback replaces the disk of a catalog under load with a copy, since which events have been acknowledged.
type rollback struct {
	harness.Options
	// unrecorded keeps the bucket from getting any log object or mark after the copy, so that only claims tell of those events.
	unrecorded bool
	// paused sleep from before the copy until the catalog is back. killed die with the catalog. Any others keep running.
	paused, killed []string
}

func TestNoEventIsLostWhenTheCatalogIsRolledBackUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	two := harness.Options{Compactors: 1}
	for name, p := range map[string]rollback{
		"all nodes start again":             {Options: two, unrecorded: true, killed: []string{"broker-0", "broker-1", "compactor-0"}},
		"a broker was paused":               {Options: two, unrecorded: true, paused: []string{"broker-0"}, killed: []string{"broker-1", "compactor-0"}},
		"the other broker was paused":       {Options: two, unrecorded: true, paused: []string{"broker-1", "compactor-0"}, killed: []string{"broker-0"}},
		"all nodes keep running":            {Options: two, unrecorded: true},
		"paused, and there are log objects": {Options: two, paused: []string{"broker-0"}, killed: []string{"broker-1", "compactor-0"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p.run(t)
		})
	}
}

func (p rollback) run(t *testing.T) {
	t.Helper()
	dam := &logObjectDam{t: t}
	p.Detour = dam.detour
	c := harness.Start(t, p.Options)
	w := newWitness(t, c)
	stop := w.flow(c)
	w.awaitAcks()

	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Prefix: "/tarn/"}))
	defer cat.Close()
	openDam := func() {}
	if p.unrecorded {
		openDam = dam.shutUntil(cat)
	}
	for _, name := range p.paused {
		c.Pause(name)
	}
	w.awaitAcks()
	dir, copied := c.Node("catalog-0").Dir, filepath.Join(c.Dir, "copy")
	c.Pause("catalog-0")
	harness.Must(t, os.CopyFS(copied, os.DirFS(dir)))
	c.Resume("catalog-0")
	w.awaitAcks()

	for _, name := range append(p.killed, "catalog-0") {
		c.Kill(name)
	}
	openDam()
	harness.Must(t, errors.Join(os.RemoveAll(dir), os.Rename(copied, dir)))
	c.Restart("catalog-0")
	for _, name := range p.paused {
		c.Resume(name)
	}
	if len(p.paused) > 0 {
		goOnOrRestore(t, c, w, p.killed) // with no help from a node that starts
	}
	for _, name := range p.killed {
		harness.Must(t, c.Up.Release(name))
	}
	goOnOrRestore(t, c, w, nil)

	harness.Must(t, c.Up.WaitReady(t.Context()))
	w.awaitAcks()
	stop()
	w.check(c)
}

// goOnOrRestore waits until the cluster has acknowledged new events, or has sealed its catalog. Either is right: a term
// may have begun since the copy, which seals it. A restore needs all nodes, so it starts those that are down.
func goOnOrRestore(t *testing.T, c *harness.Cluster, w *witness, down []string) {
	t.Helper()
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Prefix: "/tarn/"}))
	defer cat.Close()
	wanted := w.sent.Load() + 1
	var refused bool
	harness.Eventually(t, func() error {
		seal, err := catalog.Get(t.Context(), cat, cluster.SealKey)
		// A node that is starting refuses an old catalog without sealing it.
		refused = string(seal.Value) == cluster.SealLost || strings.Contains(c.Node("broker-0").LogTail(1), "do not belong together")
		if !refused && w.acked.Load() < wanted {
			return errors.Join(err, errors.New("the cluster has neither gone on nor stopped"))
		}
		return nil
	})
	t.Logf("needs a restore: %v", refused)
	if !refused {
		return
	}
	for _, name := range down {
		harness.Must(t, c.Up.Release(name))
	}
	_, accept := restore(t, c)
	accept()
}

// The old cluster is frozen while the restore looks for signs of life, as when its site is cut off.
func TestARestoreHasAllThatALivingOldClusterTellsAnybody(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, thawsEarly := range map[string]bool{"it wakes as the restore begins": true, "it wakes after the restore": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old := harness.Start(t, harness.Options{})
			w := newWitness(t, old)
			stop := w.flow(old)
			w.awaitAcks()
			site := []string{"broker-0", "broker-1", "catalog-0"}
			for _, name := range site {
				old.Pause(name)
			}
			thaw := sync.OnceFunc(func() {
				for _, name := range site {
					old.Resume(name)
				}
			})

			fresh := harness.Start(t, harness.Options{NoBrokers: true, Bucket: old.Info().S3})
			var account strings.Builder
			restoring := tool(fresh, "restore", "--quiet-for", "2s")
			restoring.Stdout = &account
			restoring.Stderr = &account
			harness.Must(t, restoring.Start())
			if thawsEarly {
				harness.Eventually(t, func() error {
					if len(objects(old, cluster.Folder+"ended/")) == 0 {
						return errors.New("the restore has not ended the epoch")
					}
					return nil
				})
				thaw()
			}
			if err := restoring.Wait(); err != nil {
				t.Fatal(err, account.String())
			}
			thaw()
			awaitRefusal(t, old, "broker-0", "broker-1")
			stop()

			harness.Output(t, tool(fresh, "restore", "--accept", regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account.String())[1]))
			fresh.KillAll()
			fresh.Resize(1, 0)
			fresh.StartAgain()
			w.check(fresh)
		})
	}
}
