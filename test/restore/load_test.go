package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

type place struct {
	topic     string
	partition int32
	offset    int64
}

func placeOf(r *kgo.Record) place { return place{r.Topic, r.Partition, r.Offset} }

// A history is all that producers and consumers were ever told.
type history struct {
	t  *testing.T
	mu sync.Mutex

	values map[place]string
	acked  map[place]time.Time
}

// note fails the test if an offset has had another event.
func (h *history) note(r *kgo.Record, acked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	at := placeOf(r)
	if earlier, seen := h.values[at]; seen && earlier != string(r.Value) {
		h.t.Errorf("%v has %s, and has had %s", at, r.Value, earlier)
	}
	h.values[at] = string(r.Value)
	if acked {
		h.acked[at] = time.Now()
	}
}

// burst is how many events a producer sends every 10 ms.
const burst = 10

// flow produces to the topics, each by itself, and consumes them until stop is called.
// It leaves behind all that is not answered by then.
func (h *history) flow(c *harness.Cluster, round int, topics []string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	for _, topic := range topics {
		client := c.Client(kgo.MaxBufferedRecords(700), kgo.ConsumeTopics(topic))
		wg.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				if n%burst == 0 {
					time.Sleep(10 * time.Millisecond)
				}
				value := fmt.Appendf(nil, "%d/%d", round, n)
				client.Produce(ctx, &kgo.Record{Topic: topic, Key: value, Value: value}, func(r *kgo.Record, err error) {
					if err == nil {
						h.note(r, true)
					}
				})
			}
			client.Close()
		})
		wg.Go(func() {
			for ctx.Err() == nil {
				client.PollFetches(ctx).EachRecord(func(r *kgo.Record) { h.note(r, false) })
			}
		})
	}
	return func() { cancel(); wg.Wait() }
}

// awaitAcks waits until each topic has had some more.
func (h *history) awaitAcks(topics []string) {
	since := time.Now()
	harness.Eventually(h.t, func() error {
		h.mu.Lock()
		defer h.mu.Unlock()
		counts := map[string]int{}
		for at, when := range h.acked {
			if when.After(since) {
				counts[at.topic]++
			}
		}
		if i := slices.IndexFunc(topics, func(topic string) bool { return counts[topic] < 1000 }); i >= 0 {
			return fmt.Errorf("%s has had %d events", topics[i], counts[topics[i]])
		}
		return nil
	})
}

// judge fails the test unless a restore has brought back all that was ever acknowledged or consumed.
func (h *history) judge(kept map[place]bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for at := range h.values {
		if !kept[at] {
			h.t.Fatalf("%v is lost, though a client was told of it", at)
		}
	}
}

type loss struct {
	harness.Options
	// before is the last that happens before the catalog goes.
	before func(c *harness.Cluster, round int)
}

func TestTheCatalogIsLostUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, l := range map[string]loss{
		"with compactors":    {Options: harness.Options{Compactors: 2}},
		"without compactors": {Options: harness.Options{StoreProfile: "standard"}},
		"soon after the compactor": {Options: harness.Options{Compactors: 1, StoreProfile: "standard"}, before: func(c *harness.Cluster, round int) {
			[]func(string){c.Pause, c.Kill}[round]("compactor-0")
		}},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); l.run(t) })
	}
}

// run loses the catalog twice, in the midst of writing, folding, merging, sweeping and
// backing up. Every event that a client was told of must be back at its own offset,
// and no offset may ever have two different events.
func (l loss) run(t *testing.T) {
	l.Grace, l.Flags = 2*time.Second, map[up.Role][]string{up.Compactor: {"--backup-every", "4s"}}
	c := harness.Start(t, l.Options)
	topics := []string{"wide", "small", "neighbour"}
	for i, partitions := range []int32{340, 3, 3} {
		c.CreateTopic(topics[i], partitions, "ack.after.transcript=false") // which does nothing
	}
	c.CreateTopic("plain", 3)
	topics = append(topics, "plain")
	h := history{t: t, values: map[place]string{}, acked: map[place]time.Time{}}
	for round := range 2 {
		stop := h.flow(c, round, topics)
		var committed harness.Ends
		if l.Compactors > 0 {
			harness.Eventually(t, func() error {
				if c.Sum(up.Compactor, "tarn_sweep_deleted_total", "kind", "tables") == 0 {
					return errors.New("nothing is swept yet")
				}
				return nil
			})
			committed = must(c.Tables().Read(t.Context(), "tables.wide")).Ends
			awaitSweep(t, c)
		}
		if damaged := c.Sum(up.Broker, damagedReads) + c.Sum(up.Compactor, damagedReads); damaged > 0 {
			t.Error("a healthy catalog has a value that is taken for damaged; must its key be unrecorded?")
		}
		if l.before != nil {
			l.before(c, round)
		}
		h.awaitAcks(topics)

		c.Kill("catalog-0")
		harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
		c.Restart("catalog-0")
		if l.before != nil {
			c.Kill("compactor-0")
			harness.Must(t, c.Up.Release("compactor-0"))
		}
		awaitRefusal(t, c, workers(c)...)
		stop()
		account, accept := restore(t, c)
		// The brokers have outlived the catalog, so every gap has its proof.
		if strings.Contains(account, "DAMAGE") || strings.Contains(account, "skipped") {
			t.Error(account)
		}

		kept := map[place]bool{}
		for _, topic := range topics {
			var streamed harness.Digest
			c.Stream(topic, func(r *kgo.Record) {
				h.note(r, false)
				kept[placeOf(r)] = true
				streamed.Add(r)
			})
			if live := awaitTable(t, c, "live."+topic, streamed); topic == "wide" {
				harness.Must(t, live.Covers(committed))
			}
		}
		h.judge(kept)
		c.Run("check")
		accept()
	}
	// The second restore's offsets must be new ones too.
	stop := h.flow(c, 2, topics)
	h.awaitAcks(topics)
	stop()
}

const damagedReads = "tarn_backup_damaged_reads_total"

// workers returns the names of the brokers and compactors.
func workers(c *harness.Cluster) (names []string) {
	for _, node := range slices.Concat(c.Info().Role(up.Broker), c.Info().Role(up.Compactor)) {
		names = append(names, node.Name)
	}
	return names
}
