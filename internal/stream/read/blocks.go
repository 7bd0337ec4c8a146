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
	unit *unit       // nil if it is wanted only for the shelf
	copy *storedCopy // its place on the shelf, or nil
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
	load.wanted = append(load.wanted, wantedBlock{Ref: ref, unit: u})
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

	var shelved []wantedBlock
	fetched := load.wanted
	if !load.urgent {
		shelved, fetched = l.cache.r.shelf.sort(load.name, load.wanted)
	}
	if len(shelved) > 0 && len(fetched) > 0 {
		// Other loads may wait for this one's GETs, so those must wait for nothing.
		l.cache.r.spawn(func(ctx context.Context) { l.takeShelved(ctx, shelved) })
	}
	if len(fetched) > 0 {
		l.getAll(ctx, fetched)
	} else {
		l.takeShelved(ctx, shelved)
	}
}

// takeShelved fills units from the shelf, and from the store where the shelf's GET has failed.
func (l *blockLoader) takeShelved(ctx context.Context, blocks []wantedBlock) {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	var failed []wantedBlock
	for _, w := range blocks {
		if stored := w.copy.await(ctx); stored != nil {
			l.fill(w, copies.Block{Stored: stored}) // only a preload holds back an entry, and none looks at the shelf
		} else {
			failed = append(failed, wantedBlock{Ref: w.Ref, unit: w.unit})
		}
	}
	l.getAll(ctx, failed)
}

// getAll loads blocks of one segment, and wakes the fetches.
func (l *blockLoader) getAll(ctx context.Context, blocks []wantedBlock) {
	runs := nearbyBlocks(blocks)
	awaiting := make([][]*preload, len(runs))
	var gets sync.WaitGroup
	for i := 1; i < len(runs); i++ {
		gets.Go(func() { awaiting[i] = l.get(ctx, runs[i]) })
	}
	if len(runs) > 0 {
		awaiting[0] = l.get(ctx, runs[0])
	}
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

// get fills the units and copies of some nearby blocks, and returns the entries that have been held back for them.
func (l *blockLoader) get(ctx context.Context, near []wantedBlock) (awaiting []*preload) {
	fill := func(w wantedBlock, got copies.Block) {
		if w.copy != nil {
			w.copy.fill(got.Stored)
		}
		if w.unit == nil {
			return
		}
		if p := l.fill(w, got); p != nil {
			awaiting = append(awaiting, p)
		}
	}
	last := near[len(near)-1]
	bytes := min(max(last.Offset+last.Length-near[0].Offset, l.roomBytes/maxBlockGets), l.roomBytes)
	if err := l.room.Acquire(ctx, bytes); err != nil {
		for _, w := range near {
			fill(w, copies.Block{Err: fmt.Errorf("waiting to read %v: %w", w.Ref, err)})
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
		fill(near[i], got)
	}
	return awaiting
}

// fill decodes a block into its unit. It returns the entry that has been held back for it, or nil.
func (l *blockLoader) fill(w wantedBlock, got copies.Block) *preload {
	if got.Err != nil || w.unit.evicted.Load() {
		return l.cache.fillBlock(w.unit, nil, got.Err)
	}
	// A copy, or a plain block would keep the whole GET in memory.
	block, err := segment.DecodeCopy(got.Stored)
	if err != nil {
		return l.cache.fillBlock(w.unit, nil, fmt.Errorf("%v: %w", w.Ref, err))
	}
	return l.cache.fillBlock(w.unit, &content{block: block}, nil)
}
