package broker

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/expire"
)

// overdueCacheBytes holds the starts and the first index pages of topics that have something to expire.
const overdueCacheBytes = 4 << 20

// expireOverdue looks after the topics whose first band this broker sequences, so that one broker swaps a topic's root.
func (p *parts) expireOverdue(ctx context.Context) {
	cfg := &p.cfg
	mine := func(t *topic.Topic) bool {
		first, _ := t.Place(0)
		return p.router.Current().Sequencer(first.Band()).ID == cfg.Self.ID
	}
	expire.Overdue{
		Deleter: expire.Deleter{Catalog: p.catalog, Cluster: p.member, Topics: p.topics, Index: index.NewReader(cfg.Store, overdueCacheBytes)},
		Log:     lane.Log{Catalog: p.catalog, Store: cfg.Store}, Ledger: p.ledger, Mine: mine, Past: cfg.Past, Logger: cfg.Logger,
	}.Run(ctx)
}
