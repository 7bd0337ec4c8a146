// Command backlog measures the nodes' memory through the longest outage of the
// compactors that a cluster allows, and while the tables catch up afterwards.
//
// It writes to every lane in every flush, with the compactors stopped, until
// producers are refused. What a backlog costs follows its entries and not its
// hours, so brokers flush faster than usual, and events are tiny. It takes about
// an hour, six cores and 20 GB of disk.
//
//	make build && go run ./bench/backlog -dir /var/tmp/backlog
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
)

const (
	topic          = "backlog"
	lanePartitions = 20
	// One client has too few requests in flight to reach every flush.
	clients     = 8
	flushEvery  = 40 * time.Millisecond
	reportEvery = time.Minute
	// Producers count as refused once nothing has been acknowledged for this long.
	refusedAfter = 20 * time.Second
)

var compactors = []string{"compactor-0", "compactor-1"}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

type run struct {
	cluster *up.Cluster
	acked   atomic.Int64
}

func main() {
	dir := flag.String("dir", "", "a new folder for the cluster")
	tarn := flag.String("tarn", "bin/tarn", "the program")
	lanes := flag.Int("lanes", 1000, "lanes to write")
	longest := flag.Duration("longest", 90*time.Minute, "end the outage after this long, even if nothing is refused")
	flag.Parse()

	ctx := context.Background()
	flush := flushEvery.String()
	r := &run{cluster: must(up.Start(ctx, up.Config{
		Binary: *tarn, Dir: *dir, FreePorts: true, Brokers: 2, Compactors: len(compactors), Grace: time.Minute,
		Flags: map[up.Role][]string{up.Broker: {"--flush-after", flush, "--min-flush-after", flush}},
	}))}
	defer r.cluster.Stop()

	for _, name := range compactors {
		check(r.cluster.Hold(name))
	}
	r.produceUntilRefused(ctx, *lanes, *longest)
	for _, name := range compactors {
		check(r.cluster.Release(name))
	}
	r.awaitTable()
}

func (r *run) produceUntilRefused(ctx context.Context, lanes int, longest time.Duration) {
	var producers []*kgo.Client
	for range clients {
		client := must(kgo.NewClient(kgo.SeedBrokers(r.cluster.Info().Kafka...), kgo.DefaultProduceTopic(topic),
			kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression())))
		defer client.Close()
		producers = append(producers, client)
	}
	must(kadm.NewClient(producers[0]).CreateTopic(ctx, int32(lanes*lanePartitions), 1, nil, topic))

	var lastAck atomic.Int64
	lastAck.Store(time.Now().UnixNano())
	count := func(_ *kgo.Record, err error) {
		if err == nil {
			r.acked.Add(1)
			lastAck.Store(time.Now().UnixNano())
		}
	}
	began := time.Now()
	reports := time.Tick(reportEvery)
	flushes := time.Tick(flushEvery)
	for round := 0; time.Since(began) < longest && time.Since(time.Unix(0, lastAck.Load())) < refusedAfter; round++ {
		for lane := range lanes {
			record := &kgo.Record{Partition: int32(lane * lanePartitions), Value: []byte("x")}
			producers[round%clients].TryProduce(ctx, record, count)
		}
		select {
		case <-reports:
			r.report("outage")
		case <-flushes:
		}
	}
	r.report("the outage ends")
}

func (r *run) awaitTable() {
	for r.tableRows() < r.acked.Load() {
		time.Sleep(reportEvery)
		r.report("catching up")
	}
	r.report("caught up")
}

// tableRows returns zero if the table cannot be loaded now.
func (r *run) tableRows() int64 {
	response, err := http.Get(r.cluster.Info().Iceberg + "/v1/namespaces/tables/tables/" + topic)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var table struct {
		Metadata struct {
			Snapshots []struct{ Summary map[string]string }
		}
	}
	if json.NewDecoder(response.Body).Decode(&table) != nil {
		return 0
	}
	var most int64
	for _, snapshot := range table.Metadata.Snapshots {
		rows, _ := strconv.ParseInt(snapshot.Summary["total-records"], 10, 64)
		most = max(most, rows)
	}
	return most
}

var peakMemory = regexp.MustCompile(`VmHWM:\s*(\d+) kB`)

// report prints each node's pid, which shows a restart, and its peak memory.
func (r *run) report(phase string) {
	var nodes []string
	for _, node := range r.cluster.Info().Nodes {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID)) // a stopped node has none
		if found := peakMemory.FindSubmatch(status); found != nil {
			nodes = append(nodes, fmt.Sprintf("%s (%d) %d MiB", node.Name, node.PID, must(strconv.Atoi(string(found[1])))>>10))
		}
	}
	log.Printf("%s: %d acknowledged, %d in the table; %s", phase, r.acked.Load(), r.tableRows(), strings.Join(nodes, ", "))
}
