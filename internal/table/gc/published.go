package gc

import (
	"context"
	"errors"
	"slices"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/published"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// noteHolds takes the records of a Share, which must be of the same revision as its roots.
func (p *tablePass) noteHolds(items []catalog.Item) {
	p.holds = map[topic.ID][]published.Hold{}
	p.lapsed = nil
	for _, item := range items {
		id, _, err := published.ParseKey(item.Key)
		if err != nil {
			continue
		}
		record, _ := published.Decode(item) // a publisher writes a damaged one anew, well within the grace period
		lasting := record.Lasting(p.horizon)
		p.holds[id] = append(p.holds[id], lasting...)
		if len(lasting) == 0 {
			p.lapsed = append(p.lapsed, item)
		}
	}
}

// dropLapsed deletes the records that no publisher looks after any more.
func (p *tablePass) dropLapsed(ctx context.Context) error {
	for _, item := range p.lapsed {
		txn := catalog.Txn{If: []catalog.Cond{catalog.Unchanged(item.Key, item.Revision)}, Then: []catalog.Op{catalog.Delete(catalog.Key(item.Key))}}
		if _, err := p.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
	return nil
}

func sameStates(a, b []published.Hold) bool {
	return slices.EqualFunc(a, b, func(a, b published.Hold) bool { return a.State.Metadata == b.State.Metadata })
}

// heldObjects returns those that outside catalogs may point to, beside those of the current metadata.
func (c *census) heldObjects(ctx context.Context, holds []published.Hold, current string) (all []string, _ error) {
	for _, h := range holds {
		if h.State.Metadata == current {
			continue
		}
		objects, err := c.Objects(ctx, h.State)
		// Metadata that is damaged serves no query, and must not stop the table's sweep.
		if err != nil && !damage.Is(err) && !errors.Is(err, snapshot.ErrDamaged) {
			return nil, err
		}
		all = append(all, objects...)
	}
	return all, nil
}
