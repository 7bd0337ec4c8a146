package kafka

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// heldTurns are a Writer's turns, of which none begins until the test says so.
type heldTurns struct {
	writer *ingest.Writer
	joined atomic.Int32
}

func (h *heldTurns) JoinTurn() *ingest.Turn {
	defer h.joined.Add(1)
	return h.writer.JoinTurn()
}

func (h *heldTurns) install(cfg *Config) { cfg.Turns = h }

func (h *heldTurns) attach(f *fixture) {
	h.writer = ingest.New(ingest.Config{Catalog: f.catalog, Cluster: f.member, Topics: f.cfg.Topics, Logger: f.cfg.Logger})
}

func (h *heldTurns) begin(t testing.TB) {
	var running sync.WaitGroup
	running.Go(func() { h.writer.Run(t.Context()) })
	t.Cleanup(running.Wait)
}

// pace has c send what makes the server leave its socket alone: two requests, which stay unanswered.
func (h *heldTurns) pace(f *fixture, c *client) {
	h.attach(f)
	ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{})
	f.log.pause()
	c.send(f.produce(batchOf("x")))
	c.send(f.produce(batchOf("x")))
	f.await("the connection waits for a turn", func() bool { return h.joined.Load() == 1 })
}

func TestAPacedConnectionIsReadInItsTurnAndAnsweredInOrder(t *testing.T) {
	check := func(t *testing.T, turns *heldTurns, f *fixture, c *client) {
		turns.pace(f, c)
		c.send(f.produce(batchOf("x")))
		c.send(f.produce(batchOf(strings.Repeat("y", 3*readBufferBytes))))
		c.send(&kmsg.MetadataRequest{})
		expect(t, "requests submitted before the turn", f.log.holding(), 2)

		turns.begin(t)
		f.await("all are submitted", func() bool { return f.log.holding() == 4 })
		f.log.resume()
		for i := range int64(4) {
			expect(t, "offset", produced(c.receive())[0].BaseOffset, i)
		}
		c.receive()
		// A tiny request is far below the low-water mark, which must be down again.
		ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{})
	}
	t.Run("plain", func(t *testing.T) {
		turns := new(heldTurns)
		f := newFixture(t, turns.install)
		check(t, turns, f, f.dial())
	})
	t.Run("TLS", func(t *testing.T) {
		turns := new(heldTurns)
		s := newSecured(t, turns.install)
		check(t, turns, s.fixture, s.bob())
	})
}

func TestAClientWithOneRequestAtATimeIsNeverPaced(t *testing.T) {
	turns := new(heldTurns)
	f := newFixture(t, turns.install)
	turns.attach(f)
	c := f.dial()
	for range 10 {
		ask[*kmsg.ProduceResponse](c, f.produce(batchOf("x")))
	}
	expect(t, "turns joined", turns.joined.Load(), 0)
}

func TestAPacedConnectionsLastRequestsAreWritten(t *testing.T) {
	turns := new(heldTurns)
	f := newFixture(t, turns.install)
	c := f.dial()
	turns.pace(f, c)
	c.send(f.produce(batchOf("x")))
	c.Conn.(*net.TCPConn).CloseWrite()
	turns.begin(t)
	f.await("it is submitted", func() bool { return f.log.holding() == 3 })
}

func TestADrainDoesNotWaitForATurn(t *testing.T) {
	turns := new(heldTurns)
	f := newFixture(t, turns.install)
	c := f.dial()
	turns.pace(f, c)
	f.drain()
	f.log.resume()
	c.receive()
	c.receive()
	c.expectClosed()
}
