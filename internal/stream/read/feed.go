package read

// How a band's entries come from the catalog: by a read, and then by a watch.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// firstWindow is how many entries a new follower begins with.
const firstWindow = 32

// refresh brings bands up to the moment of the call, and returns a revision that they have all seen.
func (r *Reader) refresh(ctx context.Context, bands []*bandFollower) (catalog.Revision, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()

	ranges := make([]catalog.Range, len(bands))
	var blank []int
	var newest []catalog.Range
	for i, b := range bands {
		head := b.newest()
		ranges[i] = b.id.After(head)
		if head == 0 {
			blank = append(blank, i)
			newest = append(newest, b.id.Newest())
		}
	}
	if len(blank) > 0 {
		view, err := r.cfg.Catalog.Read(ctx, catalog.Latest, newest...)
		if err != nil {
			return 0, err
		}
		for j, i := range blank {
			if _, head, err := lane.ParseBandKey(view.First(j).Key); err == nil && head > firstWindow {
				ranges[i] = bands[i].id.After(head - firstWindow)
			}
		}
	}
	view, err := r.cfg.Catalog.Read(ctx, catalog.Latest, ranges...)
	if err != nil {
		return 0, err
	}
	for i, b := range bands {
		err = cmp.Or(err, b.extendWith(view.Ranges[i]))
	}
	return view.Revision, err
}

// extendWith decodes the items that b lacks. A watch also brings this broker's own commits.
func (b *bandFollower) extendWith(items []catalog.Item) error {
	head := b.newest()
	entries, err := lane.DecodeBandEntries(slices.DeleteFunc(items, func(item catalog.Item) bool {
		_, position, err := lane.ParseBandKey(item.Key)
		return err == nil && position <= head
	}))
	if err == nil {
		b.extend(entries)
	}
	return err
}

// watch keeps b current until it is dropped. It has just been refreshed, up to a revision.
func (b *bandFollower) watch(after catalog.Revision) {
	b.mu.Lock()
	if b.watched.Swap(true) {
		b.mu.Unlock()
		return
	}
	ctx, stop := context.WithCancel(b.r.ctx)
	b.stopFeed = stop
	b.fetched = time.Now()
	b.mu.Unlock()
	b.r.spawn(func(context.Context) { b.feed(ctx, after) })
}

// feed begins each further watch with a read, so it needs nothing from the one before.
func (b *bandFollower) feed(ctx context.Context, after catalog.Revision) {
	b.r.feeds.Add(1)
	defer b.r.feeds.Add(-1)
	keys := b.id.After(0)
	keys.PutsOnly = true
	keys.Nearby = true
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for {
		if after != 0 {
			_ = b.r.cfg.Catalog.Watch(ctx, keys, after, func(changes []catalog.Change) {
				b.deliver(changes)
				retry.Reset()
			})
		}
		if retry.Wait(ctx) != nil {
			return
		}
		after, _ = b.r.refresh(ctx, []*bandFollower{b})
	}
}

func (b *bandFollower) deliver(changes []catalog.Change) {
	items := make([]catalog.Item, 0, len(changes))
	for _, c := range changes {
		if !c.Deleted {
			items = append(items, c.Item)
		}
	}
	if len(items) > 0 {
		_ = b.extendWith(items) // the next poll reports an entry that cannot be decoded
	}
}
