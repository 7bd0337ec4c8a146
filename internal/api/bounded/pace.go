package bounded

import (
	"errors"
	"io"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/api/shed"
)

const (
	// minBytesPerSecond is the slowest that a client may send or read for long.
	minBytesPerSecond = 8 << 10
	// stepBytes is how much of a reply is written under one deadline. The kernel
	// wakes a writer only when much of its buffer is free, so less gains nothing.
	stepBytes = 256 << 10
)

// A pace is how long a client may still keep the server waiting. Waiting uses it
// up and bytes earn it back, so a trickle ends as a stall does. The time that the
// handler takes is not counted, which a deadline for the whole request would do.
type pace struct {
	left, most time.Duration
	until      func(time.Time) error
}

func worth(bytes int64) time.Duration { return time.Duration(bytes) * time.Second / minBytesPerSecond }

// step lets move wait for what is left, and for what it is sure to earn.
func (p *pace) step(sure int64, move func() (int64, error)) (int64, error) {
	began := time.Now()
	_ = p.until(began.Add(p.left + worth(sure))) // move fails too if the connection is closed
	n, err := move()
	p.left = min(p.most, p.left-time.Since(began)+worth(n))
	return n, err
}

func paced(next http.Handler, crowd *crowd, timeout time.Duration, maxBodyBytes int64) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		held := heldBy(r)
		visit := crowd.visit(r)
		defer visit.end()
		if r.Body == http.NoBody {
			visit.endWait()
		} else {
			// For a body that the handler leaves unread, which net/http then reads.
			_ = control.SetReadDeadline(time.Now().Add(timeout))
			r = r.WithContext(r.Context())
			body := &pacedBody{ReadCloser: http.MaxBytesReader(w, r.Body, maxBodyBytes), pace: pace{timeout, timeout, control.SetReadDeadline}, held: held, visit: visit}
			defer func() { held.Free(int(body.cost.Load())) }()
			r.Body = body
		}
		next.ServeHTTP(&pacedReply{w, pace{timeout, timeout, control.SetWriteDeadline}, held, visit}, r)
		// For what is still buffered, which may have to wait for that body.
		_ = control.SetWriteDeadline(time.Now().Add(2 * timeout))
	})
}

type pacedBody struct {
	io.ReadCloser
	pace
	held  *shed.Conn[string]
	cost  atomic.Int64 // of what has been read, perhaps by another goroutine than the handler's
	visit *visit
	ended error
}

func (b *pacedBody) Read(p []byte) (int, error) {
	// After the body, net/http reads on to see the client leave. A deadline set
	// then would cancel the request.
	if b.ended != nil {
		return 0, b.ended
	}
	n, err := b.step(0, func() (int64, error) {
		n, err := b.ReadCloser.Read(p)
		return int64(n), err
	})
	b.ended = err
	if errors.Is(err, io.EOF) {
		b.visit.endWait()
	}
	b.cost.Add(n * bodyGrowth)
	b.held.Hold(int(n * bodyGrowth))
	return int(n), err
}

type pacedReply struct {
	http.ResponseWriter
	pace
	held  *shed.Conn[string]
	visit *visit
}

// step is the pace's, during which the connection may have to make way.
func (w *pacedReply) step(sure int64, move func() (int64, error)) (int64, error) {
	w.visit.beginWait()
	defer w.visit.endWait()
	return w.pace.step(sure, move)
}

func (w *pacedReply) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *pacedReply) Write(p []byte) (written int, err error) {
	w.held.Hold(len(p) * replyGrowth)
	defer w.held.Free(len(p) * replyGrowth)
	for first := true; err == nil && (first || written < len(p)); first = false {
		part := p[written:min(written+stepBytes, len(p))]
		_, err = w.step(int64(len(part)), func() (int64, error) {
			n, err := w.ResponseWriter.Write(part)
			written += n
			return int64(n), err
		})
	}
	return written, err
}

// ReadFrom keeps sendfile, which sees through one LimitedReader but not two.
func (w *pacedReply) ReadFrom(from io.Reader) (written int64, _ error) {
	rest, ok := from.(*io.LimitedReader)
	if !ok {
		rest = &io.LimitedReader{R: from, N: math.MaxInt64}
	}
	for rest.N > 0 {
		size := min(rest.N, stepBytes)
		n, err := w.step(size, func() (int64, error) { return io.CopyN(w.ResponseWriter, rest.R, size) })
		written, rest.N = written+n, rest.N-n
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (w *pacedReply) Flush() { _ = w.FlushError() }

func (w *pacedReply) FlushError() error {
	_, err := w.step(0, func() (int64, error) { return 0, http.NewResponseController(w.ResponseWriter).Flush() })
	return err
}
