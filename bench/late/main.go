// Late measures how fast stock consumers, on their defaults, read the backlog of one
// partition from 60 ms away. It needs `make build tools`.
//
//	go run ./bench/late [-tarn PROGRAM] [-busy]
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	tarn      = flag.String("tarn", "bin/tarn", "the program to measure")
	portBase  = flag.Int("port-base", 14000, "the first port")
	roundTrip = flag.Duration("round-trip", 60*time.Millisecond, "between consumer and broker")
	fill      = flag.Duration("fill", 15*time.Second, "how long to produce 50,000 events/s")
	limit     = flag.Duration("limit", 10*time.Second, "the longest that each consumer reads")
	// -busy measures a replay that the broker paces; there is no measured gain. Off because the plain run measures the
	// read path alone. Turn it on after a change to pacing. See journal/late-consumers.md.
	busy = flag.Bool("busy", false, "go on producing, to another topic, while they read")
)

const topic = "app_events"

func main() {
	flag.Parse()
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := os.MkdirTemp("", "tarn-late-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	distant, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	address := distant.Addr().String()
	var delay atomic.Int64
	go forward(distant, fmt.Sprint("127.0.0.1:", *portBase), &delay)

	up := exec.Command(*tarn, "up", "--dir", dir, "--port-base", strconv.Itoa(*portBase), "--brokers", "1", "--no-sql",
		"--broker-flags=--advertise "+address)
	if err := up.Start(); err != nil {
		return err
	}
	defer stop(up)
	for !exists(filepath.Join(dir, "cluster.json")) {
		time.Sleep(100 * time.Millisecond)
	}
	load := exec.Command(*tarn, "load", "--cluster", dir, "--workload", "json-only", "--rate", "80000", "--partitions", "2",
		"--producers", "8", "--duration", fill.String(), "--untimed")
	if output, err := load.CombinedOutput(); err != nil {
		return fmt.Errorf("the load: %w\n%s", err, output)
	}
	end, err := endOffset(ctx, address)
	if err != nil {
		return err
	}
	time.Sleep(20 * time.Second) // until the broker has none of it in memory
	if *busy {
		go produce(ctx, address)
	}

	delay.Store(int64(*roundTrip / 2))
	fmt.Printf("%d events, %v away\nfranz-go   %.0f events/s\n", end, *roundTrip, withFranz(ctx, address, end))
	args := []string{address, topic, fmt.Sprint(end), fmt.Sprint(limit.Seconds())}
	for _, client := range [][]string{
		{"Java", "java", "-cp", ".tools/clients/jars/*", "bench/late/Late.java"},
		{"librdkafka", ".tools/clients/bin/python", "bench/late/late.py"},
	} {
		time.Sleep(21 * time.Second) // so that it finds nothing cached
		output, err := exec.Command(client[1], append(client[2:], args...)...).Output()
		if err != nil {
			return fmt.Errorf("%s: %w", client[0], err)
		}
		fmt.Printf("%-10s %s events/s\n", client[0], strings.TrimSpace(string(output)))
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func stop(cmd *exec.Cmd) {
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
}

func endOffset(ctx context.Context, address string) (int64, error) {
	client, err := kgo.NewClient(kgo.SeedBrokers(address))
	if err != nil {
		return 0, err
	}
	defer client.Close()
	ends, err := kadm.NewClient(client).ListEndOffsets(ctx, topic)
	return ends[topic][0].Offset, err
}

// produce writes about 20 MB a second to another topic.
func produce(ctx context.Context, address string) {
	client, err := kgo.NewClient(kgo.SeedBrokers(address))
	if err != nil {
		return
	}
	if _, err := kadm.NewClient(client).CreateTopic(ctx, 20, 1, nil, "other"); err != nil {
		log.Print(err)
	}
	value := []byte(strings.Repeat("x", 1000))
	for range time.Tick(10 * time.Millisecond) {
		for range 200 {
			client.Produce(ctx, &kgo.Record{Topic: "other", Value: value}, nil)
		}
	}
}

// withFranz, like the other two, counts from its first event, so that start-up is left out.
func withFranz(ctx context.Context, address string, end int64) (perSecond float64) {
	client, err := kgo.NewClient(kgo.SeedBrokers(address),
		kgo.ConsumePartitions(map[string]map[int32]kgo.Offset{topic: {0: kgo.NewOffset().AtStart()}}))
	if err != nil {
		return 0
	}
	defer client.Close()
	var began time.Time
	var next int64
	for next < end && (next == 0 || time.Since(began) < *limit) {
		client.PollFetches(ctx).EachRecord(func(r *kgo.Record) {
			if r.Offset != next {
				log.Panicf("got offset %d, and wanted %d", r.Offset, next)
			}
			if next == 0 {
				began = time.Now()
			}
			next++
		})
	}
	return float64(next) / time.Since(began).Seconds()
}

// forward joins each connection to the broker, with a delay each way.
func forward(listener net.Listener, broker string, delay *atomic.Int64) {
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		server, err := net.Dial("tcp", broker)
		if err != nil {
			client.Close()
			continue
		}
		go copyLate(server, client, delay)
		go copyLate(client, server, delay)
	}
}

func copyLate(to, from net.Conn, delay *atomic.Int64) {
	type chunk struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan chunk, 4096)
	go func() {
		defer to.Close()
		for c := range inFlight {
			time.Sleep(time.Until(c.due))
			_, _ = to.Write(c.data)
		}
	}()
	defer close(inFlight)
	buffer := make([]byte, 256<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		inFlight <- chunk{append([]byte(nil), buffer[:n]...), time.Now().Add(time.Duration(delay.Load()))}
	}
}
