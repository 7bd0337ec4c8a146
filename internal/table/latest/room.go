package latest

// Sharing a compactor's memory among its topics.
//
// Invariants:
//
//   - Whatever reads a file has reserved its memory first.
//   - One who holds a reservation of batches may wait for one of errands, and never the other way round. So nothing waits in a circle.

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/base/wake"
)

const (
	// minWorkBytes has room for the largest page group, and what is made of it.
	minWorkBytes = 48 << 20
	// costFactor is how many times its size a piece takes: its bytes, and their sightings or their copies.
	costFactor = 3
	// batchesAtOnce is how many of full size fit into a budget.
	batchesAtOnce = 3
)

var errNoRoom = errors.New("it is too large")

// A budget is memory to reserve from. Large reservations leave a part of it,
// so a topic with a few new events does not queue behind all that are reading their histories.
type budget struct {
	bytes      int64
	all, large *semaphore.Weighted
}

func newBudget(bytes int64) *budget {
	b := &budget{bytes: bytes, all: semaphore.NewWeighted(bytes)}
	b.large = semaphore.NewWeighted(b.largeBytes())
	return b
}

func (b *budget) largeBytes() int64 { return b.bytes - b.bytes/8 }

// reserve waits for some bytes. One who asks for too many gets all that it can.
func (b *budget) reserve(ctx context.Context, bytes int64) (release func(), _ error) {
	bytes = min(bytes, b.largeBytes())
	var large int64
	if bytes > b.bytes/16 {
		large = bytes
		if err := b.large.Acquire(ctx, large); err != nil {
			return nil, err
		}
	}
	if err := b.all.Acquire(ctx, bytes); err != nil {
		b.large.Release(large)
		return nil, err
	}
	return func() {
		b.all.Release(bytes)
		b.large.Release(large)
	}, nil
}

// with does some work under a reservation.
func (b *budget) with(ctx context.Context, bytes int64, work func() error) error {
	release, err := b.reserve(ctx, bytes)
	if err != nil {
		return err
	}
	defer release()
	return work()
}

// keyRoom is how many keys and tombstones all views may hold.
func (k *Keeper) keyRoom() int64 { return k.MemoryBytes / bytesPerKey }

// hold notes what the view has in memory.
func (v *view) hold(live, tombstones int64) {
	v.live.Store(live)
	v.heldKeys.Add(live + tombstones - v.held)
	v.held = live + tombstones
}

// rank is the most keys that the view may turn out to have. Those of lower ranks get room first.
func (v *view) rank() int64 { return max(v.live.Load(), v.expected.Load()) }

// keysUpTo returns the live keys of the other views that are not above a rank.
func (v *view) keysUpTo(rank int64) (live int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, other := range v.views {
		isBelow := other.rank() < rank || other.rank() == rank && other.topic.String() < v.topic.String()
		if other != v && isBelow {
			live += other.live.Load()
		}
	}
	return live
}

// chargeKeys refuses a topic only if its live keys do not fit beside those of all smaller topics.
func (v *view) chargeKeys() error {
	live := int64(len(v.keys.current))
	v.hold(live, int64(len(v.keys.tombstones)))
	if v.heldKeys.Load() <= v.keyRoom() {
		return nil
	}
	// The table still has them, so they cost only time.
	v.keys.forgetTombstones(math.MaxInt64)
	v.hold(live, 0)
	if v.keysUpTo(v.rank())+live > v.keyRoom() {
		return fmt.Errorf("%w: a compactor has room for %d keys in all its topics; raise its --memory-mib", errNoRoom, v.keyRoom())
	}
	if v.heldKeys.Load() > v.keyRoom() {
		v.nudgeLarger()
	}
	return nil
}

// nudgeLarger has the views of higher ranks charge their keys, and so make room.
func (v *view) nudgeLarger() {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, other := range v.views {
		if other.rank() > v.rank() && other.live.Load() > 0 {
			wake.Notify(other.nudges)
		}
	}
}

// A refusal is the time in which a topic waits for room.
type refusal struct {
	live  int64 // the keys that it had by then
	until time.Time
	// lapses says that events cannot be accounted for as they leave, since their order depends on what they hold.
	lapses bool
}

// isRefused ends the refusal once there is room to spare, or the topic may have shrunk.
func (v *view) isRefused() bool {
	r := v.refusal
	if r == nil {
		return false
	}
	fits := v.keysUpTo(v.table.Root.Iceberg.Rows)+r.live+r.live/8 <= v.keyRoom()
	if fits || time.Now().After(r.until) || v.stored.Problem == "" {
		v.refusal = nil
	}
	return v.refusal != nil
}
