package test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The store must never be gentler than stated. It may be slower only by what the
// machine adds, which is measured alongside on a route that has no profile.
func TestStoreProcessHasTheStatedLatencyAndErrors(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const requests, atOnce = 8000, 100
	c := harness.Start(t, harness.Options{NoBrokers: true})
	if err := c.Store().Put(t.Context(), "probe", make([]byte, 100)); err != nil {
		t.Fatal(err)
	}
	bucket, control := c.Info().S3, c.Node("store-0").Admin+"/healthz"
	keys := aws.Credentials{AccessKeyID: bucket.AccessKey, SecretAccessKey: bucket.SecretKey}
	// net/http would hide a reset of a connection that it had used before.
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	get := func(url string) (took time.Duration, outcome string) {
		request, _ := http.NewRequest(http.MethodGet, url, nil)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		_ = v4.NewSigner().SignHTTP(t.Context(), keys, request, "UNSIGNED-PAYLOAD", "s3", bucket.Region, time.Now())
		begin := time.Now()
		response, err := client.Do(request)
		if err != nil {
			return time.Since(begin), "reset"
		}
		defer response.Body.Close()
		if _, err := io.ReadAll(response.Body); err != nil {
			return time.Since(begin), "reset"
		}
		return time.Since(begin), fmt.Sprint(response.StatusCode)
	}

	var (
		mu                   sync.Mutex
		latencies, overheads []time.Duration
		outcomes             = make(map[string]int)
		group                errgroup.Group
	)
	group.SetLimit(atOnce)
	for i := range requests {
		group.Go(func() error {
			took, outcome := get(bucket.Endpoint + "/" + bucket.Bucket + "/probe")
			var overhead time.Duration
			if i%4 == 0 {
				overhead, _ = get(control)
			}
			mu.Lock()
			defer mu.Unlock()
			latencies = append(latencies, took)
			outcomes[outcome]++
			if overhead > 0 {
				overheads = append(overheads, overhead)
			}
			return nil
		})
	}
	_ = group.Wait()
	slices.Sort(latencies)
	slices.Sort(overheads)
	overhead := 2*overheads[len(overheads)*99/100] + 2*time.Millisecond
	t.Logf("p50 %v, p90 %v, p99 %v, p99.9 %v; outcomes %v; allowing %v for the machine",
		latencies[requests/2], latencies[requests*9/10], latencies[requests*99/100], latencies[requests*999/1000], outcomes, overhead)

	bounds := func(share float64) (low, high int) {
		margin := 4 * math.Sqrt(requests*share*(1-share))
		return int(requests*share - margin), int(math.Ceil(requests*share + margin))
	}
	for _, milliseconds := range []time.Duration{60, 80, 100, 130, 170, 400, 1000, 1500, 3000, 5000} {
		limit := milliseconds * time.Millisecond
		low, high := bounds(s3test.StatedShare(1, limit))
		within, _ := slices.BinarySearch(latencies, limit)
		withOverhead, _ := slices.BinarySearch(latencies, limit+overhead)
		if within > high || withOverhead < low {
			t.Errorf("%d requests took at most %v, and %d at most %v more; want %d to %d", within, limit, withOverhead, overhead, low, high)
		}
	}
	for outcome, share := range map[string]float64{"200": 0.99, "500": 0.0025, "503": 0.0025, "reset": 0.005} {
		if low, high := bounds(share); outcomes[outcome] < low || outcomes[outcome] > high {
			t.Errorf("%d requests ended in %s, want %d to %d", outcomes[outcome], outcome, low, high)
		}
	}
}

func TestStoreKeepsEveryAcknowledgedPutWhileItsNodesFail(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NoBrokers: true, Stores: 3})
	store := c.Store()
	body := func(name string) []byte { return slices.Repeat([]byte(name), 2000) }

	var (
		mu      sync.Mutex
		saved   []string
		writers sync.WaitGroup
		stop    = make(chan struct{})
	)
	stopWriters := sync.OnceFunc(func() { close(stop); writers.Wait() })
	defer stopWriters()
	for writer := range 32 {
		writers.Go(func() {
			for i := 0; ; i++ {
				select {
				case <-stop:
					return
				default:
				}
				if name := fmt.Sprintf("load/%d/%d", writer, i); store.Put(t.Context(), name, body(name)) == nil {
					mu.Lock()
					saved = append(saved, name)
					mu.Unlock()
				}
			}
		})
	}
	progress := func(more int) {
		t.Helper()
		count := func() int { mu.Lock(); defer mu.Unlock(); return len(saved) }
		goal := count() + more
		harness.Eventually(t, func() error {
			if n := count(); n < goal {
				return fmt.Errorf("%d of %d PUTs are done", n, goal)
			}
			return nil
		})
	}
	progress(100)
	c.Kill("store-0")
	progress(10)
	c.Restart("store-0")
	progress(100)
	c.Pause("store-1")
	progress(10)
	c.Resume("store-1")
	progress(100)
	c.KillAll()
	c.StartAgain()
	progress(100)
	stopWriters()

	// Whatever is there is whole, acknowledged or not, and includes all that was.
	listed := make(map[string]bool)
	var readers errgroup.Group
	readers.SetLimit(100)
	for o, err := range store.List(t.Context(), "load/") {
		if err != nil {
			t.Fatal(err)
		}
		listed[o.Name] = true
		readers.Go(func() error {
			if got, err := store.Get(t.Context(), o.Name, objstore.Whole); err != nil || !slices.Equal(got, body(o.Name)) {
				return fmt.Errorf("%s: %d bytes, %v", o.Name, len(got), err)
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		t.Error(err)
	}
	for _, name := range saved {
		if !listed[name] {
			t.Errorf("%s was acknowledged, and is gone", name)
		}
	}
}

// BenchmarkStore drives a store process on the standard profile through the
// hedging client. Give it a count, as in -benchtime 2000x: it fills the disk.
func BenchmarkStore(b *testing.B) {
	for _, size := range []int{16 << 10, 2 << 20} {
		for _, op := range []string{"put", "get"} {
			b.Run(fmt.Sprintf("%s/%dKiB", op, size>>10), func(b *testing.B) {
				c := harness.Start(b, harness.Options{NoBrokers: true})
				store, data := c.Store(), make([]byte, size)
				if err := store.Put(b.Context(), "0", data); err != nil {
					b.Fatal(err)
				}
				before := c.Metrics("store-0")
				latencies := make([]time.Duration, b.N)
				var group errgroup.Group
				group.SetLimit(min(128<<20/size, 512))
				b.SetBytes(int64(size))
				b.ResetTimer()
				for i := range b.N {
					group.Go(func() (err error) {
						begin := time.Now()
						if op == "put" {
							err = store.Put(b.Context(), fmt.Sprint(i), data)
						} else {
							_, err = store.Get(b.Context(), "0", objstore.Range{Length: int64(size)})
						}
						latencies[i] = time.Since(begin)
						return err
					})
				}
				if err := group.Wait(); err != nil {
					b.Fatal(err)
				}
				b.StopTimer()
				after := c.Metrics("store-0")
				perCall := func(metric string) float64 { return (after.Sum(metric) - before.Sum(metric)) / float64(b.N) }
				slices.Sort(latencies)
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "calls/s")
				b.ReportMetric(perCall("tarn_s3_requests_total"), "requests/call")
				b.ReportMetric(1000*perCall("process_cpu_seconds_total"), "store-cpu-ms/call")
				b.ReportMetric(float64(latencies[b.N/2].Milliseconds()), "p50-ms")
				b.ReportMetric(float64(latencies[b.N*99/100].Milliseconds()), "p99-ms")
				b.ReportMetric(float64(latencies[b.N*999/1000].Milliseconds()), "p99.9-ms")
			})
		}
	}
}
