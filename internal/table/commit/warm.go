package commit

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/state/index"
)

// maxWarming bounds the bands whose pages one commit reads ahead at once.
const maxWarming = 32

// warm reads the pages at the ends of all chains into the cache, side by side. A draft goes through the
// bands one by one, so for a compactor that has just taken a wide table over it would take seconds.
// Retention needs the oldest pages, and a head that is full the newest.
//
// It only saves time. The draft meets any error again, and reports it.
func (tb *table) warm(ctx context.Context, root *index.Root, oldest, newest bool) {
	bands := root.Bands()
	if len(bands) < 2 || !oldest && !newest {
		return
	}
	if _, err := tb.Index.Chains(ctx, root); err != nil {
		return
	}
	var reads errgroup.Group
	reads.SetLimit(maxWarming)
	// walk ends at the first file, or at the end.
	walk := func(band index.Band, enter func(*index.Node) bool) {
		reads.Go(func() error {
			for n, err := range tb.Index.Walk(ctx, root, band, enter) {
				if err != nil || n.IsFile() {
					break
				}
			}
			return nil
		})
	}
	for _, band := range bands {
		if oldest {
			walk(band, func(*index.Node) bool { return true })
		}
		if newest {
			var end index.Serial // of the topmost page, which comes first
			walk(band, func(n *index.Node) bool {
				end = max(end, n.To)
				return n.To == end
			})
		}
	}
	_ = reads.Wait()
}
