package kafka

// Most connections send a small request now and then. So each begins with a small read buffer and a
// short queue, and gets large ones, which are held in its name, only once it needs them.

import (
	"io"
	"sync"
	"sync/atomic"
	"time"
)

const (
	smallReadBytes  = 1 << 10
	readBufferBytes = 32 << 10
	// keepLargeFor is how long a connection keeps a large buffer that it does not need.
	keepLargeFor = 500 * time.Millisecond

	shortQueue = 16
	// maxInFlight is high because some clients send one partition in a request.
	maxInFlight   = 2048
	longQueueCost = 18 << 10
)

var largeBuffers = sync.Pool{New: func() any { return new([readBufferBytes]byte) }}

// A readBuffer is a bufio.Reader whose size follows the need.
type readBuffer struct {
	source io.Reader
	hold   func(bytes int) // is told of each change in size

	unread []byte
	small  []byte
	large  *[readBufferBytes]byte // or nil
	// outgrown says that the small buffer has been too small since keepUntil was set.
	outgrown  bool
	keepUntil time.Time
}

func (b *readBuffer) Buffered() int { return len(b.unread) }

// Discard drops bytes that Peek has returned.
func (b *readBuffer) Discard(n int) { b.unread = b.unread[n:] }

// Peek takes up to readBufferBytes. The result is good until the next call of any method.
func (b *readBuffer) Peek(n int) ([]byte, error) {
	for len(b.unread) < n {
		if err := b.fill(n); err != nil {
			return nil, err
		}
	}
	return b.unread[:n], nil
}

func (b *readBuffer) Read(into []byte) (int, error) {
	if len(b.unread) == 0 && len(into) >= readBufferBytes {
		return b.source.Read(into)
	}
	if len(b.unread) == 0 {
		if err := b.fill(len(into)); err != nil {
			return 0, err
		}
	}
	n := copy(into, b.unread)
	b.Discard(n)
	return n, nil
}

// fill reads once, into a buffer with room for wanted bytes. An error that comes with bytes will come again.
func (b *readBuffer) fill(wanted int) error {
	if b.large == nil && (b.outgrown || wanted > len(b.small)) {
		b.large = largeBuffers.Get().(*[readBufferBytes]byte)
		b.hold(readBufferBytes)
	}
	room := b.small
	if b.large != nil {
		room = b.large[:]
	}
	kept := copy(room, b.unread)
	n, err := b.source.Read(room[kept:])
	b.unread = room[:kept+n]
	b.outgrown = b.outgrown || len(b.unread) >= len(b.small)
	if n > 0 {
		return nil
	}
	return err
}

// shrink gives back a large buffer that is empty and has not been needed lately. If it
// is too early for that, it returns when to try again. Otherwise it returns the zero Time.
func (b *readBuffer) shrink(now time.Time) (again time.Time) {
	if len(b.unread) > 0 {
		return time.Time{}
	}
	if b.outgrown {
		b.outgrown = false
		b.keepUntil = now.Add(keepLargeFor)
	}
	if b.large == nil {
		return time.Time{}
	}
	if now.Before(b.keepUntil) {
		return b.keepUntil
	}
	largeBuffers.Put(b.large)
	b.large, b.unread = nil, nil
	b.hold(-readBufferBytes)
	return time.Time{}
}

// A requestQueue leads from a connection's reading goroutine to its writing one.
// The first time that the short channel is full it is closed, and the long one follows it.
type requestQueue struct {
	short chan *request
	long  atomic.Pointer[chan *request]
}

// back returns the channel to send to, or to close.
func (q *requestQueue) back() chan *request {
	if long := q.long.Load(); long != nil {
		return *long
	}
	return q.short
}

// front returns the channel to receive from. If that turns out closed, ask once more.
func (q *requestQueue) front() chan *request {
	if long := q.long.Load(); long != nil && len(q.short) == 0 {
		return *long
	}
	return q.short
}

func (c *conn) enqueue(r *request) {
	q := &c.queue
	if q.long.Load() == nil && len(q.short) == cap(q.short) {
		c.held.Hold(longQueueCost)
		q.long.Store(new(make(chan *request, maxInFlight)))
		close(q.short)
	}
	q.back() <- r
}
