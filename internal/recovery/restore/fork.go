package restore

import (
	"context"
	"fmt"
	"maps"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// addFork adds this restore's Fork to those of the catalog that it brings back.
func (b *builder) addFork(ctx context.Context) (err error) {
	if b.forks, err = b.readForks(ctx, backup.ForksObject(b.Root.Cluster)); err != nil {
		return err
	}
	if err := b.addForksPassedOver(ctx); err != nil {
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

// addForksPassedOver is for the epochs after the one that is brought back. If one was accepted and has lost
// its images, its files may have other events at offsets that this restore has again.
func (b *builder) addForksPassedOver(ctx context.Context) error {
	for object := range b.objects {
		if !backup.IsLaterForksObject(object, b.Root.Cluster) {
			continue
		}
		forks, err := b.readForks(ctx, object)
		if err != nil {
			return err
		}
		if len(forks) > 0 {
			began := forks[len(forks)-1]
			b.forks = append(b.forks, backup.Fork{Generation: b.epoch.Generation(), Since: began.Generation, Ends: began.Ends})
		}
	}
	return nil
}

func (b *builder) readForks(ctx context.Context, object string) (forks []backup.Fork, _ error) {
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
	if damage.Is(err) {
		b.report(fmt.Errorf("%s cannot be read, so a repair may take rows of table files that an earlier restore gave up: %w", object, err))
		return nil, nil
	}
	return forks, err
}
