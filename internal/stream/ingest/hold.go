package ingest

import (
	"context"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
)

// When the store takes less than producers send, uploads queue in it until each
// one times out, and the store then works for nothing. So a window bounds the
// uploads in flight, and requests that it has no room for are held, in order.
//
// Once the oldest has been held for half the Timeout, all of them are refused.
// Refusing only the oldest would leave gaps in producers' sequences, and the
// batches behind a gap would be uploaded only to be refused.
//
// A store that is merely late keeps the window just as full. But the next upload can then take all that is held,
// so that waits for as long as a PUT may take.
const (
	minUploads = 2
	maxUploads = 32
)

var errOverloaded = fmt.Errorf("%w: the object store is too slow for the traffic", ErrRefused)

type heldRequest struct {
	*Request
	since time.Time
}

// hasRoom reports whether the next flush can take more. The caller holds w.mu.
func (w *Writer) hasRoom() bool {
	room := min(w.window.Limit(), w.fitting) - w.window.InFlight()
	return w.stopped || w.bytes < room*w.cfg.SegmentBytes
}

// noteQueue takes in an upload that has succeeded. The window shrinks only once uploads have been slow, and
// by then a queue that grows fast is too long for the newest. So this says how many would end in time, by Little's law.
func (w *Writer) noteQueue(u *upload, took time.Duration) {
	w.fitting = maxUploads
	if took > w.cfg.Timeout/4 {
		w.fitting = max(int(time.Duration(u.inFlight)*(w.cfg.Timeout*3/4)/took), minUploads)
	}
}

// admitHeld gathers as many held requests as there is room for.
func (w *Writer) admitHeld() {
	w.mu.Lock()
	n := 0
	for ; n < len(w.held) && w.hasRoom(); n++ {
		w.admit(w.held[n].Request, w.held[n].since)
	}
	admitted := w.held[:n]
	w.held = w.held[n:]
	w.mu.Unlock()

	for _, h := range admitted {
		h.release()
	}
	clear(admitted)
}

// refuseOverdue keeps requests from being held for long, until ctx ends.
func (w *Writer) refuseOverdue(ctx context.Context) {
	for ctx.Err() == nil {
		overdue, wait := w.takeOverdue()
		if len(overdue) > 0 {
			w.refuse(overdue)
		}
		if wait > 0 {
			_ = backoff.Sleep(ctx, wait)
			continue
		}
		select {
		case <-w.holding:
		case <-ctx.Done():
		}
	}
}

// takeOverdue removes all held requests if the oldest is overdue. Otherwise it
// says how long that will take, or zero if none is held.
func (w *Writer) takeOverdue() (overdue []heldRequest, wait time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.held) == 0 {
		return nil, 0
	}
	usual, held := w.cfg.Timeout/2, time.Since(w.held[0].since)
	if held < usual {
		return nil, usual - held
	}
	if left := w.cfg.Cluster.StoreTimeout(usual, putTrips) - held; left > 0 && w.heldBytes() <= w.cfg.SegmentBytes {
		return nil, min(left, usual/4) // more may come
	}
	overdue = w.held
	w.held = nil
	return overdue, 0
}

// heldBytes returns the size of the held requests. The caller holds w.mu.
func (w *Writer) heldBytes() (bytes int) {
	for _, h := range w.held {
		for i := range h.Batches {
			bytes += len(h.Batches[i].Records)
		}
	}
	return bytes
}

func (w *Writer) refuse(requests []heldRequest) {
	refused := 0
	for _, h := range requests {
		for i := range h.Batches {
			b := &h.Batches[i]
			b.Offset = -1
			if b.Err == nil {
				b.Err = errOverloaded
				refused++
			}
		}
		h.Done()
	}
	w.metrics.refused.WithLabelValues("overloaded").Add(float64(refused))
	w.warn("the object store is too slow for the traffic; refusing batches", "batches", refused)
}
