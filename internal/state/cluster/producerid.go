package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The counter is outside the cluster's prefix, which every node watches.
const producerCounterKey = "producer-ids"

// Entries store differences between producer ids, and cold producers are
// skipped by their range, so ids should be dense and in time order. Hence a
// node takes few at a time, more only while they go fast, and drops leftovers.
const (
	minIDBlock   = 1
	maxIDBlock   = 256
	idBlockLife  = 10 * time.Second
	idEpochShift = 47
	maxIDBackoff = 200 * time.Millisecond
)

var counterFormat = envelope.Format{Tag: "PI", Version: 1}

// ProducerIDs hands out ids that are unique in the cluster. Each contains the
// cluster's epoch, so that a restored counter cannot repeat one.
type ProducerIDs struct {
	cluster *Cluster
	turn    chan struct{} // guards the rest; a mutex could not be abandoned

	next, end int64
	size      int64
	taken     time.Time
}

// NewProducerIDs returns an allocator for one node.
func NewProducerIDs(c *Cluster) *ProducerIDs {
	return &ProducerIDs{cluster: c, turn: make(chan struct{}, 1)}
}

// Next returns a new id.
func (p *ProducerIDs) Next(ctx context.Context) (record.ProducerID, error) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return record.NoProducer, ctx.Err()
	}
	if age := time.Since(p.taken); p.next == p.end || age > idBlockLife {
		if p.size = min(2*p.size, maxIDBlock); age > time.Second {
			p.size = minIDBlock
		}
		if err := p.take(ctx); err != nil {
			return record.NoProducer, err
		}
	}
	p.next++
	return record.ProducerID(int64(p.cluster.identity.Epoch)<<idEpochShift | (p.next - 1)), nil
}

// take raises the counter. If the outcome is unknown the ids are left unused.
func (p *ProducerIDs) take(ctx context.Context) error {
	for backoff := time.Millisecond; ; backoff = min(2*backoff, maxIDBackoff) {
		item, err := catalog.Get(ctx, p.cluster.Catalog(), producerCounterKey)
		if err != nil {
			return err
		}
		first := int64(1)
		if item.Revision != 0 {
			if err := counterFormat.Unmarshal(item.Value, &first); err != nil {
				return err
			}
		}
		_, err = p.cluster.Catalog().Commit(ctx, catalog.Txn{
			If:   append(p.cluster.Guard(NoObjects), catalog.Unchanged(producerCounterKey, item.Revision)),
			Then: []catalog.Op{catalog.Put(producerCounterKey, counterFormat.Marshal(first+p.size))},
		})
		if err == nil {
			p.next, p.end, p.taken = first, first+p.size, time.Now()
		}
		if !errors.Is(err, catalog.ErrConflict) {
			return err
		}
		p.size = min(2*p.size, maxIDBlock)
		time.Sleep(rand.N(backoff))
	}
}
