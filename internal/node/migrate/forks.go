package migrate

import (
	"context"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// unnamedIndexBytes is the cache for one walk of each index.
const unnamedIndexBytes = 64 << 20

// RecordForks puts the backup.Forks of earlier releases' restores into the catalog. It may run beside nodes.
//
// The earliest releases wrote none. Such a restore may have given offsets out again, and nothing says when it
// was. So its Fork names the files that no table has now: all that it gave up are among them, and none that is needed.
func RecordForks(ctx context.Context, c *cluster.Cluster, store objstore.Store) error {
	if c.Identity().Restore == "" {
		return nil
	}
	forks, guessed, err := backup.ReadForks(ctx, c, store)
	if err != nil || slices.ContainsFunc(forks, func(f backup.Fork) bool { return len(f.Objects) > 0 }) {
		return err
	}
	if guessed {
		forks = nil
	}
	unrecorded, err := backup.HasRestoreWithoutForks(ctx, store, c.Identity())
	if err != nil {
		return err
	}
	if guessed || unrecorded {
		objects, err := unnamedInTables(ctx, c, store)
		if err != nil {
			return err
		}
		if len(objects) > 0 {
			forks = slices.Insert(forks, 0, backup.Fork{Objects: objects})
		}
	}

	// Pieces that are there without the rest count as none, so this can be done again.
	items := backup.ForkItems(forks)
	for i, item := range items {
		ops := []catalog.Op{catalog.Put(item.Key, item.Value)}
		if i == len(items)-1 {
			ops = append(ops, catalog.Delete(catalog.Range{Start: item.Key + "\x00", End: cataloglog.ForkKeys.End}))
		}
		if _, err := c.Commit(ctx, cluster.NoObjects, catalog.Txn{Then: ops}); err != nil {
			return err
		}
	}
	return nil
}

// unnamedInTables returns, in order, the table files and starts that no index names, and that none ever can.
// Of a table whose index is damaged that is all which cannot be found in it.
func unnamedInTables(ctx context.Context, c *cluster.Cluster, store objstore.Store) (objects []string, _ error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, cluster.Keys, catalog.Prefix(index.RootPrefix), catalog.Prefix(index.ProposalPrefix))
	if err != nil {
		return nil, err
	}
	tables, err := index.DecodeTables(view.Ranges[1:])
	if err != nil {
		return nil, err
	}
	named := map[string]bool{}
	reader := index.NewReader(store, unnamedIndexBytes)
	for _, t := range tables {
		for _, p := range t.Proposals {
			named[p.Object] = true
		}
		err := damage.Insist(ctx, func() error { return reader.Objects(ctx, t.Root, func(object string) { named[object] = true }) })
		if err != nil && !damage.Is(err) {
			return nil, err
		}
	}

	// A restore starts the horizon above all earlier objects.
	horizon := cluster.DecodeFence(view.Ranges[0]).Horizon
	for object, err := range store.List(ctx, snapshot.Root) {
		if err != nil {
			return nil, err
		}
		g, ours := cluster.GenerationOf(object.Name)
		isSource := strings.HasSuffix(object.Name, ".parquet") || strings.HasSuffix(object.Name, ".starts")
		if ours && g < horizon && isSource && !named[object.Name] {
			objects = append(objects, object.Name)
		}
	}
	return objects, nil
}
