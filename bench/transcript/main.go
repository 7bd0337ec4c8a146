// Command transcript measures what the transcript costs a running cluster, and how
// much longer a topic with ack.after.transcript waits for its acknowledgements.
//
// It produces to one topic with the setting and one without, side by side. Run
// `tarn load` beside it for the costs under a real load.
//
//	go run ./bench/transcript -cluster D/cluster.json -duration 60s
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// Each client has one event in flight, so none waits behind another.
	clients = 16
	warmUp  = 3 * time.Second
)

var counters = [][]string{
	{"tarn_backup_images_total", "kind", "transcript"},
	{"tarn_backup_bytes_total", "kind", "transcript"},
	{"tarn_backup_images_total", "kind", "backup"},
	{"tarn_backup_bytes_total", "kind", "backup"},
	{"tarn_backup_read_ranges_total"},
	{"tarn_backup_read_keys_total"},
	{"tarn_backup_read_bytes_total"},
	{"tarn_ingest_records_total"},
	{"tarn_ingest_segments_total"},
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	file := flag.String("cluster", "", "the cluster's cluster.json")
	duration := flag.Duration("duration", time.Minute, "how long to measure")
	flag.Parse()
	info := must(up.ReadInfo(*file))

	var wg sync.WaitGroup
	for _, waits := range []string{"false", "true"} {
		wg.Go(func() {
			times := produce(info, waits, *duration)
			slices.Sort(times)
			at := func(share float64) int64 { return times[int(share*float64(len(times)-1))].Milliseconds() }
			fmt.Printf("%s=%-5s %6d acks: p50 %d ms, p90 %d, p99 %d, max %d\n", topic.AckAfterTranscript, waits, len(times), at(0.5), at(0.9), at(0.99), at(1))
		})
	}
	time.Sleep(warmUp)
	before := scrape(info)
	time.Sleep(*duration)
	after := scrape(info)
	wg.Wait()
	for i, counter := range counters {
		fmt.Printf("%12.2f/s  %v\n", (after[i]-before[i])/duration.Seconds(), counter)
	}
}

// produce returns how long each acknowledgement took.
func produce(info up.Info, waits string, duration time.Duration) (times []time.Duration) {
	ctx, name := context.Background(), fmt.Sprintf("transcript-%s-%d", waits, time.Now().Unix())
	creator := must(kgo.NewClient(kgo.SeedBrokers(info.Kafka...)))
	defer creator.Close()
	must(kadm.NewClient(creator).CreateTopic(ctx, clients, -1, map[string]*string{topic.AckAfterTranscript: &waits}, name))

	var mu sync.Mutex
	var wg sync.WaitGroup
	start := time.Now().Add(warmUp)
	for range clients {
		wg.Go(func() {
			client := must(kgo.NewClient(kgo.SeedBrokers(info.Kafka...), kgo.ProducerLinger(0)))
			defer client.Close()
			for time.Since(start) < duration {
				time.Sleep(rand.N(400 * time.Millisecond)) // or they would fall into step with the flushes
				sent := time.Now()
				must(client.ProduceSync(ctx, &kgo.Record{Topic: name, Value: []byte("event")}).First())
				if sent.After(start) {
					mu.Lock()
					times = append(times, time.Since(sent))
					mu.Unlock()
				}
			}
		})
	}
	wg.Wait()
	return times
}

// scrape sums each counter over the brokers and compactors that answer.
func scrape(info up.Info) []float64 {
	sums := make([]float64, len(counters))
	for _, node := range info.Nodes {
		if node.Role != up.Broker && node.Role != up.Compactor {
			continue
		}
		metrics, err := admin.Client{HTTP: http.DefaultClient}.Scrape(context.Background(), node.Admin)
		if err != nil {
			log.Print(err)
			continue
		}
		for i, counter := range counters {
			sums[i] += metrics.Sum(counter[0], counter[1:]...)
		}
	}
	return sums
}
