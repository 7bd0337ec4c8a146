package harness

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	commands "github.com/tarnhq/tarn/internal/cli/client"
)

// A Digest sums up a set of events, in any order. It covers every byte of them
// and their places, so a missing, repeated or altered event changes it.
type Digest struct {
	Rows int64  `json:"rows"`
	Sum  uint64 `json:"sum"`
}

// Add counts an event in.
func (d *Digest) Add(r *kgo.Record) {
	number := func(b []byte, n int64) []byte { return binary.BigEndian.AppendUint64(b, uint64(n)) }
	nullable := func(b, data []byte) []byte {
		if data == nil {
			return number(b, -1)
		}
		return append(number(b, int64(len(data))), data...)
	}
	b := number(number(number(nil, int64(r.Partition)), r.Offset), r.Timestamp.UnixMicro())
	b = nullable(nullable(b, r.Key), r.Value)
	for _, h := range r.Headers {
		b = nullable(nullable(b, []byte(h.Key)), h.Value)
	}
	hash := sha256.Sum256(b)
	d.Rows, d.Sum = d.Rows+1, d.Sum+binary.BigEndian.Uint64(hash[:])
}

// Ends gives, for some partitions, the offset after their last event.
type Ends map[int32]int64

// A Feed produces random events to a topic, and remembers what was acknowledged.
// Keys, values and header values are sometimes null and sometimes empty, headers
// repeat, and one event in fifty is a day late.
type Feed struct {
	cluster    *Cluster
	client     *kgo.Client
	topic      string
	partitions int32

	mu     sync.Mutex
	random *rand.Rand
	ends   Ends
	acked  Digest
}

// Feed creates a topic, and returns a Feed for it.
func (c *Cluster) Feed(topic string, partitions int32, settings ...string) *Feed {
	c.t.Helper()
	c.CreateTopic(topic, partitions, settings...)
	// Without AlwaysRetryEOF, a new client whose first broker is killed takes that for a missing password.
	client := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.AlwaysRetryEOF())
	return &Feed{
		cluster: c, client: client, topic: topic, partitions: partitions,
		random: rand.New(rand.NewPCG(1, 2)), ends: Ends{},
	}
}

// Send produces n events, and waits until all are acknowledged. Any goroutine
// may call it.
func (f *Feed) Send(n int) error {
	ctx, cancel := context.WithTimeout(f.cluster.t.Context(), Timeout)
	defer cancel()
	results := f.client.ProduceSync(ctx, f.make(n)...)
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, result := range results {
		if r := result.Record; result.Err == nil {
			f.ends[r.Partition] = max(f.ends[r.Partition], r.Offset+1)
			f.acked.Add(r)
		}
	}
	return results.FirstErr()
}

// Flow sends n events again and again, until stop is called or the test ends.
func (f *Feed) Flow(n int) (stop func()) {
	ctx, cancel := context.WithCancel(f.cluster.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() {
		for ctx.Err() == nil {
			if err := f.Send(n); err != nil && ctx.Err() == nil {
				f.cluster.t.Errorf("producing to %s: %v", f.topic, err)
				return
			}
		}
	})
	stop = func() { cancel(); wg.Wait() }
	f.cluster.t.Cleanup(stop)
	return stop
}

// Acked returns what has been acknowledged so far.
func (f *Feed) Acked() (Ends, Digest) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return maps.Clone(f.ends), f.acked
}

func (f *Feed) make(n int) []*kgo.Record {
	f.mu.Lock()
	defer f.mu.Unlock()
	bytes := func(most int) []byte {
		if f.random.IntN(10) == 0 {
			return [][]byte{nil, {}}[f.random.IntN(2)]
		}
		data := make([]byte, f.random.IntN(most))
		for i := range data {
			data[i] = byte(f.random.Uint32())
		}
		return data
	}
	records := make([]*kgo.Record, n)
	for i := range records {
		r := &kgo.Record{
			Topic: f.topic, Partition: f.random.Int32N(f.partitions), Key: bytes(16), Value: bytes(600),
			Timestamp: time.Now().Truncate(time.Millisecond),
		}
		if f.random.IntN(50) == 0 {
			r.Timestamp = r.Timestamp.Add(-24 * time.Hour)
		}
		for range f.random.IntN(4) {
			r.Headers = append(r.Headers, kgo.RecordHeader{Key: fmt.Sprint("h", f.random.IntN(2)), Value: bytes(8)})
		}
		records[i] = r
	}
	return records
}

// Stream consumes a topic from its start to where it ends now, and calls visit
// for each event.
func (c *Cluster) Stream(topic string, visit func(*kgo.Record)) {
	c.t.Helper()
	c.stream(topic, kgo.ReadUncommitted(), visit)
}

// StreamCommitted is Stream with `read_committed`. It waits for the transactions that are open.
func (c *Cluster) StreamCommitted(topic string, visit func(*kgo.Record)) {
	c.t.Helper()
	c.stream(topic, kgo.ReadCommitted(), visit)
}

func (c *Cluster) stream(topic string, isolation kgo.IsolationLevel, visit func(*kgo.Record)) {
	c.t.Helper()
	ctx, client := c.context(), c.Client(kgo.ConsumeTopics(topic), kgo.ConsumeResetOffset(kgo.NewOffset().AtStart()), kgo.FetchIsolationLevel(isolation))
	defer client.Close()
	starts, err := kadm.NewClient(client).ListStartOffsets(ctx, topic)
	c.must(err)
	c.must(starts.Error())
	ends, err := kadm.NewClient(client).ListEndOffsets(ctx, topic)
	c.must(err)
	c.must(ends.Error())
	positions := Ends{} // of the partitions that are not read to their ends
	for partition, start := range starts[topic] {
		positions[partition] = start.Offset
	}
	for {
		maps.DeleteFunc(positions, func(partition int32, at int64) bool { return at >= ends[topic][partition].Offset })
		if len(positions) == 0 {
			return
		}
		poll, cancel := context.WithTimeout(ctx, commands.QuietAfter)
		fetches := client.PollFetches(poll)
		cancel()
		c.must(ctx.Err())
		if errors.Is(fetches.Err0(), context.DeadlineExceeded) {
			commands.PassHoles(ctx, client, topic, positions, isolation == kgo.ReadCommitted())
			continue
		}
		c.must(fetches.Err())
		fetches.EachRecord(func(r *kgo.Record) {
			if r.Offset < ends[topic][r.Partition].Offset {
				visit(r)
			}
			positions[r.Partition] = r.Offset + 1
		})
	}
}
