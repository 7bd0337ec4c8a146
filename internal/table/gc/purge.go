package gc

// A deleted topic's objects are sentenced at once, but on condition that it is purged. So undeleting and
// running queries share one grace period, and a store that has filled up by its end is still freed.

import (
	"context"
	"errors"
	"slices"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// maxPurges bounds the transactions with which one call purges topics.
	maxPurges = 512
	// purgeGap lies between two of them, since each fails the writes that all nodes have under way.
	purgeGap = cluster.Tick / 4
)

// purgeTopics gives up the deleted topics that are due, and returns the topics as they are afterwards.
func (s *Sweeper) purgeTopics(ctx context.Context, isDue func(*topic.Topic) bool) (*topic.Set, error) {
	for try := 0; ; try++ {
		view, err := s.cfg.Catalog.Read(ctx, catalog.Latest, topic.Keys)
		if err != nil {
			return nil, err
		}
		topics, err := topic.NewSet(view.Ranges[0])
		if err != nil {
			return nil, err
		}
		txn, found := topics.PurgeWhere(isDue)
		if !found || try == maxPurges {
			return topics, nil
		}
		// An old copy of the catalog may lack the topic's undeletion.
		if err := s.cfg.Cluster.Verify(ctx); err != nil {
			return nil, err
		}
		if _, err := s.cfg.Cluster.Commit(ctx, cluster.NoObjects, txn); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return nil, err
		}
		if try > 0 {
			_ = backoff.Sleep(ctx, purgeGap) // if ctx has ended, the next read fails
		}
	}
}

// condemned returns the objects that may go of a sentence that is due.
func (s *Sweeper) condemned(ctx context.Context, x sentence) ([]string, error) {
	if x.Deleted == nil {
		return x.Objects, nil
	}
	topics, err := s.purgeTopics(ctx, func(t *topic.Topic) bool {
		deletedIn, listed := x.Deleted[t.ID]
		return listed && deletedIn == t.Deleted.Generation
	})
	if err != nil {
		return nil, err
	}
	// A restore should know of the purge. If the store takes no writes, it must do to know of the deletion.
	if s.unattended() {
		err = s.cfg.Cluster.Verify(ctx)
	} else {
		err = s.confirm(ctx, s.cfg.RecordKeys)
	}
	return slices.DeleteFunc(x.Objects, func(object string) bool {
		id, _ := tableOf(object)
		return !topics.Gone(id)
	}), err
}

// deletionsOf returns the condition for a sentence of some objects, whose topics deleted has.
func deletionsOf(objects []string, deleted map[topic.ID]cluster.Generation) map[topic.ID]cluster.Generation {
	if deleted == nil {
		return nil
	}
	theirs := map[topic.ID]cluster.Generation{}
	for _, object := range objects {
		id, _ := tableOf(object)
		theirs[id] = deleted[id]
	}
	return theirs
}
