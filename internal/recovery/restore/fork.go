package restore

import (
	"context"
	"fmt"
	"maps"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// addFork adds this restore's Fork to those of the catalog that it brings back.
func (b *builder) addFork(ctx context.Context) (err error) {
	if b.forks, err = b.earlierForks(ctx); err != nil {
		return err
	}
	for _, fork := range b.forks {
		maps.DeleteFunc(fork.Ends, func(id topic.ID, _ index.Offsets) bool { return b.tables[id] == nil })
	}
	own := backup.Fork{Generation: b.epoch.Generation(), Ends: map[topic.ID]index.Offsets{}}
	for id, t := range b.tables {
		own.Ends[id] = t.unbroken
	}
	b.forks = append(b.forks, own)
	return nil
}

func (b *builder) earlierForks(ctx context.Context) (forks []backup.Fork, _ error) {
	object := backup.ForksObject(b.Root.Cluster)
	if !b.exists(object) {
		return nil, nil
	}
	err := backup.Insist(ctx, func() error {
		data, err := b.store.Get(ctx, object, objstore.Whole)
		if err == nil {
			forks, err = backup.DecodeForks(data)
		}
		return err
	})
	if isDamage(err) {
		b.report(fmt.Errorf("%s cannot be read, so a repair may take rows of table files that an earlier restore gave up: %w", object, err))
		return nil, nil
	}
	return forks, err
}
