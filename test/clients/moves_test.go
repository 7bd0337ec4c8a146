package clients

// Producers without idempotence, across the moves that the cluster makes by itself.

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	writtenEvents = "tarn_ingest_records_total"
	givenClaims   = "tarn_sequencer_claims_total"
	handovers     = "tarn_sequencer_handovers_total"
)

// An unsequenced producer asks for metadata very often, so that it does during each move.
type unsequenced struct {
	*program
	name string
	// mayFail says that it does not retry. mayReorder says that it retries with several requests in flight, as with Kafka.
	mayFail, mayReorder bool
}

// A crowd is one unsequenced producer of each kind. All write the same partitions.
type crowd struct {
	producers []unsequenced
	stop      func()
	sent      int // by each; read it after stop
}

func startCrowd(t *testing.T, c *harness.Cluster) *crowd {
	c.CreateTopic(topic, partitions)
	brokers := strings.Join(c.Info().Kafka, ",")
	librdkafka := []string{installed(t, "bin/python"), "programs/unsequenced_librdkafka.py"}
	cr := &crowd{producers: []unsequenced{
		{name: "franz", program: startFranz(t, c)},
		{name: "java", program: start(t, java(t, "programs/Unsequenced.java"), brokers, topic), mayFail: true},
		{name: "librdkafka_once", program: start(t, librdkafka, "0", brokers, topic), mayFail: true},
		{name: "librdkafka", program: start(t, librdkafka, "2147483647", brokers, topic), mayReorder: true},
	}}
	for range keys {
		cr.send()
	}
	for _, p := range cr.producers {
		p.await(t, cr.sent)
	}

	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	sending.Go(func() {
		for backoff.Sleep(ctx, 5*time.Millisecond) == nil { // so that requests are in flight all the while
			cr.send()
		}
	})
	cr.stop = func() {
		cancel()
		sending.Wait()
	}
	t.Cleanup(cr.stop)
	return cr
}

func (cr *crowd) send() {
	for _, p := range cr.producers {
		fmt.Fprintf(p.input, "k%d-%d-%s\n", cr.sent%keys, cr.sent, p.name)
	}
	cr.sent++
}

// startFranz runs franz-go as a program, in this process.
func startFranz(t *testing.T, c *harness.Cluster) *program {
	const age = 300 * time.Millisecond
	client := c.Client(kgo.DisableIdempotentWrite(), kgo.MetadataMinAge(age), kgo.MetadataMaxAge(age))
	lines, input := io.Pipe()
	t.Cleanup(func() { _ = input.Close() }) // it cannot fail
	p := &program{input: input, ended: make(chan struct{})}
	go func() {
		for scanner := bufio.NewScanner(lines); scanner.Scan(); {
			key, _, _ := strings.Cut(scanner.Text(), "-")
			client.Produce(t.Context(), &kgo.Record{Topic: topic, Key: []byte(key), Value: []byte(scanner.Text())}, func(r *kgo.Record, err error) {
				e := event{place{int64(r.Partition), r.Offset}, string(r.Value)}
				if err != nil {
					e.offset = -1
				}
				p.mu.Lock()
				defer p.mu.Unlock()
				p.printed = append(p.printed, e)
			})
		}
	}()
	return p
}

// check ends the traffic, and holds each producer's events to promises 19 and 108.
func (cr *crowd) check(t *testing.T, c *harness.Cluster) {
	cr.stop()
	for _, p := range cr.producers {
		p.await(t, cr.sent)
	}
	log := readLog(t, c)
	for _, p := range cr.producers {
		failed := 0
		for _, e := range p.await(t, cr.sent) {
			if e.offset < 0 {
				failed++
			} else if log[e.place] != e.value {
				t.Fatalf("%s has %+v, and the log has %q there", p.name, e, log[e.place])
			}
		}
		doubled, late := disorderOf(log, p.name)
		t.Logf("%s: of %d events, %d failed, %d are there twice and %d are out of order", p.name, cr.sent, failed, doubled, late)
		if doubled > 0 || late > 0 && !p.mayReorder || failed > 0 && !p.mayFail || failed > cr.sent/2 {
			t.Errorf("a move has harmed the events of %s", p.name)
		}
	}
}

// disorderOf counts one producer's copies, and its other events that follow a later one.
func disorderOf(log map[place]string, producer string) (doubled, late int) {
	seen := map[int]bool{}
	for partition := range int64(partitions) {
		last := -1
		for at := (place{partition, 0}); log[at] != ""; at.offset++ {
			var key, number int
			var name string
			if _, err := fmt.Sscanf(log[at], "k%d-%d-%s", &key, &number, &name); err != nil || name != producer {
				continue
			}
			switch {
			case seen[number]:
				doubled++
			case number < last:
				late++
			}
			seen[number] = true
			last = max(last, number)
		}
	}
	return doubled, late
}

// awaitRising returns the brokers at which a counter rises, once there are at least so many.
func awaitRising(t *testing.T, c *harness.Cluster, counter string, least int) []string {
	before, rising := map[string]float64{}, map[string]bool{}
	harness.Eventually(t, func() error {
		for _, b := range c.Info().Role(up.Broker) {
			count := c.Metrics(b.Name).Sum(counter)
			if first, known := before[b.Name]; !known {
				before[b.Name] = count
			} else if count > first && c.Metrics(b.Name).Sum("tarn_node_share_percent") > 0 {
				rising[b.Name] = true
			}
		}
		if len(rising) < least {
			return fmt.Errorf("%s rises only at %v", counter, rising)
		}
		return nil
	})
	return slices.Sorted(maps.Keys(rising))
}

// The first victim sequences the band, and so also ends its tenure with claims open.
func TestProducersWithoutIdempotenceAreNotRepeatedWhenSlowBrokersLoseTheirSeats(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 6, Zones: []string{"a", "b"}})
	cr := startCrowd(t, c)
	seats := awaitRising(t, c, writtenEvents, 2)
	if sequencer := awaitRising(t, c, givenClaims, 1)[0]; seats[1] == sequencer {
		slices.Reverse(seats)
	}
	for _, victim := range seats {
		stop := c.Stall(victim)
		harness.Eventually(t, func() error {
			if c.Metrics(victim).Sum("tarn_node_share_percent") > 0 {
				return fmt.Errorf("%s keeps its seat", victim)
			}
			return nil
		})
		time.Sleep(2 * time.Second) // it stays slow while its clients leave
		awaitRising(t, c, writtenEvents, 2)
		stop()
		t.Logf("%s has handed over %v times", victim, c.Metrics(victim).Sum(handovers))
	}
	cr.check(t, c)
}

func TestProducersWithoutIdempotenceAreNotRepeatedWhenTheirCellIsSplit(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 6, Zones: []string{"a", "b"}, Flags: map[up.Role][]string{up.Broker: {"--writer-events", "50"}}})
	cr := startCrowd(t, c)
	harness.Eventually(t, func() error {
		if cells := c.Metrics("broker-0").Sum("tarn_route_cells"); cells < 2 {
			return fmt.Errorf("there are %v cells", cells)
		}
		return nil
	})
	awaitRising(t, c, writtenEvents, 3)
	cr.check(t, c)
}
