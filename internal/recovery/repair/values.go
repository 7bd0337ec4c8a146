package repair

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// tableKeys are left to the looks at their tables, which can also derive some. See keys.go.
var tableKeys = []catalog.Range{catalog.Prefix(index.RootPrefix), catalog.Prefix(index.LayoutPrefix), catalog.Prefix(index.ProposalPrefix)}

// sentinels has the families of which every node keeps a copy. Nodes read one again only when that key is rewritten.
var sentinels = map[catalog.Range]string{topic.Keys: topic.SentinelKey, schema.Keys: schema.SentinelKey, access.Keys: access.SentinelKey}

// repairValues replaces the values that fail their checks, in some of cataloglog.OwnKeys.
func (r *run) repairValues(ctx context.Context, families ...catalog.Range) error {
	return each(families, maxParallelSubjects, func(family catalog.Range) error {
		name, _, _ := strings.Cut(family.Start, "/")
		return r.settle(ctx, subject{name: name, look: func(ctx context.Context, a *attempt) error { return r.lookAtValues(ctx, a, family) }})
	})
}

func (r *run) lookAtValues(ctx context.Context, a *attempt, family catalog.Range) error {
	damaged, err := cataloglog.FindDamage(ctx, r.catalog, family)
	if err != nil {
		return err
	}
	originals, err := r.originals(ctx, damaged...)
	if err != nil {
		return err
	}
	var fixes []cluster.Repair
	for _, d := range damaged {
		fix, how, err := r.planValue(ctx, d.Item, originals[d.Key], sentinels[family])
		switch {
		case err != nil:
			return inspect.UnreachableError{Err: err}
		case fix == nil:
			a.unrepaired("catalog key %s is damaged, and no backup has its value; see docs/operate/recovery.md", d.Key)
		default:
			a.repaired(d.Key, "%s", how)
			fixes = append(fixes, fix)
		}
	}
	if len(fixes) > 0 {
		a.commit = func(ctx context.Context) error { return applyAll(ctx, fixes) }
	}
	return nil
}

// applyAll passes over a value that has been rewritten meanwhile. The next look finds any that is still damaged.
func applyAll(ctx context.Context, fixes []cluster.Repair) error {
	for _, fix := range fixes {
		fixing, cancel := context.WithTimeout(ctx, maxSends*commitTimeout)
		err := fix(fixing)
		cancel()
		if err != nil && !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, errUnsettled) {
			return inspect.UnreachableError{Err: err}
		}
	}
	return nil
}

func (r *run) originals(ctx context.Context, damaged ...cataloglog.Damaged) (map[string][]byte, error) {
	found, err := cataloglog.Originals(ctx, r.cluster, envelopes{r.store}, damaged)
	if err != nil {
		return nil, inspect.UnreachableError{Err: err}
	}
	return found, nil
}

const putBack = "put back the value that the bucket has of the same write"

// planValue returns no Repair if nothing can take the place of a damaged value.
func (r *run) planValue(ctx context.Context, item catalog.Item, original []byte, sentinel string) (_ cluster.Repair, how string, _ error) {
	replace := func(op catalog.Op) cluster.Repair {
		return func(ctx context.Context) error { return r.replaceValue(ctx, item, op, sentinel) }
	}
	derived, err := r.cluster.PlanRepair(ctx, item.Key)
	switch {
	case err != nil, derived != nil:
		return derived, "wrote it again from what the cluster knows", err
	case original != nil:
		return replace(catalog.Put(item.Key, original)), putBack, nil
	case item.Key == access.TokenKey:
		return replace(access.NewTokenKey()), "made a new key; holders of bearer tokens must sign in again", nil
	case groupstore.TombstoneKeys.Contains(item.Key):
		return replace(groupstore.BlankTombstone(item.Key)), "wrote another; nothing depends on its value", nil
	case item.Key == groupstore.SettingsKey:
		return replace(groupstore.BlankSettings()), "dropped the settings of groups, so all have commit.durability=bucket; set them again", nil
	case cataloglog.IsHint(item.Key):
		return replace(catalog.Delete(catalog.Key(item.Key))), "dropped the hint; nodes write it again", nil
	}
	return nil, "", nil
}

func (r *run) replaceValue(ctx context.Context, item catalog.Item, op catalog.Op, sentinel string) error {
	txn := catalog.Txn{If: []catalog.Cond{catalog.Unchanged(item.Key, item.Revision)}, Then: []catalog.Op{op}, Replaces: true}
	if sentinel != "" && sentinel != item.Key {
		current, err := catalog.Get(ctx, r.catalog, sentinel)
		if err != nil {
			return err
		}
		// A damaged one keeps the revision by which its value is found, and its own fix tells the nodes.
		txn.If = append(txn.If, catalog.Unchanged(sentinel, current.Revision))
		if envelope.Verify(current.Value) == nil {
			txn.Then = append(txn.Then, catalog.Put(sentinel, current.Value))
		}
	}
	return r.send(ctx, cluster.NoObjects, txn)
}

// repairIdentity lets nodes, and this repair, into a catalog whose identity is damaged.
func (r *run) repairIdentity(ctx context.Context) error {
	fix, err := cluster.PlanIdentityRepair(ctx, r.Catalog, func() (cluster.NewestMark, error) {
		marked, err := cluster.ReadNewestMark(ctx, r.Store)
		if err != nil {
			return cluster.NewestMark{}, err
		}
		logged, err := cataloglog.ReadNewestMark(ctx, r.Store)
		if logged.Identity == marked.Identity {
			marked.Revision = max(marked.Revision, logged.Revision)
		}
		return marked, err
	})
	if fix == nil {
		return err
	}
	done := &Report{Repaired: []Fix{{In: "cluster", Object: cluster.IdentityKey, How: "wrote it again from the bucket's marks"}}}
	if r.DryRun {
		r.record(done)
		return fmt.Errorf("catalog key %s is damaged, and nothing else can be looked at until a repair has fixed it", cluster.IdentityKey)
	}
	if err := fix(ctx); err != nil {
		return err
	}
	r.record(done)
	return nil
}

// joinDespiteDamage is join that first repairs the record of an upgrade, if that keeps everybody out.
func (r *run) joinDespiteDamage(ctx context.Context) (err error) {
	if err := r.join(ctx); r.DryRun || !errors.Is(err, envelope.ErrCorrupt) {
		return err
	}
	joining, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if r.cluster, err = backup.VisitAnyLevel(joining, r.Catalog, r.Store); err != nil {
		return err
	}
	if err := backup.VerifyNoCopy(ctx, r.cluster, r.Store); err != nil {
		return err
	}
	r.catalog = inspect.Catalog{Reader: r.cluster.Catalog()}
	if err := r.repairValues(ctx, cluster.Keys); err != nil {
		return err
	}
	return r.join(ctx)
}
