package live

// A dashboard loads a small tail again and again, and nearly all of its time would go on trips to
// the store, one after another. So the broker that is asked folds such a tail itself, uploads its
// files beside the metadata, and keeps both for the engine to read. See journal/live-round-trips.md.

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/errgroup"
)

const (
	// maxNearbyLoads bounds what this takes from a writer's producers. Further loads go to the spares.
	maxNearbyLoads = 4
	// maxNearbyUploads is for each of those loads.
	maxNearbyUploads = 4

	// maxRecentBytes is the largest object that is kept, or served to an engine.
	maxRecentBytes = 4 << 20
	// recentFor outlasts a tail while compactors run.
	recentFor = 20 * time.Second
)

// uploads are those of a load's own files. They go on while it publishes its answer.
type uploads struct {
	ctx   context.Context // the load's
	group *errgroup.Group // nil until the load has its place among the maxNearbyLoads
}

func (s *uploads) start(put func(context.Context) error) {
	s.group.Go(func() error { return put(s.ctx) })
}

// foldsNearby reports whether this broker is to fold some gaps itself.
func (u *union) foldsNearby(gaps []gap) bool {
	bytes, entries := sizeOf(gaps)
	overloaded := u.cfg.Overloaded != nil && u.cfg.Overloaded()
	if overloaded || bytes > u.cfg.DelegateBytes || !isSmall(bytes, entries) {
		return false
	}
	if u.uploads.group == nil && u.nearbyLoads.TryAcquire(1) {
		u.uploads.group = new(errgroup.Group)
		u.uploads.group.SetLimit(maxNearbyUploads)
	}
	return u.uploads.group != nil
}

// awaitUploads leaves only pieces whose files are all in the store.
func (u *union) awaitUploads() error {
	if u.uploads.group == nil {
		return nil
	}
	defer u.nearbyLoads.Release(1)
	err := u.uploads.group.Wait()
	if err != nil {
		u.pieces = slices.DeleteFunc(u.pieces, func(p *piece) bool { return p.uploading })
	}
	for _, p := range u.pieces {
		p.uploading = false
	}
	return err
}

// Recent returns an object of a union read if this broker has just written it, and otherwise nil.
func (l *Loader) Recent(object string) []byte { return l.recent.get(object) }

// recentObjects are copies of what is in the store, so losing them costs only time.
type recentObjects struct {
	limitBytes int

	mu      sync.Mutex
	objects *simplelru.LRU[string, recentObject] // never touched, so the oldest is first
	bytes   int
}

type recentObject struct {
	data  []byte
	added time.Time
}

func newRecentObjects(limitBytes int64) *recentObjects {
	r := &recentObjects{limitBytes: int(limitBytes)}
	r.objects, _ = simplelru.NewLRU[string, recentObject](math.MaxInt32, nil) // fails only for a size of zero
	return r
}

// add takes a name that it has not had before.
func (r *recentObjects) add(object string, data []byte) {
	if len(data) > maxRecentBytes {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.objects.Add(object, recentObject{data, time.Now()})
	r.bytes += cap(data)
	for {
		_, oldest, found := r.objects.GetOldest()
		if !found || r.bytes <= r.limitBytes && time.Since(oldest.added) < recentFor {
			return
		}
		r.objects.RemoveOldest()
		r.bytes -= cap(oldest.data)
	}
}

func (r *recentObjects) get(object string) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	o, _ := r.objects.Peek(object)
	if time.Since(o.added) >= recentFor {
		return nil
	}
	return o.data
}
