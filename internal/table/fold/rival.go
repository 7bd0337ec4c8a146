package fold

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// rivalEvery is how often a band's first round looks whether the last owner has finished after all.
const rivalEvery = 150 * time.Millisecond

// errOvertaken ends a round whose files would be stale. The next begins at once, from where the other ended.
var errOvertaken = errors.New("another compactor has folded these entries")

// watchRival ends a round as soon as another's file continues a job's table. It watches until stop is called.
func (b *band) watchRival(ctx context.Context, job *Job, end context.CancelCauseFunc) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watching sync.WaitGroup
	known := *b.known[job.Topic]
	watching.Go(func() {
		for backoff.Sleep(ctx, rivalEvery) == nil {
			if b.isOvertaken(ctx, &known, job) {
				end(errOvertaken)
			}
		}
	})
	return func() {
		cancel()
		watching.Wait()
	}
}

// isOvertaken reports false if it cannot tell.
func (b *band) isOvertaken(ctx context.Context, known *index.Table, job *Job) bool {
	view, err := b.Catalog.Read(ctx, catalog.Latest, known.BandRanges(b.id)...)
	if err != nil {
		return false
	}
	state, err := known.Redecode(ctx, b.Catalog, view.Revision, view.Ranges)
	if err != nil {
		return false
	}
	frontier := state.Frontier()
	for _, source := range job.Sources {
		if frontier.Folded(source.Share.Lane) > source.After {
			return true
		}
	}
	return false
}
