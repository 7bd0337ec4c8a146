package sim

// What a failed sequencer costs the other brokers' producers, on real links and with routing at work.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func (w *world) newestEntry() *lane.BandEntry {
	return must(lane.DecodeBandItem(must(w.catalog.Read(context.Background(), catalog.Latest, lane.Band(0).NewestEntry())).First(0)))
}

// longestAck writes one event after another to "t", until ctx ends. Producers take the brokers in turn.
func (w *world) longestAck(ctx context.Context, t *testing.T, producer int) (longest time.Duration) {
	broker := producer % w.Brokers
	conn := w.connect(t, broker)
	for sequence := int32(0); sleep(ctx, 30*time.Millisecond); sequence++ {
		batch := new(wire.Batch)
		batch.Add(&larkfield.Event{Value: []byte("event")})
		for sent, done := time.Now(), false; !done && ctx.Err() == nil; longest = max(longest, time.Since(sent)) {
			request := wire.Produce{
				CorrelationID: sequence, From: wire.Identity{ID: int64(10 + producer)}, Timeout: time.Minute,
				Items: []wire.Item{{Topic: "t", Sequence: sequence, Batch: batch}},
			}
			_, _ = conn.Write(request.AppendTo(nil)) // the read fails too
			reply, err := conn.ReadReply(sequence, true)
			if err != nil {
				conn = w.connect(t, broker) // a broker that is avoided hangs up
				continue
			}
			must(0, request.ParseReply(reply))
			done = request.Items[0].Code == 0
		}
	}
	return longest
}

func TestHoweverASequencerFailsTheOtherBrokersWaitUnderASecond(t *testing.T) {
	const cutFromBrokers = "cut off from brokers"
	for name, fail := range map[string]func(*process) (mend func()){
		"killed":                   func(p *process) func() { p.kill(); return func() {} },
		"paused":                   (*process).pause,
		cutFromBrokers:             func(p *process) func() { return all(p.fromPeers.shut(), p.towardPeers.shut()) },
		"cut off from the catalog": (*process).cutCatalog,
		"cut off from the store":   func(p *process) func() { return p.noStore.shut() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T) {
				w := newWorld(&scenario{Brokers: 6, Compactors: 1, Zones: []string{"a", "b", "c"}, Grace: time.Minute, CheckpointEntries: 64})
				w.restartAll(w.nodes)
				defer w.end()
				time.Sleep(rejoinTime)
				w.create(topic.Spec{Name: "t", Partitions: 1})
				send(w.connect(t, 0), 0)()
				time.Sleep(rejoinTime)
				victim := w.nodes[w.newestEntry().Broker]

				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				var producers sync.WaitGroup
				waits := make([]time.Duration, w.Brokers)
				for i, n := range w.brokers() {
					if n != victim || strings.HasPrefix(name, "cut off") {
						producers.Go(func() { waits[i] = w.longestAck(ctx, t, i) })
					}
				}
				time.Sleep(10 * time.Second)
				defer fail(victim.process())()
				producers.Wait()

				t.Logf("%s failed, and the longest waits were %v", victim.name, waits)
				if name == cutFromBrokers && waits[victim.id] > 5*time.Second {
					t.Error("its own producers do not get on")
				}
				if waits[victim.id] = 0; slices.Max(waits) >= time.Second || len(w.violations) > 0 { // in simulated time
					t.Error(strings.Join(w.diary, "\n"))
				}
			})
		})
	}
}
