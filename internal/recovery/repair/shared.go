package repair

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/quota"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A sharedSet is a range of keys of which every node keeps a copy. Nodes read it
// again only when its sentinel is rewritten.
type sharedSet struct {
	name     string
	keys     catalog.Range
	sentinel string
}

var sharedSets = []sharedSet{
	{"topics", topic.Keys, topic.SentinelKey},
	{"schemas", schema.Keys, schema.SentinelKey},
	{"users and ACLs", access.Keys, access.SentinelKey},
	{"quotas", catalog.Key(quota.Key), quota.Key},
}

// mendSharedKeys puts back the values of topics, schemas, users, ACLs and quotas that fail their checksums.
func (r *run) mendSharedKeys(ctx context.Context) error {
	for _, set := range sharedSets {
		look := func(ctx context.Context, a *attempt) error { return r.lookAtSet(ctx, a, set) }
		if err := r.settle(ctx, subject{name: set.name, look: look}); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) lookAtSet(ctx context.Context, a *attempt, set sharedSet) error {
	view, err := r.catalog.Read(ctx, catalog.Latest, set.keys, catalog.Key(set.sentinel))
	if err != nil {
		return err
	}
	damaged := slices.DeleteFunc(view.Ranges[0], func(item catalog.Item) bool {
		return item.Key == topic.GuardKey || envelope.Verify(item.Value) == nil
	})
	if len(damaged) == 0 {
		return nil
	}
	past, err := r.past(ctx, set.keys)
	if err != nil {
		return err
	}

	sentinel := view.First(1)
	txn := catalog.Txn{If: []catalog.Cond{catalog.Unchanged(set.sentinel, sentinel.Revision)}}
	mends := 0
	for _, item := range damaged {
		// Only the very revision will do. An older value may lack partitions, or a denial.
		i := slices.IndexFunc(past, func(p catalog.Item) bool { return p.Key == item.Key && p.Revision == item.Revision })
		switch {
		case i < 0:
			a.unmended("catalog key %s is damaged, and no backup has its value; see docs/operate/recovery.md", item.Key)
			continue
		case mends == catalog.MaxOps/2:
			continue // the next look finds it
		case item.Key == set.sentinel:
			sentinel.Value = past[i].Value
		default:
			txn.If = append(txn.If, catalog.Unchanged(item.Key, item.Revision))
			txn.Then = append(txn.Then, catalog.Put(item.Key, past[i].Value))
		}
		mends++
		a.mended(item.Key, "put back the value that a backup has for the same revision")
	}
	if mends > 0 {
		txn.Then = append(txn.Then, catalog.Put(set.sentinel, sentinel.Value))
		a.commit = func(ctx context.Context) error { return r.send(ctx, cluster.NoObjects, txn) }
	}
	return nil
}
