package read

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// feedRest is the least time between two changes of the feeds. A consumer that
// starts brings its lanes over several fetches.
const feedRest = 20 * time.Millisecond

// A feed is one watch, which keeps the followers of neighbouring lanes current.
//
// A segment's lanes are committed together. With a watch for each lane, the catalog
// sent as many messages as entries, and they arrived too far apart to share a GET.
type feed struct {
	followers []*follower // of consecutive lanes
	stop      func()
}

// reviewFeeds asks keepFeeds to look again at which lanes need a watch.
func (r *Reader) reviewFeeds() {
	select {
	case r.feedsDue <- struct{}{}:
	default:
	}
}

// keepFeeds gives each run of lanes that need a watch a feed, until ctx ends.
func (r *Reader) keepFeeds(ctx context.Context) {
	feeds := map[*follower]*feed{} // by their first
	rest := backoff.Backoff{Min: feedRest, Max: feedRest}
	var recheck <-chan time.Time
	for rest.Wait(ctx) == nil {
		select {
		case <-ctx.Done():
			return
		case <-r.feedsDue:
		case <-recheck:
		}
		runs, anySole := r.runsToWatch()
		recheck = nil
		if anySole {
			recheck = time.After(soleGap / 2) // nothing tells when such a lane leaves this broker
		}

		next := make(map[*follower]*feed, len(runs))
		for _, run := range runs {
			if old := feeds[run[0]]; old != nil && slices.Equal(old.followers, run) {
				next[run[0]] = old
				delete(feeds, run[0])
				continue
			}
			running, stop := context.WithCancel(ctx)
			next[run[0]] = &feed{followers: run, stop: stop}
			r.spawn(func(context.Context) { r.runFeed(running, run) })
		}
		for _, old := range feeds {
			old.stop()
		}
		feeds = next
	}
}

// runsToWatch also reports whether any lane has consumers and does without a watch.
func (r *Reader) runsToWatch() (runs [][]*follower, anySole bool) {
	var wanted []*follower
	now := time.Now()
	r.mu.RLock()
	for _, f := range r.followers {
		if f.needsWatch(now) {
			wanted = append(wanted, f)
		} else if f.watched.Load() {
			anySole = true
		}
	}
	r.mu.RUnlock()

	slices.SortFunc(wanted, func(a, b *follower) int { return cmp.Compare(a.id, b.id) })
	for i, f := range wanted {
		if i == 0 || f.id != wanted[i-1].id+1 {
			runs = append(runs, nil)
		}
		runs[len(runs)-1] = append(runs[len(runs)-1], f)
	}
	return runs, anySole
}

// runFeed begins each watch with a read, so it needs nothing from the one before.
func (r *Reader) runFeed(ctx context.Context, followers []*follower) {
	keys := lane.Entries(followers[0].id, followers[len(followers)-1].id)
	keys.PutsOnly = true
	keys.Nearby = true
	retry := backoff.Backoff{Min: 20 * time.Millisecond, Max: time.Second}
	for {
		// An entry that cannot be decoded stops only its own lane, whose next poll reports it.
		if after, _ := r.refresh(ctx, followers); after != 0 {
			_ = r.cfg.Catalog.Watch(ctx, keys, after, func(changes []catalog.Change) {
				deliver(followers, changes)
				retry.Reset()
			})
		}
		if retry.Wait(ctx) != nil {
			return
		}
	}
}

// deliver gives each follower its new entries.
func deliver(followers []*follower, changes []catalog.Change) {
	items := make([][]catalog.Item, len(followers))
	for _, c := range changes {
		id, _, err := lane.ParseEntryKey(c.Key)
		if i := int(id - followers[0].id); err == nil && !c.Deleted && i < len(followers) {
			items[i] = append(items[i], c.Item)
		}
	}
	for i, f := range followers {
		if len(items[i]) > 0 {
			_ = f.extendWith(items[i])
		}
	}
}
