// Package bystander runs the attacks of internal/lab/attack on real clusters,
// beside an ordinary client. It logs that client's latency and table lag, and
// fails if it gets an error or a node passes its memory bound.
package bystander

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/attack"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	memoryMiB  = 2560 // the default
	attackTime = 15 * time.Second
	eventGap   = time.Second / 240
)

// A scene is a secured cluster of one broker and one compactor, with four cores
// each. The user eve may read and write the topic "mine". Admin is the bystander.
type scene struct {
	*harness.Cluster
	t      testing.TB
	target attack.Target
}

// A nodeFlag is given to every node of a role.
type nodeFlag struct {
	role up.Role
	flag string
}

func newScene(t testing.TB, extra ...nodeFlag) *scene {
	tier.Slow(t)
	fourCores := []string{"GOMAXPROCS=4"}
	bound := []string{"--memory-mib", strconv.Itoa(memoryMiB)}
	flags := map[up.Role][]string{up.Broker: bound, up.Compactor: bound}
	for _, f := range extra {
		flags[f.role] = append(slices.Clip(flags[f.role]), f.flag)
	}
	c := harness.Start(t, harness.Options{
		Secure: true, Brokers: 1, Compactors: 1,
		Env:   map[up.Role][]string{up.Broker: fourCores, up.Compactor: fourCores},
		Flags: flags,
	})
	c.CreateTopic("mine", 1)
	c.CreateTopic("theirs", 4)
	eve := c.AddUser("eve")
	c.Run("acl", "allow", "eve", "read", "write", "--topic", "mine")
	broker := c.Node("broker-0")
	return &scene{c, t, attack.Target{Kafka: broker.Address, HTTP: broker.HTTP, Login: eve, Topic: "mine"}}
}

// endure runs an attack for attackTime beside the bystander.
func (s *scene) endure(run attack.Attack) (seen figures) {
	t := s.t
	attack.Prepare()
	b := newBystander(s)
	ctx, stop := context.WithTimeout(t.Context(), attackTime)
	defer stop()
	var attacking sync.WaitGroup
	attacking.Go(func() {
		if err := run(ctx, s.target); err != nil {
			t.Error(err)
		}
	})
	// A broker that is out of bounds is not left to take the machine with it.
	broker := s.Node("broker-0")
	attacking.Go(func() {
		for ctx.Err() == nil && (raced() || peakMiB(broker) <= 2*memoryMiB) {
			time.Sleep(50 * time.Millisecond)
		}
		stop()
	})
	seen = b.work(ctx)
	attacking.Wait()

	for _, name := range []string{"broker-0", "compactor-0"} {
		peak := peakMiB(s.Node(name))
		seen.peakMiB = max(seen.peakMiB, peak)
		t.Logf("%s held at most %d MiB", name, peak)
		if peak > memoryMiB && !raced() {
			t.Errorf("that is past its bound of %d", memoryMiB)
		}
	}
	return seen
}

// figures are what the bystander saw, and the most that a node held.
type figures struct {
	p99, tableLag time.Duration
	peakMiB       int
}

// raced reports whether nodes hold memory that their bound does not count.
func raced() bool { return os.Getenv("TARN_TEST_RACE") == "1" }

// peakMiB returns 0 where there is no /proc.
func peakMiB(node up.Node) (peak int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &peak)
	return peak >> 10
}

// A bystander sends 240 events a second to "theirs", and watches them arrive in its table.
type bystander struct {
	*scene
	client *kgo.Client

	mu        sync.Mutex
	latencies []time.Duration
	acked     []time.Time // when each event was
}

func newBystander(s *scene) *bystander {
	b := &bystander{scene: s, client: s.Client(kgo.DefaultProduceTopic("theirs"), kgo.ProducerLinger(0))}
	harness.Must(s.t, b.client.ProduceSync(s.t.Context(), kgo.StringRecord("first")).FirstErr())
	b.acked = append(b.acked, time.Now())
	return b
}

// work returns once ctx has ended, and the table has every event.
func (b *bystander) work(ctx context.Context) (seen figures) {
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		b.produce(ctx)
	}()
	seen.tableLag = b.watchTable(sent)
	<-sent
	slices.Sort(b.latencies)
	if n := len(b.latencies); n > 0 {
		seen.p99 = b.latencies[n*99/100]
		b.t.Logf("the bystander sent %d events: p50 %v, p99 %v, table lag at most %v", n,
			b.latencies[n/2].Round(time.Millisecond), seen.p99.Round(time.Millisecond), seen.tableLag.Round(100*time.Millisecond))
	}
	return seen
}

func (b *bystander) produce(ctx context.Context) {
	bounded, cancel := context.WithTimeout(b.t.Context(), harness.Timeout)
	defer cancel()
	ticker := time.NewTicker(eventGap)
	defer ticker.Stop()
	for ; ctx.Err() == nil; <-ticker.C {
		began := time.Now()
		b.client.Produce(bounded, kgo.StringRecord(strings.Repeat("event ", 100)), func(_ *kgo.Record, err error) {
			if err != nil {
				b.t.Errorf("the bystander could not produce: %v", err)
				return
			}
			b.mu.Lock()
			defer b.mu.Unlock()
			b.latencies = append(b.latencies, time.Since(began))
			b.acked = append(b.acked, time.Now())
		})
	}
	_ = b.client.Flush(b.t.Context()) // each event reports its own error
}

// watchTable returns the longest that the table lacked an event which was acknowledged.
func (b *bystander) watchTable(sent <-chan struct{}) (lag time.Duration) {
	tables, rows := b.Tables(), 0
	for deadline := time.Now().Add(harness.Timeout); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
		finished := false
		select {
		case <-sent:
			finished = true
		default:
		}
		// A load that fails counts as lag.
		if table, err := tables.Load(b.t.Context(), "tables.theirs"); err == nil && table.Metadata.Current() != nil {
			rows = int(table.Metadata.Current().Summary.Rows)
		}
		b.mu.Lock()
		lacking := b.acked[min(rows, len(b.acked)):]
		b.mu.Unlock()
		if len(lacking) > 0 {
			lag = max(lag, time.Since(lacking[0]))
		} else if finished {
			return lag
		}
	}
	b.t.Errorf("the bystander's table stopped at %d rows", rows)
	return lag
}
