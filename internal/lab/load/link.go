package load

import (
	"context"
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/lab/wire"
)

// broker is one producer's view of one broker.
type broker struct {
	address  string
	index    uint16
	ready    []int32 // queues that have something to send
	inFlight int
	link     *link // nil until the next request needs one
	spare    []*request
}

// link is one connection. Every request that is posted to it comes back to
// the producer exactly once, and in order.
type link struct {
	broker *broker
	posted chan posting
	asked  int32
}

// posting is a request and its bytes, which go back to run.frames once written.
type posting struct {
	request *request
	frame   *[]byte
}

type request struct {
	wire.Produce
	batches []*batch
	link    *link
	sent    time.Time
	err     error
}

func (b *broker) newRequest() *request {
	n := len(b.spare)
	if n == 0 {
		return new(request)
	}
	r := b.spare[n-1]
	b.spare, r.batches, r.err = b.spare[:n-1], r.batches[:0], nil
	return r
}

// drop ends a link that has failed.
func (b *broker) drop(l *link) {
	if b.link == l {
		close(l.posted)
		b.link = nil
	}
}

func (p *producer) post(ctx context.Context, to *broker, r *request) {
	if to.link == nil {
		l := &link{broker: to, posted: make(chan posting, maxInFlight)}
		to.link = l
		p.links.Go(func() { p.write(ctx, l) })
	}
	to.inFlight++
	to.link.asked++
	r.link = to.link
	r.Produce = wire.Produce{
		ClientID: p.run.wire.ClientID, CorrelationID: to.link.asked, From: p.identity,
		Timeout: p.run.wire.Timeout, Items: r.Items[:0],
	}
	for _, b := range r.batches {
		partition := p.family.partitions[b.queue]
		r.Items = append(r.Items, wire.Item{Topic: partition.Topic.Name, Partition: partition.Index, Sequence: b.sequence, Batch: &b.Batch})
	}
	// Encoding here, and not in write, finds the batches still in this core's cache.
	frame := p.run.frames.Get().(*[]byte)
	*frame = r.AppendTo((*frame)[:0])
	to.link.posted <- posting{r, frame}
}

// write connects and sends. It is apart from the producer's goroutine so that
// a broker that stops reading does not hold up the others.
func (p *producer) write(ctx context.Context, l *link) {
	config := p.run.wire
	conn, err := wire.Dial(ctx, config.Dial, l.broker.address, config.ClientID, config.Timeout)
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		// A write that hangs ends when read gives up on an earlier request, or on this one.
		err = conn.SetDeadline(time.Time{})
	}
	written := make(chan *request, maxInFlight)
	defer close(written)
	p.links.Go(func() { p.read(ctx, conn, err, written) })
	for {
		select {
		case <-ctx.Done():
			return
		case next, open := <-l.posted:
			if !open {
				return
			}
			next.request.sent = time.Now()
			written <- next.request
			if err == nil {
				if _, failed := conn.Write(*next.frame); failed != nil {
					conn.Close()
				}
			}
			p.run.frames.Put(next.frame)
		}
	}
}

func (p *producer) read(ctx context.Context, conn *wire.Conn, err error, written <-chan *request) {
	for r := range written {
		if err == nil {
			if err = r.await(conn); err != nil {
				conn.Close()
			}
			if errors.Is(err, wire.ErrMalformed) {
				p.run.wire.OnMalformed(err)
			}
		}
		r.err = err
		select {
		case <-ctx.Done():
		case p.replies <- r:
		}
	}
}

func (r *request) await(conn *wire.Conn) error {
	if err := conn.SetReadDeadline(r.sent.Add(r.Timeout)); err != nil {
		return err
	}
	body, err := conn.ReadReply(r.CorrelationID, true)
	if err != nil {
		return err
	}
	return r.ParseReply(body)
}
