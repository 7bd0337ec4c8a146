// Replay measures what it costs brokers to read a topic from its table files. The cluster,
// of any release, must have been loaded and be idle:
//
//	THEN="go run ./bench/replay -wait 90s" bench/run --grace 10s -- --scale 0.04 --duration 2m --untimed
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
)

var (
	topic = flag.String("topic", "driver_positions", "the topic to read")
	wait  = flag.Duration("wait", 0, "how long to leave for merging first")
	rest  = flag.Duration("rest", 22*time.Second, "between two cases, for the brokers to empty their caches")
)

const (
	lonePartitions = 8
	// Each of the replays out of step reads the rest of some partitions, from anywhere in them.
	replays, partitionsEach = 100, 4
	sampleEvery             = 100 * time.Millisecond
)

type bench struct {
	cluster up.Info
	ends    []int64 // by partition
	events  atomic.Int64
}

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	cluster, err := up.ReadInfo(flag.Arg(0))
	if err != nil {
		return err
	}
	b := &bench{cluster: cluster}
	time.Sleep(*wait)
	if err := b.listEnds(ctx); err != nil {
		return err
	}
	fmt.Println("case,events,seconds,gets,fetched_bytes_an_event,cpu_us_an_event,largest_broker_mib")
	if err := b.measure(ctx, "lone partitions", b.lone); err != nil {
		return err
	}
	time.Sleep(*rest)
	if err := b.measure(ctx, "whole topic", b.whole); err != nil {
		return err
	}
	time.Sleep(*rest)
	return b.measure(ctx, "out of step", b.outOfStep)
}

func (b *bench) listEnds(ctx context.Context) error {
	client, err := kgo.NewClient(kgo.SeedBrokers(b.cluster.Kafka...))
	if err != nil {
		return err
	}
	defer client.Close()
	listed, err := kadm.NewClient(client).ListEndOffsets(ctx, *topic)
	if err != nil {
		return err
	}
	b.ends = make([]int64, len(listed[*topic]))
	listed.Each(func(end kadm.ListedOffset) { b.ends[end.Partition] = end.Offset })
	return listed.Error()
}

// lone reads partitions that are far apart, one after another.
func (b *bench) lone(ctx context.Context) error {
	for i := range lonePartitions {
		partition := int32((2*i + 1) * len(b.ends) / (2 * lonePartitions))
		if err := b.consume(ctx, map[int32]int64{partition: 0}); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) whole(ctx context.Context) error {
	starts := map[int32]int64{}
	for partition := range b.ends {
		starts[int32(partition)] = 0
	}
	return b.consume(ctx, starts)
}

func (b *bench) outOfStep(ctx context.Context) error {
	random := rand.New(rand.NewPCG(1, 0))
	consumers, ctx := errgroup.WithContext(ctx)
	for range replays {
		starts := map[int32]int64{}
		for range partitionsEach {
			partition := random.IntN(len(b.ends))
			starts[int32(partition)] = int64(random.Float64() * float64(b.ends[partition]))
		}
		consumers.Go(func() error { return b.consume(ctx, starts) })
	}
	return consumers.Wait()
}

// consume reads partitions to their ends, and fails if an offset is skipped or repeated.
func (b *bench) consume(ctx context.Context, next map[int32]int64) error {
	offsets := map[int32]kgo.Offset{}
	var left int64
	for partition, start := range next {
		offsets[partition] = kgo.NewOffset().At(start)
		left += b.ends[partition] - start
	}
	client, err := kgo.NewClient(kgo.SeedBrokers(b.cluster.Kafka...), kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{*topic: offsets}))
	if err != nil {
		return err
	}
	defer client.Close()
	b.events.Add(left)
	for left > 0 {
		fetches := client.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			return err
		}
		for r := range fetches.RecordsAll() {
			if r.Offset != next[r.Partition] {
				return fmt.Errorf("partition %d gave offset %d for %d", r.Partition, r.Offset, next[r.Partition])
			}
			next[r.Partition]++
			left--
		}
	}
	return nil
}

// A reading is of all brokers.
type reading struct{ gets, bytes, cpuSeconds, largestMemory float64 }

func (b *bench) read(ctx context.Context) (r reading, _ error) {
	for _, node := range b.cluster.Role(up.Broker) {
		metrics, err := admin.Client{HTTP: http.DefaultClient}.Scrape(ctx, node.Admin)
		if err != nil {
			return r, err
		}
		r.gets += metrics.Sum("tarn_objstore_requests_total", "op", "get")
		r.bytes += metrics.Sum("tarn_objstore_bytes_total", "op", "get")
		r.cpuSeconds += metrics.Sum("process_cpu_seconds_total")
		r.largestMemory = max(r.largestMemory, metrics.Sum("process_resident_memory_bytes"))
	}
	return r, nil
}

func (b *bench) measure(ctx context.Context, name string, replay func(context.Context) error) error {
	before, err := b.read(ctx)
	if err != nil {
		return err
	}
	b.events.Store(0)
	var took time.Duration
	done := make(chan error, 1)
	go func() {
		began := time.Now()
		err := replay(ctx)
		took = time.Since(began)
		done <- err
	}()

	var after reading
	var memory float64
	for running := true; running; {
		select {
		case err := <-done:
			if err != nil {
				return err
			}
			running = false
		case <-time.After(sampleEvery):
		}
		if after, err = b.read(ctx); err != nil {
			return err
		}
		memory = max(memory, after.largestMemory)
	}
	events := float64(b.events.Load())
	fmt.Printf("%s,%.0f,%.2f,%.0f,%.1f,%.2f,%.0f\n", name, events, took.Seconds(), after.gets-before.gets,
		(after.bytes-before.bytes)/events, (after.cpuSeconds-before.cpuSeconds)*1e6/events, memory/(1<<20))
	return nil
}
