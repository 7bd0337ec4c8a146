package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// The counter is outside the cluster's prefix, which every node watches.
const producerCounterKey = "producer-ids"

var counterKeys = keyPair{producerCounterKey, producerCounterKey + "-copy"}

// CounterKeys hold the counter of producer ids.
var CounterKeys = counterKeys.ranges()

// Entries store differences between producer ids, and cold producers are
// skipped by their range, so ids should be dense and in time order. Hence a
// node takes few at a time, more only while they go fast, and drops leftovers.
const (
	minIDBlock   = 1
	maxIDBlock   = 256
	idEpochShift = 47
	maxIDBackoff = 200 * time.Millisecond
)

// idsSkippedByEra is far more than can be taken in the seconds that a catalog may be rolled back by.
// An epoch has room for eight million such skips.
const idsSkippedByEra = 1 << 24

var errNoMoreIDs = errors.New("this epoch has no more producer ids")

// IDBlockLife is how long a node keeps the ids that it has taken.
const IDBlockLife = 10 * time.Second

var counterFormat = envelope.Format{Tag: "PI", Version: 1}

// ProducerIDs hands out ids that are unique in the cluster. Each contains the
// cluster's epoch, so that a restored counter cannot repeat one. Nor can one that was rolled back:
// ids are taken only in an era that a log object has, so either the catalog is refused, or
// it is still in that era, and the next begins by skipping ids.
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
	if age := time.Since(p.taken); p.next == p.end || age > IDBlockLife {
		if p.size = min(2*p.size, maxIDBlock); age > time.Second {
			p.size = minIDBlock
		}
		if err := p.take(ctx); err != nil {
			return record.NoProducer, err
		}
	}
	p.next++
	return p.cluster.producerID(p.next - 1), nil
}

// take raises the counter. If the outcome is unknown the ids are left unused.
func (p *ProducerIDs) take(ctx context.Context) error {
	for backoff := time.Millisecond; ; backoff = min(2*backoff, maxIDBackoff) {
		if p.cluster.ReadOnly() {
			return ErrReadOnly // and no era is worth waiting for
		}
		era, err := p.cluster.Era(ctx)
		if err != nil {
			return err
		}
		first, unchanged, err := p.cluster.readProducerCounter(ctx)
		if err != nil {
			return err
		}
		if first+p.size > 1<<idEpochShift {
			return errNoMoreIDs
		}
		_, err = p.cluster.CommitIn(ctx, era, NoObjects, catalog.Txn{
			If:   []catalog.Cond{unchanged},
			Then: counterKeys.put(counterFormat.Marshal(first + p.size)),
		})
		if err == nil {
			p.next, p.end, p.taken = first, first+p.size, time.Now()
		}
		if !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, ErrEraOver) {
			return err
		}
		p.size = min(2*p.size, maxIDBlock)
		time.Sleep(rand.N(backoff))
	}
}

// skipProducerIDs returns the write that rules out all ids which the catalog may have forgotten.
func (c *Cluster) skipProducerIDs(ctx context.Context) ([]catalog.Op, error) {
	first, _, err := c.readProducerCounter(ctx)
	if errors.Is(err, envelope.ErrCorrupt) || errors.Is(err, envelope.ErrVersion) {
		return nil, nil // a damaged counter gives out no id, and must not stop the producers that have one
	} else if err != nil {
		return nil, err
	}
	return counterKeys.put(counterFormat.Marshal(first + idsSkippedByEra)), nil
}

// NextProducerID returns an id above all that have been handed out. Nodes go on
// handing out lower ones, which they had taken before, for IDBlockLife.
func (c *Cluster) NextProducerID(ctx context.Context) (record.ProducerID, error) {
	first, _, err := c.readProducerCounter(ctx)
	return c.producerID(first), err
}

func (c *Cluster) producerID(count int64) record.ProducerID {
	return c.Identity().FirstProducerID() | record.ProducerID(count)
}

// FirstProducerID returns an id above all of earlier epochs, and above none of this one.
func (id Identity) FirstProducerID() record.ProducerID {
	return record.ProducerID(id.Epoch) << idEpochShift
}

func (c *Cluster) readProducerCounter(ctx context.Context) (first int64, unchanged catalog.Cond, _ error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, CounterKeys...)
	if err != nil {
		return 0, catalog.Cond{}, err
	}
	items := slices.Concat(view.Ranges...)
	c.reportDamage(items)
	item, err := counterKeys.in(items)
	if err != nil || item.Revision == 0 {
		return 1, catalog.Unchanged(producerCounterKey, 0), err
	}
	err = counterFormat.Unmarshal(item.Value, &first)
	return first, catalog.Unchanged(item.Key, item.Revision), err
}
