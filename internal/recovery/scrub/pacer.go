package scrub

import (
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// requestBytes is the least that a request counts as, since small ones cost
	// money too. At the default rate there are 32 a second at most.
	requestBytes = 128 << 10
	// listedPerRequest is how many objects S3 lists at once.
	listedPerRequest = 1000
)

// A pacer is a Store whose reads keep to a rate. A read goes at full speed, and
// the next one waits until it is paid for. So a large file is in memory only
// briefly, which would not be so if it came in at the rate.
type pacer struct {
	objstore.Store
	bytesPerSecond int64
	read           prometheus.Counter
	charged        atomic.Int64

	mu     sync.Mutex
	paidAt time.Time
}

// charge books bytes, and returns when all that was booked before is paid for.
func (p *pacer) charge(bytes int64) (turn time.Time) {
	p.charged.Add(bytes)
	p.mu.Lock()
	defer p.mu.Unlock()
	turn = time.Now()
	if p.paidAt.After(turn) {
		turn = p.paidAt
	}
	p.paidAt = turn.Add(time.Duration(float64(bytes) / float64(p.bytesPerSecond) * float64(time.Second)))
	return turn
}

func (p *pacer) wait(ctx context.Context, bytes int64) error {
	return backoff.Sleep(ctx, time.Until(p.charge(bytes)))
}

// Get implements objstore.Store.
func (p *pacer) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	booked := max(r.Length, requestBytes)
	if err := p.wait(ctx, booked); err != nil {
		return nil, err
	}
	data, err := p.Store.Get(ctx, name, r)
	p.read.Add(float64(len(data)))
	p.charge(max(0, int64(len(data))-booked))
	return data, err
}

// List implements objstore.Store.
func (p *pacer) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		listed := 0
		for object, err := range p.Store.List(ctx, prefix) {
			if err == nil && listed%listedPerRequest == 0 {
				err = p.wait(ctx, requestBytes)
			}
			listed++
			if !yield(object, err) || err != nil {
				return
			}
		}
	}
}
