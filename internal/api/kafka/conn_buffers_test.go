package kafka

import (
	"bytes"
	"io"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"pgregory.net/rapid"
)

// defaultConnectionBytes is what a broker with the default memory has for its connections.
const defaultConnectionBytes = 480 << 20

// crowd connects clients through pipes, which need no file descriptors. Half have produced, and half wait in a Fetch.
func (f *fixture) crowd(clients int) {
	var conns sync.WaitGroup
	f.Cleanup(conns.Wait)
	poll := f.fetch(0, 0, 0, 0)
	poll.Topics[0].Partitions = poll.Topics[0].Partitions[1:]
	poll.MaxWaitMillis, poll.SessionEpoch = int32(testTimeout.Milliseconds()), 0
	for i := range clients {
		near, far := net.Pipe()
		f.Cleanup(func() { _ = near.Close() })
		f.admit(f.Context(), far, &conns)
		c := &client{TB: f.TB, id: "test", Conn: near}
		ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12})
		if i < clients/2 {
			expect(f, "error code", produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x"))))[0].ErrorCode, 0)
		} else {
			c.send(poll)
		}
	}
}

func TestATenthOfTheDefaultMemoryHolds2000Connections(t *testing.T) {
	f := newFixture(t, func(cfg *Config) { cfg.Limits.ConnectionBytes = defaultConnectionBytes / 10 })
	f.crowd(2000)
	expect(t, "open connections", f.admission.Connections(), 2000)
}

func BenchmarkMemoryOf20000Connections(b *testing.B) {
	const clients = 20_000
	used := func() float64 {
		for range 3 { // each halves the stacks that are too large
			runtime.GC()
		}
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	f := newFixture(b, func(cfg *Config) { cfg.Limits.ConnectionBytes = defaultConnectionBytes })
	before := used()
	f.crowd(clients)
	taken, counted := (used()-before)/clients, float64(f.admission.Held())/clients
	b.ReportMetric(taken, "B/conn")
	if taken > counted {
		b.Errorf("a connection takes %.0f bytes, and counts as %.0f", taken, counted)
	}
	expect(b, "open connections", f.admission.Connections(), clients)
}

func TestAConnectionGivesItsLargeBufferBackAndGoesOn(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	for range 2 {
		expect(t, "error code", produced(ask[*kmsg.ProduceResponse](c, f.produce(batchOf(strings.Repeat("x", 8<<10)))))[0].ErrorCode, 0)
		f.await("the buffer is given back", func() bool { return f.admission.Held() < connCost+minReadBytes })
	}
}

func TestAReadBufferKeepsEveryByteWhateverItsSize(t *testing.T) {
	sent := make([]byte, 200<<10)
	for i := range sent {
		sent[i] = byte(i % 251)
	}
	rapid.Check(t, func(t *rapid.T) {
		var pieces []io.Reader
		for rest := sent; len(rest) > 0; {
			n := min(len(rest), rapid.SampledFrom([]int{7, minReadBytes, 5000, 50_000}).Draw(t, "piece"))
			pieces = append(pieces, bytes.NewReader(rest[:n]))
			rest = rest[n:]
		}
		held, now := 0, time.Now()
		b := &readBuffer{source: io.MultiReader(pieces...), room: make([]byte, minReadBytes), hold: func(n int) { held += n }}
		for rest := sent; len(rest) > 0; {
			now = now.Add(bufferPeriod)
			b.shrink(now)
			b.shrink(now.Add(bufferPeriod))
			frame := make([]byte, min(len(rest), rapid.SampledFrom([]int{7, minReadBytes, 5000, 70_000}).Draw(t, "frame")))
			peeked := bytes.Clone(must(b.Peek(min(len(frame), readBufferBytes))))
			must(io.ReadFull(b, frame))
			if !bytes.HasPrefix(rest, peeked) || !bytes.HasPrefix(rest, frame) || held != len(b.room)-minReadBytes {
				t.Fatalf("wrong bytes, or %d held, with %d left", held, len(rest))
			}
			rest = rest[len(frame):]
		}
	})
}
