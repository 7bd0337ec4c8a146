package restore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A key that is added to a family needs no mention anywhere.
func TestANewKindOfKeyIsRestoredInEveryRecordedFamily(t *testing.T) {
	// A restore decodes or rebuilds these, so a new kind of key in them needs work of its own.
	decoded := []string{lane.BandPrefix, lane.EntryPrefix, lane.CheckpointPrefix, index.RootPrefix, cataloglog.ForkKeys.Start, topic.Keys.Start, schema.Keys.Start, groupstore.Keys.Start}
	w := newWorld(t)
	value := envelope.Format{Tag: "XX", Version: 1}.Seal(nil)
	var keys []string
	for _, family := range cataloglog.RecordedKeys() {
		if !slices.Contains(decoded, family.Start) {
			keys = append(keys, family.Start+"new-kind")
			must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(family.Start+"new-kind", value)}}))
		}
	}
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(lane.SecretKey, value)}}))
	w.record()
	w.restore()
	for _, key := range append(keys, lane.SecretKey) {
		if !bytes.Equal(must(catalog.Get(w.ctx, w.Catalog, key)).Value, value) {
			t.Errorf("%s is forgotten", key)
		}
	}
}

func TestANodeCommitsNoKeyThatARestoreWouldForget(t *testing.T) {
	w := newWorld(t)
	node := must(cluster.Await(w.ctx, cluster.StartConfig{
		Catalog: w.Catalog, Store: w.Store, IsDeclared: cataloglog.IsDeclared, Logger: quiet,
	}))
	for key, want := range map[string]error{"quotas/new": nil, "routes/new": nil, "undeclared/new": cluster.ErrUndeclaredKey} {
		_, err := node.Commit(w.ctx, cluster.NoObjects, catalog.Txn{Parts: []catalog.Part{{Then: []catalog.Op{catalog.Put(key, nil)}}}})
		if written := must(catalog.Get(w.ctx, w.Catalog, key)).Revision != 0; !errors.Is(err, want) || written != (want == nil) {
			t.Errorf("%s: %v, and written: %v", key, err, written)
		}
	}
}
