package fold

// Adjacent bands have their blocks side by side in each segment. So a few of them form a group, whose
// rounds begin together and share their GETs. In all else each goes its own way, and waits for no other.

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A group's bands all want a core at the same moment, so it has no more than there are. A segment seldom has more than maxGroup.
	minGroup, maxGroup = 2, 5
	// gatherFor is how long a GET waits for the neighbours, whose reads of the catalog may have taken longer.
	gatherFor = 100 * time.Millisecond
)

// neighbours are the bands that a Folder is folding.
type neighbours struct {
	mu      sync.Mutex
	running map[index.Band]int
}

func (n *neighbours) join(id index.Band) (leave func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.running == nil {
		n.running = map[index.Band]int{}
	}
	n.running[id]++
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.running[id]--
		if n.running[id] == 0 {
			delete(n.running, id)
		}
	}
}

// group returns the first band of id's group, and whether that has several.
func (n *neighbours) group(id index.Band) (leader index.Band, several bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	first := id
	for first > 0 && n.running[first-1] > 0 {
		first--
	}
	size := index.Band(min(max(runtime.GOMAXPROCS(0), minGroup), maxGroup))
	leader = id - (id-first)%size
	return leader, leader != id || n.running[id+1] > 0
}

// keepInStep has the band's rounds begin with those of its group.
func (b *band) keepInStep() {
	if b.own != nil {
		return
	}
	leader, several := b.neighbours.group(b.id)
	b.pacer.follow(leader)
	b.inGroup = several
}

// jointReads is a Store that joins GETs for neighbouring parts of an object, if they come within gatherFor.
type jointReads struct {
	objstore.Store

	mu     sync.Mutex
	wishes map[string][]*wish // by object, while it is gathering
}

// A wish is one caller's GET.
type wish struct {
	objstore.Range
	ctx   context.Context
	reply chan fetched
}

// Get implements objstore.Store, for a Range with a positive Length.
func (j *jointReads) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	w := &wish{Range: r, ctx: ctx, reply: make(chan fetched, 1)}
	j.mu.Lock()
	if len(j.wishes[name]) == 0 {
		time.AfterFunc(gatherFor, func() { j.send(name) })
	}
	j.wishes[name] = append(j.wishes[name], w)
	j.mu.Unlock()

	select {
	case reply := <-w.reply:
		return reply.data, reply.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// send ends an object's gathering. Each of its GETs ends at the latest with the last of its callers.
func (j *jointReads) send(name string) {
	j.mu.Lock()
	wishes := j.wishes[name]
	delete(j.wishes, name)
	j.mu.Unlock()

	slices.SortFunc(wishes, func(a, b *wish) int { return cmp.Compare(a.Offset, b.Offset) })
	for len(wishes) > 0 {
		all, n := wishes[0].Range, 1
		for ; n < len(wishes) && wishes[n].Offset <= all.Offset+all.Length+maxGapBytes; n++ {
			all.Length = max(all.Length, wishes[n].Offset+wishes[n].Length-all.Offset)
		}
		go j.serve(name, all, wishes[:n])
		wishes = wishes[n:]
	}
}

func (j *jointReads) serve(name string, all objstore.Range, wishes []*wish) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(wishes[0].ctx))
	defer cancel()
	var left atomic.Int64
	for _, w := range wishes {
		stop := context.AfterFunc(w.ctx, func() {
			if left.Add(1) == int64(len(wishes)) {
				cancel()
			}
		})
		defer stop()
	}

	data, err := j.Store.Get(ctx, name, all)
	for _, w := range wishes {
		switch {
		case err == nil:
			w.reply <- fetched{data: data[w.Offset-all.Offset:][:w.Length:w.Length]}
		case len(wishes) > 1 && damaged(err):
			// An object that is cut short may still have this part.
			go j.serve(name, w.Range, []*wish{w})
		default:
			w.reply <- fetched{err: err}
		}
	}
}
