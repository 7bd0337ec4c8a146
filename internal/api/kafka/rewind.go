package kafka

// Letting KafkaJS finish a rewind before its coordinator goes.
//
// It commits its seeks one by one, and each waits for the bucket. If one fails, admin.setOffsets
// drops the rest and still resolves. See journal/bug-kafkajs-rewinds-in-part.md.

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/stream/group"
)

// A rewind follows those commits of a connection's KafkaJS member that wait for the bucket.
type rewind struct {
	waiting  atomic.Bool
	answered atomic.Pointer[time.Time] // the last of them
}

func (w *rewind) beginWait() { w.waiting.Store(true) }

func (w *rewind) endWait() {
	w.answered.Store(new(time.Now()))
	w.waiting.Store(false)
}

func (c *conn) rewinding() bool {
	if c.rewind.waiting.Load() {
		return true
	}
	answered := c.rewind.answered.Load()
	return answered != nil && time.Since(*answered) < group.RewindGap
}

// AwaitRewinds returns once no client is in the middle of a rewind, or after group.RewindLimit.
// Call it before a stopping broker leaves the routing.
func (s *Server) AwaitRewinds(ctx context.Context) { awaitRewinds(ctx, s.open.all()) }

func awaitRewinds(ctx context.Context, conns []*conn) {
	ctx, cancel := context.WithTimeout(ctx, group.RewindLimit)
	defer cancel()
	for ctx.Err() == nil && slices.ContainsFunc(conns, (*conn).rewinding) {
		_ = backoff.Sleep(ctx, group.RewindGap/20)
	}
}
