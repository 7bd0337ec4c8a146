package backup

import (
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A transaction waits for one Image before it commits, and so its decision just misses the next: it would
// wait for two more. So while transactions run, a second Image is begun before the first is stored.
//
// Both follow the same cursor, as if two nodes had written them, so neither needs the other.
// See journal/transactions.md.

// secondAfter is about the time from one Image to the decisions that have waited for it.
const secondAfter = 60 * time.Millisecond

func (d *draft) hasTransactions() bool {
	return slices.ContainsFunc(d.image.Items, func(item catalog.Item) bool {
		return item.Revision > d.after.through && txn.Keys.Contains(item.Key)
	})
}

// storeWithSecond stores and confirms a draft, and then a later one if it can.
func (r *Recorder) storeWithSecond(ctx context.Context, first *draft, replaces catalog.Revision, began time.Time) (cursor, error) {
	second := make(chan *draft, 1)
	storing, stop := context.WithCancel(ctx)
	defer stop()
	waiting, stopWaiting := context.WithCancel(storing)
	go func() {
		defer close(second)
		if backoff.Sleep(waiting, secondAfter-time.Since(began)) != nil {
			return // the store is too fast to need one
		}
		if d, err := r.read(storing, first.after); err == nil && d.news && len(d.next.owed) == 0 && r.store(storing, d.image) == nil {
			second <- d
		}
	}()

	err := r.store(ctx, first.image)
	stopWaiting()
	if err == nil {
		err = r.confirm(ctx, first.next, replaces)
	}
	if err != nil {
		stop()
	}
	d := <-second
	if d == nil || err != nil {
		return first.next, err
	}

	// Another node may have got further meanwhile, or the bucket may have moved.
	now, err := r.readCursor(ctx)
	if err != nil || now.newest != first.next.newest || now.through != first.next.through {
		return first.next, err
	}
	return d.next, r.confirm(ctx, d.next, now.revision)
}
