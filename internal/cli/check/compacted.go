package check

import (
	"context"

	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/clean"
)

// compacted checks that no key is there twice among the rows that a table counts as clean.
// Its tombstones go on the strength of that.
func (p *pass) compacted(ctx context.Context, root *index.Root, w inspect.Witness) error {
	finder := clean.Finder{
		Gatherer: objstore.NewGatherer(p.Store, maxParallel, maxHeldBytes/8), MemoryBytes: maxHeldBytes, Yield: context.Context.Err,
		Reserve: func(ctx context.Context, bytes int64) (func(), error) {
			return func() { p.memory.Release(bytes) }, p.memory.Acquire(ctx, bytes)
		},
	}
	for _, band := range root.Bands() {
		chain, err := clean.ReadChain(ctx, p.index, root, band)
		if err != nil {
			return err
		}
		audit := clean.Audit(chain)
		found, err := finder.Find(ctx, audit, 0, len(audit.Files))
		if err != nil {
			return err
		}
		for _, mask := range found.Masks {
			if mask.Marked > 0 {
				w.Wrong("%s counts as compacted, but %d of its rows have a later one of their key", mask.File.Object, mask.Marked)
			}
		}
	}
	return nil
}
