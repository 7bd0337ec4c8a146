package read

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// joinTime is how long a read waits for others that can share its request.
	joinTime = 2 * time.Millisecond
	// maxJoinGap is the most unwanted bytes that are worth saving a GET.
	maxJoinGap = 512 << 10

	// A cache has at most maxBlockGets in flight. They take a quarter of its budget, or minBlockGetBytes.
	maxBlockGets     = 256
	minBlockGetBytes = 8 << 20
)

// A blockLoader fills a cache with blocks. A fetch over many lanes wants many blocks of the same segment
// at the same moment, and nearby ones share a GET.
//
// It bounds GETs and their bytes, and not blocks. A busy broker's lanes get thousands of blocks
// a second, so a consumer that could have only some hundreds on their way would never catch up.
type blockLoader struct {
	cache     *cache
	room      *semaphore.Weighted
	roomBytes int64

	mu      sync.Mutex
	pending map[string]*segmentLoad
}

// A segmentLoad is blocks of one segment that are loaded together.
type segmentLoad struct {
	name   string
	after  time.Duration
	urgent bool
	wanted []wantedBlock // guarded by blockLoader.mu, while it is pending
}

type wantedBlock struct {
	segment.Ref
	unit *unit
}

func newBlockLoader(c *cache) *blockLoader {
	bytes := int64(max(c.budget/4, minBlockGetBytes))
	return &blockLoader{cache: c, room: semaphore.NewWeighted(bytes), roomBytes: bytes, pending: map[string]*segmentLoad{}}
}

// want has u filled. Unless that joins a pending load, it returns a new one, which waits
// for others for the given time. The caller must begin it, with no band's lock held.
func (l *blockLoader) want(u *unit, ref segment.Ref, wait time.Duration) (fresh *segmentLoad) {
	l.mu.Lock()
	defer l.mu.Unlock()
	load := l.pending[ref.Segment]
	if load == nil {
		load = &segmentLoad{name: ref.Segment, after: wait}
		l.pending[ref.Segment] = load
		fresh = load
	}
	load.wanted = append(load.wanted, wantedBlock{ref, u})
	load.urgent = load.urgent || u.preloading // which only this load will change
	return fresh
}

// begin does nothing if load is nil.
func (l *blockLoader) begin(load *segmentLoad) {
	if load != nil {
		l.cache.r.spawn(func(ctx context.Context) { l.run(ctx, load) })
	}
}

func (l *blockLoader) run(ctx context.Context, load *segmentLoad) {
	time.Sleep(load.after)
	l.mu.Lock()
	delete(l.pending, load.name)
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if load.urgent {
		ctx = objstore.Urgent(ctx)
	} else if l.cache == l.cache.r.tail {
		ctx = objstore.Foreground(ctx)
	}

	runs := nearbyBlocks(load.wanted)
	awaiting := make([][]*preload, len(runs))
	var gets sync.WaitGroup
	for i := 1; i < len(runs); i++ {
		gets.Go(func() { awaiting[i] = l.get(ctx, runs[i]) })
	}
	awaiting[0] = l.get(ctx, runs[0])
	gets.Wait()

	// Only now, so that a fetch over many lanes wakes once.
	arrive(slices.Concat(awaiting...))
	l.cache.r.loaded.raise()
}

// nearbyBlocks sorts blocks, and cuts them into those of one GET each.
func nearbyBlocks(blocks []wantedBlock) (runs [][]wantedBlock) {
	slices.SortFunc(blocks, func(a, b wantedBlock) int { return cmp.Compare(a.Offset, b.Offset) })
	for len(blocks) > 0 {
		end, n := blocks[0].Offset, 0
		for ; n < len(blocks) && blocks[n].Offset <= end+maxJoinGap; n++ {
			end = max(end, blocks[n].Offset+blocks[n].Length)
		}
		runs = append(runs, blocks[:n])
		blocks = blocks[n:]
	}
	return runs
}

// get fills the units of some nearby blocks, and returns the entries that have been held back for them.
func (l *blockLoader) get(ctx context.Context, near []wantedBlock) (awaiting []*preload) {
	fill := func(u *unit, data *content, err error) {
		if p := l.cache.fillBlock(u, data, err); p != nil {
			awaiting = append(awaiting, p)
		}
	}
	last := near[len(near)-1]
	bytes := min(max(last.Offset+last.Length-near[0].Offset, l.roomBytes/maxBlockGets), l.roomBytes)
	if err := l.room.Acquire(ctx, bytes); err != nil {
		for _, w := range near {
			fill(w.unit, nil, fmt.Errorf("waiting to read %v: %w", w.Ref, err))
		}
		return awaiting
	}
	defer l.room.Release(bytes)

	refs := make([]segment.Ref, len(near))
	for i, w := range near {
		refs[i] = w.Ref
	}
	read := copies.ReadBlocks
	if l.cache == l.cache.r.tail {
		read = copies.ReadAny // older segments have lost their other copies to the sweep
	}
	for i, got := range read(ctx, l.cache.r.cfg.Store, refs...) {
		u := near[i].unit
		if got.Err != nil || u.evicted.Load() {
			fill(u, nil, got.Err)
			continue
		}
		// A copy, or a plain block would keep the whole GET in memory.
		block, err := segment.DecodeCopy(got.Stored)
		if err != nil {
			fill(u, nil, fmt.Errorf("%v: %w", refs[i], err))
			continue
		}
		fill(u, &content{block: block}, nil)
	}
	return awaiting
}
