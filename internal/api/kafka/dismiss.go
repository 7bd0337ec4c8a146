package kafka

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

const (
	// cutAfter is how long a slow broker's dismissed connection may take to finish.
	// It is below lingerLimit, so that the socket is still ours.
	cutAfter = 400 * time.Millisecond
	// cloggedBytes is so much unsent that a client should not have to wait for it.
	cloggedBytes = 64 << 10
	// closingTime is longer than a stopping or drained broker usually takes to close a connection.
	closingTime = 1500 * time.Millisecond
	// returnDelay is several times what a reply to Metadata takes when it waits behind acknowledgements.
	returnDelay = 2 * time.Second
)

// openConns are a Server's connections.
type openConns struct {
	mu    sync.Mutex
	conns map[*conn]bool
}

// serve is conn.serve for a connection that can be drained by itself.
func (o *openConns) serve(draining context.Context, c *conn) {
	draining, c.drain = context.WithCancel(draining)
	defer c.drain()
	o.mu.Lock()
	if o.conns == nil {
		o.conns = map[*conn]bool{}
	}
	o.conns[c] = true
	o.mu.Unlock()

	c.serve(draining)

	o.mu.Lock()
	defer o.mu.Unlock()
	delete(o.conns, c)
}

func (o *openConns) all() []*conn {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Collect(maps.Keys(o.conns))
}

// Dismiss drains the connections that are open now, as a stopping broker does, so that
// their clients ask where to go. Call it once this broker is out of the routing. A client
// that comes back is served. A KafkaJS may first finish its rewind.
//
// A slow broker may need many seconds for what it has read, and for replies that are on
// their way. With hurry, its clients are not kept waiting for that: their connections are
// cut short. But not those of producers without idempotence, whose retries would be copies.
func (s *Server) Dismiss(hurry bool) {
	dismissed := s.open.all()
	for _, c := range dismissed {
		if !hurry && c.rewinding() {
			go func() {
				awaitRewinds(c.reading, []*conn{c})
				c.drain()
			}()
			continue
		}
		c.drain()
	}
	if !hurry {
		return
	}
	time.Sleep(cutAfter)
	for _, c := range dismissed {
		if !c.order.unsequenced.Load() {
			c.cutShort()
		}
	}
}

// holdBackReturningClient delays the start of a librdkafka's connection, if this broker has just been drained.
//
// A dismissed producer asks where to go, but also connects again at once. Without idempotence, what it
// sent here until it had the answer would be overtaken by what it then sends to the new broker.
func (c *conn) holdBackReturningClient() {
	if client := c.clientSoftware(); client != librdkafka && client != oldLibrdkafka {
		return
	}
	router := c.server.cfg.Router
	if slices.Contains(router.Current().WithDrained(nil, drainedListed), router.Self()) {
		select {
		case <-time.After(returnDelay):
		case <-c.reading.Done():
		}
	}
}

// holdBackListing delays librdkafka's request for all topics while a broker is closing its connections.
//
// The reply would send a producer to the new broker while it has batches that the old one will never read. It sends
// those again only after the close, behind later ones. A producer asks so early only if its application lists the topics.
func (c *conn) holdBackListing(req *kmsg.MetadataRequest) {
	if c.clientSoftware() != librdkafka || req.Topics != nil {
		return
	}
	router := c.server.cfg.Router
	if closing := router.WithLeaving(router.Current().WithDrained(nil, closingTime)); len(closing) > 0 {
		_ = backoff.Sleep(c.working, closingTime) // or this connection is ending too
	}
}

// holdBackPing delays franz-go's request for the brokers alone while one is stopping.
//
// The reply cannot list that one (see withDeparting), so the client will hang up on it. Until it has
// answered what it has read, a producer without idempotence would then send all that again.
func (c *conn) holdBackPing(req *kmsg.MetadataRequest) {
	if c.clientSoftware() != franzGo || !c.notKafkaJS.Load() || !asksForNoTopic(req) {
		return
	}
	ctx, cancel := context.WithTimeout(c.working, closingTime)
	defer cancel()
	for len(c.server.cfg.Router.WithLeaving(nil)) > 0 && ctx.Err() == nil {
		_ = backoff.Sleep(ctx, closingTime/50)
	}
}

// cutShort tells the client that no more replies will come.
//
// A reset drops what the kernel has yet to send. But it is sent only once, so on a bad network
// a client that just waits may never hear of it. The end of the stream is sent until it arrives.
// Both calls fail only if the socket is closed already.
func (c *conn) cutShort() {
	if c.tcp == nil {
		c.abort()
		return
	}
	if path, _ := readPathInfo(c.tcp); path.unsent > cloggedBytes {
		_ = c.tcp.SetLinger(0)
		c.abort()
		return
	}
	c.writing.end()
	_ = c.tcp.CloseWrite()
}

func tcpOf(socket net.Conn) *net.TCPConn {
	tcp, _ := socket.(*net.TCPConn)
	return tcp
}
