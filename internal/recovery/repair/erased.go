package repair

// Segments and replaced files have the rows that were erased since, and the index does not say which.
// An erasure's order does, and it outlasts all of those objects.

import (
	"context"
	"slices"

	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/index"
)

// erased has the offsets of a topic's open erasures.
type erased struct {
	all erasure.Set
	// wholeKeys are those of them before which no row of the same key may be left.
	wholeKeys erasure.Set
}

// readErased must come before any source is read.
func (t *tableLook) readErased(ctx context.Context) error {
	orders, err := erasure.ReadOrders(ctx, t.store, t.topic.ID)
	var all, wholeKeys []erasure.Range
	for _, o := range orders {
		all = append(all, o.Offsets...)
		if o.WholeKeys {
			wholeKeys = append(wholeKeys, o.Offsets...)
		}
	}
	t.erased = erased{erasure.NewSet(all...), erasure.NewSet(wholeKeys...)}
	return err
}

// erasedKeysOf returns the offsets of the erased rows that may have superseded some of a file's.
func (t *tableLook) erasedKeysOf(file *index.Node) erasure.Set {
	return t.erased.wholeKeys.Of(func(partition int32) bool {
		run, ok := file.Run(partition)
		return ok && (isCompacted(run) || t.topic.Config.Compacts())
	})
}

// mayHaveErased is for a file that may be older than an erasure.
func (t *tableLook) mayHaveErased(file *index.Node) bool {
	return file.HasObject() && (t.erased.all.TouchesAny(file.Runs) || len(t.erasedKeysOf(file)) > 0)
}

// addErasedKeys makes erased rows count as tombstones. Their keys' earlier rows are in no
// order if compaction had dropped them, and would come back with nothing left to supersede them.
func (t *tableLook) addErasedKeys(ctx context.Context, to tombstones, want *index.Node, sources []*source) error {
	offsets := t.erasedKeysOf(want)
	sources = slices.Clone(sources)
	// The erasure may not have come to them yet.
	for _, n := range t.files() {
		if n.HasObject() && offsets.TouchesAny(n.Runs) {
			footer, err := t.findFooter(ctx, n.Object, n.Footer)
			if err != nil {
				return err
			}
			sources = append(sources, t.groupsOf(n.Object, footer)...)
		}
	}
	sources = slices.DeleteFunc(sources, func(s *source) bool { return !offsets.TouchesAny(s.runs) })
	return to.addFrom(ctx, sources, func(partition int32, r *row) bool { return offsets.Has(partition, r.offset) })
}
