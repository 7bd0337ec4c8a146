package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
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
	acked  map[place]time.Time // since the last restore
	safe   map[place]bool      // found after a restore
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

// longestPause returns the longest time without an acknowledgement in the last seconds
// before end. What holds up all of those, such as a busy machine, holds up the transcript too.
func (h *history) longestPause(end time.Time) (pause time.Duration) {
	times := []time.Time{end.Add(-2 * time.Second), end}
	for _, when := range h.acked {
		if when.After(times[0]) && when.Before(end) {
			times = append(times, when)
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	for i := range times[1:] {
		pause = max(pause, times[i+1].Sub(times[i]))
	}
	return pause
}

// judge compares what a restore has brought back with the history up to the wipe.
func (h *history) judge(kept map[place]bool, salvaged map[string]bool, wiped time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for at := range h.safe {
		if !kept[at] {
			h.t.Fatalf("%v was back after an earlier restore, and is gone", at)
		}
	}
	allowed := time.Second + h.longestPause(wiped)
	var lost int
	var oldest time.Duration
	for at, when := range h.acked {
		if kept[at] {
			continue
		}
		lost++
		oldest = max(oldest, wiped.Sub(when))
		if at.topic == waitingTopic || oldest > allowed {
			h.t.Fatalf("%v is lost, though it was acknowledged %v before the catalog was", at, wiped.Sub(when))
		}
		if !salvaged[path.Join(at.topic, fmt.Sprint(at.partition), h.values[at])] {
			h.t.Fatalf("%v is lost, and not salvaged", at)
		}
	}
	h.t.Logf("of %d acknowledged events %d are lost, the oldest by %v; %d are salvaged", len(h.acked), lost, oldest, len(salvaged))
	h.safe = kept
	clear(h.acked)
}

// salvagedIn returns a side topic's events, each as topic/partition/value.
func salvagedIn(t *testing.T, c *harness.Cluster, account string) map[string]bool {
	salvaged := map[string]bool{}
	name := regexp.MustCompile(`tarn_salvage_\d+ has`).FindString(account)
	if name = strings.TrimSuffix(name, " has"); name == "" {
		return salvaged
	}
	var streamed harness.Digest
	c.Stream(name, func(r *kgo.Record) {
		headers := map[string]string{}
		for _, header := range r.Headers {
			headers[header.Key] = string(header.Value)
		}
		if headers["tarn.salvage.status"] != "perhaps-never-acknowledged" {
			t.Fatalf("a salvaged event has the headers %v", headers)
		}
		salvaged[path.Join(headers["tarn.salvage.topic"], headers["tarn.salvage.partition"], string(r.Value))] = true
		streamed.Add(r)
	})
	awaitTable(t, c, "live."+name, streamed)
	return salvaged
}

// waitingTopic has ack.after.transcript, as is the default. The others have turned it off.
const waitingTopic = "waits"

type loss struct {
	harness.Options
	setting bool
	// before is the last that happens before the catalog goes.
	before func(c *harness.Cluster, round int)
}

func TestTheCatalogIsLostUnderLoad(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, l := range map[string]loss{
		"with compactors and the setting":      {Options: harness.Options{Compactors: 2}, setting: true},
		"without compactors":                   {Options: harness.Options{StoreProfile: "standard"}},
		"without compactors, with the setting": {Options: harness.Options{StoreProfile: "standard"}, setting: true},
		"soon after the compactor": {Options: harness.Options{Compactors: 1, StoreProfile: "standard"}, before: func(c *harness.Cluster, round int) {
			[]func(string){c.Pause, c.Kill}[round]("compactor-0")
		}},
	} {
		t.Run(name, func(t *testing.T) { t.Parallel(); l.run(t) })
	}
}

// run loses the catalog twice, in the midst of writing, folding, merging, sweeping and
// backing up. Every event but those of the last second must be back at its own offset,
// the others must be salvaged, and no offset may ever have two different events.
func (l loss) run(t *testing.T) {
	l.Grace, l.Flags = 2*time.Second, map[up.Role][]string{up.Compactor: {"--backup-every", "4s"}}
	c := harness.Start(t, l.Options)
	topics := []string{"wide", "small", "neighbour"}
	for i, partitions := range []int32{340, 3, 3} {
		c.CreateTopic(topics[i], partitions, "ack.after.transcript=false")
	}
	if l.setting {
		c.CreateTopic(waitingTopic, 3)
		topics = append(topics, waitingTopic)
	}
	var nodes []string
	for _, node := range c.Info().Nodes {
		if node.Role == up.Broker || node.Role == up.Compactor {
			nodes = append(nodes, node.Name)
		}
	}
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

		wiped := time.Now()
		c.Kill("catalog-0")
		harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
		c.Restart("catalog-0")
		if l.before != nil {
			c.Kill("compactor-0")
			harness.Must(t, c.Up.Release("compactor-0"))
		}
		awaitRefusal(t, c, nodes...)
		stop()
		account, accept := restore(t, c)
		if strings.Contains(account, "DAMAGE") {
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
		h.judge(kept, salvagedIn(t, c, account), wiped)
		c.Run("check")
		accept()
	}
	// The second restore's offsets must be new ones too.
	stop := h.flow(c, 2, topics)
	h.awaitAcks(topics)
	stop()
}

const damagedReads = "tarn_backup_damaged_reads_total"
