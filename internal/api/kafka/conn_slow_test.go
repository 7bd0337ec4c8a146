package kafka

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"
	"weak"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
)

// evict forgets all batches, as a cache would. It returns a way to tell whether any is still in memory.
func (l *fakeLog) evict() (anyAlive func() bool) {
	var blocks []weak.Pointer[byte]
	l.locked(func() {
		for _, batches := range l.batches {
			for _, b := range batches {
				blocks = append(blocks, weak.Make(&b.Built[0]))
			}
		}
		clear(l.batches)
	})
	return func() bool {
		runtime.GC()
		for _, block := range blocks {
			if block.Value() != nil {
				return true
			}
		}
		return false
	}
}

func TestReplyToASlowConsumerKeepsNoBlockAlive(t *testing.T) {
	const batches = 40
	value := strings.Repeat("v", 500<<10)
	try := func(t *testing.T, f *fixture, c *client, socket net.Conn) {
		expect(t, "narrowing the socket", socket.(*net.TCPConn).SetReadBuffer(256<<10), nil)
		for range batches {
			ask[kmsg.Response](c, f.produce(batchOf(value)))
		}
		c.send(f.fetch(0))
		want := must(c.frame())

		c.send(f.fetch(0))
		got := make([]byte, sizeBytes+len(want))
		must(io.ReadFull(c, got[:sizeBytes]))
		anyAlive := f.log.evict()
		f.await("the blocks are freed", func() bool {
			time.Sleep(stallCheck / 10) // each look is a whole collection
			return !anyAlive()
		})
		if used := int(f.budget(admission.Replies).Used()); used < batches*len(value) {
			t.Errorf("the reply is charged %d bytes", used)
		}
		must(io.ReadFull(c, got[sizeBytes:]))
		const correlationBytes = 4
		expect(t, "the reply is whole", bytes.Equal(got[sizeBytes+correlationBytes:], want[correlationBytes:]), true)
	}
	t.Run("plain", func(t *testing.T) {
		f := newFixture(t)
		c := f.dial()
		try(t, f, c, c.Conn)
	})
	t.Run("TLS", func(t *testing.T) {
		s := newSecured(t)
		c := s.bob()
		try(t, s.fixture, c, c.Conn.(*tls.Conn).NetConn())
	})
}
