package cluster

// A value that fails its check is never acted on. Most can be put back from a log object. Those that no log object can
// give back, since they change too fast or are needed before any tool can run, are stored twice in each commit:
// the generation and the horizon (generations.go), the counter of producer ids, and the record of an upgrade.

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// plainKeys have no value, or text that is only compared with itself.
var plainKeys = []string{EraKey, SealKey, stampKey, markRequestKey, MoveKey, checkerKey, rollingKey, questionKey, answerKey, patrolKey}

// CheckValue returns envelope.ErrCorrupt unless the value of one of Keys or CounterKeys is as it was written.
func CheckValue(item catalog.Item) error {
	switch {
	case slices.Contains(plainKeys, item.Key):
		return nil
	case slices.Contains(GenerationKeys, item.Key):
		_, err := openGenerations(item.Value)
		return err
	}
	return envelope.Verify(item.Value)
}

// A keyPair is two keys to which every commit gives the same envelope. Below level 5 there is only the first.
type keyPair [2]string

func (p keyPair) put(value []byte) []catalog.Op {
	return []catalog.Op{catalog.Put(p[0], value), catalog.Put(p[1], value)}
}

func (p keyPair) ranges() []catalog.Range {
	return []catalog.Range{catalog.Key(p[0]), catalog.Key(p[1])}
}

// in returns the first sound one among some items. That is the zero Item if both are absent.
func (p keyPair) in(items []catalog.Item) (_ catalog.Item, err error) {
	for _, item := range items {
		if !slices.Contains(p[:], item.Key) {
			continue
		}
		damage := envelope.Verify(item.Value)
		if damage == nil {
			return item, nil
		}
		err = cmp.Or(err, fmt.Errorf("catalog key %s has no sound copy (see docs/operate/recovery.md): %w", item.Key, damage))
	}
	return catalog.Item{}, err
}

// A Repair replaces a damaged value. It fails with catalog.ErrConflict if that has been rewritten meanwhile.
type Repair func(context.Context) error

// PlanRepair returns nil unless the rest of the catalog tells what a damaged value should be.
// The caller of the Repair must know that its bucket is no copy.
func (c *Cluster) PlanRepair(ctx context.Context, key string) (Repair, error) {
	if c.Level() < level.Newest {
		return nil, nil // its own release could not read the result
	}
	switch key {
	case generationKey, horizonKey, CheckedHorizonKey:
		items, err := c.readFence(ctx)
		if _, lost := openFence(items); err != nil || lost != nil {
			return nil, err
		}
		return func(ctx context.Context) error { return c.rewriteFence(ctx, items) }, nil
	case counterKeys[0], counterKeys[1]:
		return c.planCopy(ctx, counterKeys)
	case upgradeKeys[0], upgradeKeys[1]:
		return c.planCopy(ctx, upgradeKeys)
	case confirmedKey:
		return c.Stamp, nil
	case numberedKey:
		return c.repairNumbered, nil
	case markedKey:
		return c.nameNewMark, nil
	case addressesKey:
		return func(ctx context.Context) error { return c.listAddresses(ctx, true) }, nil
	}
	return nil, nil
}

// nameNewMark is what a node's Mark does, and a tool's does not.
func (c *Cluster) nameNewMark(ctx context.Context) error {
	seen, err := c.verify(ctx)
	if err != nil {
		return err
	}
	naming, err := c.storeMark(ctx, seen)
	if err == nil {
		_, err = c.Commit(ctx, NoObjects, naming)
	}
	return err
}

func (c *Cluster) planCopy(ctx context.Context, p keyPair) (Repair, error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, p.ranges()...)
	if err != nil {
		return nil, err
	}
	sound, _ := p.in(slices.Concat(view.Ranges...))
	if sound.Revision == 0 {
		return nil, nil
	}
	return func(ctx context.Context) error {
		_, err := c.Commit(ctx, NoObjects, catalog.Txn{If: []catalog.Cond{catalog.Unchanged(sound.Key, sound.Revision)}, Then: p.put(sound.Value)})
		return err
	}, nil
}

// PlanIdentityRepair is PlanRepair for the one key without which nobody can join. It returns nil unless that is damaged.
// readMark returns the newest that the bucket says of its catalog.
func PlanIdentityRepair(ctx context.Context, cat catalog.Catalog, readMark func() (NewestMark, error)) (Repair, error) {
	damaged, err := catalog.Get(ctx, cat, IdentityKey)
	if err != nil || damaged.Revision == 0 || CheckValue(damaged) == nil {
		return nil, err
	}
	// The bucket comes first, or it could be newer than a healthy catalog's answer.
	newest, err := readMark()
	if err != nil {
		return nil, fmt.Errorf("catalog key %s is damaged: %w", IdentityKey, err)
	}
	e, err := readEvidence(ctx, cat)
	if err != nil {
		return nil, err
	}
	original := encodeIdentity(newest.Identity, newest.Level)
	// Writing the identity stamps all that came before, and so would cover up a catalog that was rolled back.
	if !envelope.IsRemainsOf(damaged.Value, original) || e.reached(newest.Level) < newest.Revision {
		return nil, fmt.Errorf("catalog key %s is damaged, and nothing shows this catalog to be the bucket's newest: %w", IdentityKey, ErrMismatch)
	}
	return func(ctx context.Context) error {
		_, err := cat.Commit(ctx, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(IdentityKey, damaged.Revision), catalog.Unchanged(confirmedKey, e.confirmed.Revision)},
			Then: []catalog.Op{catalog.Put(IdentityKey, original)},
		})
		return err
	}, nil
}

// reportDamage tells the operator, whose catalog has a bad disk even if no client is held up.
func (c *Cluster) reportDamage(items []catalog.Item) (found bool) {
	for _, item := range items {
		if err := CheckValue(item); err != nil {
			found = true
			c.complaints.Do(func() {
				c.log.Error("a value in the catalog is damaged; run `tarn repair`", "key", item.Key, "error", err)
			})
		}
	}
	return found
}
