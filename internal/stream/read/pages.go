package read

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/headroom"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxPageGets are in flight at once. With their hedges, that is as many
	// connections as the store's client keeps.
	maxPageGets = 384
	// maxJoinedBytes of page groups are fetched together.
	maxJoinedBytes = 24 << 20
	// maxPrefetches bounds the loads that nobody needs yet.
	maxPrefetches = 64
	// plannedLife is for how long a page group is worth fetching early, or keeping, after it was last expected.
	plannedLife = 10 * time.Second

	// fetchPercent of a page group's bytes may be fetched for each partition that wants it.
	// What is over the group's own goes into gaps, to save GETs.
	fetchPercent = 125
)

// A pageLoader fetches the page groups of table files, and holds them compressed.
//
// A page group is a range or two in each column, so some thirty GETs by itself. But
// neighbours' pages touch, and partitions that are read together are neighbours. So a
// load takes along the groups around it that plans have named, and keeps them until
// their turn. Fetching whole row groups instead would cost a lone partition eighty
// times its bytes.
//
// It is also the replay's read-ahead. A page group takes a fifth of the room that its batches
// do, so groups are fetched far ahead, and decoded only shortly before their turn.
//
// It keeps groups after their turn too, while there is room. The cache evicts some before
// they are read, and to fetch those again, each by itself, took most of a replay's GETs.
type pageLoader struct {
	gatherer *objstore.Gatherer
	budget   int64

	mu      sync.Mutex
	planned map[unitKey]*interest
	held    map[unitKey]*heldGroup
	used    list.List // the keys of those that have had their turn, oldest first

	bytes, unusedBytes int64 // of held, and of those that await their turn
	prefetching        int
}

// An interest is the partitions that have planned to read a page group.
type interest struct {
	partitions map[int32]bool
	at         time.Time
}

// A heldGroup is a page group that has been fetched, or is on its way.
type heldGroup struct {
	bytes int64
	at    time.Time
	used  *list.Element // nil before its turn

	done chan struct{} // the rest may be read once it is closed
	data []byte
	err  error
}

func newPageLoader(store objstore.Store, budget int64) *pageLoader {
	return &pageLoader{
		gatherer: objstore.NewGatherer(store, maxPageGets, budget/2), budget: budget,
		planned: map[unitKey]*interest{}, held: map[unitKey]*heldGroup{},
	}
}

func (f *file) key(group int) unitKey { return unitKey{f.object, f.footer.Groups[group].Offset} }

// expect notes that a partition will probably read a page group soon.
func (l *pageLoader) expect(f *file, group int, partition int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held := l.held[f.key(group)]; held != nil {
		held.at = time.Now()
		return
	}
	wanted := l.planned[f.key(group)]
	if wanted == nil {
		wanted = &interest{partitions: map[int32]bool{}}
		l.planned[f.key(group)] = wanted
	}
	wanted.partitions[partition] = true
	wanted.at = time.Now()
}

// isDear reports whether a page group must be fetched, with little room for its neighbours.
func (l *pageLoader) isDear(key unitKey) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	room := l.budget - l.unusedBytes
	return l.held[key] == nil && room < min(maxJoinedBytes, l.budget/2)
}

// has reports whether a page group is here, or on its way.
func (l *pageLoader) has(key unitKey) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held[key] != nil
}

// An allowance reports whether so many more bytes may be fetched before they are needed.
type allowance func(bytes int64) bool

func unpaced(int64) bool { return true }

// hasArrived reports whether a page group could be decoded at once.
func (l *pageLoader) hasArrived(key unitKey) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held[key] != nil && isClosed(l.held[key].done)
}

// prefetch reports whether a page group is here or on its way, ahead of its turn. If it returns a load, the caller must fetch that.
func (l *pageLoader) prefetch(f *file, group int, allow allowance) (load *pageLoad, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held[f.key(group)] != nil {
		return nil, true
	}
	length := f.footer.Groups[group].Length
	// Some room is kept for those who need a group now. And with little more than that, each group would come by itself.
	joined := min(maxJoinedBytes, l.budget/4)
	room := l.budget - l.unusedBytes - joined
	if max(length, joined) > room || l.prefetching >= maxPrefetches || !allow(length) {
		return nil, false
	}
	l.prefetching++
	load = l.newLoad(f, group, joined, allow)
	load.early = true
	l.makeRoom(0)
	return load, true
}

// get returns the bytes of a page group, which must not be changed.
func (l *pageLoader) get(ctx context.Context, f *file, group int, allow allowance) ([]byte, error) {
	if !l.has(f.key(group)) {
		time.Sleep(joinTime) // for the other plans of the same fetch
	}
	for {
		held, load := l.reserve(f, group, allow)
		if load != nil {
			l.fetch(ctx, load)
			return held.data, held.err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-held.done:
		}
		// A failure may be another's deadline, so it is no answer.
		if held.err == nil {
			return held.data, nil
		}
	}
}

// A pageLoad is neighbouring page groups that are fetched together.
type pageLoad struct {
	file       *file
	early      bool // nobody needs it yet
	groups     map[int]*heldGroup
	bytes      int64
	spareBytes int64 // the unwanted ones that their readers pay for
}

// reserve gives a page group its turn. If it returns a load, the caller must fetch it.
func (l *pageLoader) reserve(f *file, group int, allow allowance) (*heldGroup, *pageLoad) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if held := l.held[f.key(group)]; held != nil {
		l.use(f.key(group))
		return held, nil
	}

	load := l.newLoad(f, group, maxJoinedBytes, allow)
	l.use(f.key(group))
	l.makeRoom(0)
	return load.groups[group], load
}

// newLoad takes a page group, and its planned neighbours up to maxBytes in all.
func (l *pageLoader) newLoad(f *file, group int, maxBytes int64, allow allowance) *pageLoad {
	load := &pageLoad{file: f, groups: map[int]*heldGroup{}}
	l.add(load, f, group)
	groups := f.footer.Groups
	for _, step := range []int{1, -1} {
		for i := group + step; 0 <= i && i < len(groups) && groups[i].IsBeside(&groups[group]); i += step {
			due := l.planned[f.key(i)] != nil && l.held[f.key(i)] == nil
			length := groups[i].Length
			if !due || load.bytes+length > maxBytes || !l.makeRoom(length) || !allow(length) {
				break
			}
			l.add(load, f, i)
		}
	}
	return load
}

// add puts a page group into a load, and forgets who had planned to read it.
func (l *pageLoader) add(load *pageLoad, f *file, group int) {
	key, length := f.key(group), f.footer.Groups[group].Length
	partitions := int64(1)
	if wanted := l.planned[key]; wanted != nil {
		partitions = int64(len(wanted.partitions))
		delete(l.planned, key)
	}
	held := &heldGroup{bytes: length, at: time.Now(), done: make(chan struct{})}
	l.held[key] = held
	l.bytes += length
	l.unusedBytes += length
	load.groups[group] = held
	load.bytes += length
	load.spareBytes += length*partitions*fetchPercent/100 - length
}

func (l *pageLoader) fetch(ctx context.Context, load *pageLoad) {
	f := load.file
	var parts []objstore.Part
	for i, held := range load.groups {
		held.data = headroom.Bytes(held.bytes)
		parts = objstore.Parts(parts, held.data, f.footer.Groups[i].Ranges())
	}
	err := l.gatherer.Gather(ctx, f.object, parts, load.spareBytes)

	l.mu.Lock()
	defer l.mu.Unlock()
	if load.early {
		l.prefetching--
	}
	for i, held := range load.groups {
		if err != nil && l.held[f.key(i)] == held {
			l.drop(f.key(i))
		}
		held.err = err
		close(held.done)
	}
}

// use makes a page group the last of those that may be dropped.
func (l *pageLoader) use(key unitKey) {
	held := l.held[key]
	held.at = time.Now()
	if held.used != nil {
		l.used.Remove(held.used)
	} else {
		l.unusedBytes -= held.bytes
	}
	held.used = l.used.PushBack(key)
}

// makeRoom drops page groups that have had their turn, and reports whether that was enough.
func (l *pageLoader) makeRoom(bytes int64) bool {
	for l.bytes+bytes > l.budget && l.used.Len() > 0 {
		l.drop(l.used.Front().Value.(unitKey))
	}
	return l.bytes+bytes <= l.budget
}

func (l *pageLoader) drop(key unitKey) {
	held := l.held[key]
	if held == nil {
		return
	}
	if held.used != nil {
		l.used.Remove(held.used)
	} else {
		l.unusedBytes -= held.bytes
	}
	l.bytes -= held.bytes
	delete(l.held, key)
}

// forget drops a page group that did not decode, so that the next try asks the store.
func (l *pageLoader) forget(key unitKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.drop(key)
}

func (l *pageLoader) tidy(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for key, wanted := range l.planned {
		if now.Sub(wanted.at) > plannedLife {
			delete(l.planned, key)
		}
	}
	for key, held := range l.held {
		if now.Sub(held.at) > plannedLife {
			l.drop(key)
		}
	}
}
