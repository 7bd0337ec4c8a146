package commit

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// latestPatience is how long a commit waits for its rows to be in the namespace "latest".
	latestPatience = 2 * time.Second
	latestPoll     = 100 * time.Millisecond
)

// awaitLatest spares loads of "latest" a wait, since they must not be behind the table.
// It does not wait for a band that is further behind than this commit.
func (tb *table) awaitLatest(ctx context.Context, t *topic.Topic, base, next *index.Root) {
	if !t.Config.KeepsLatest() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, latestPatience)
	defer cancel()
	isClose := func(l *index.Latest) bool { return l.Problem == "" && l.Covers(base) && !l.Covers(next) }
	for {
		bands, err := index.ReadLatest(ctx, tb.Catalog, catalog.Latest, t)
		if err != nil || !slices.ContainsFunc(bands, isClose) || backoff.Sleep(ctx, latestPoll) != nil {
			return
		}
	}
}
