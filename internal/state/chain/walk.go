package chain

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// maxParallelRequests is high because a whole cluster may be waiting. A walk makes about 85 for each busy writer.
	maxParallelRequests = 1024
	maxParallelChains   = 256
	// readTries tells a link that is damaged from a read that went wrong.
	readTries = 3
)

// A Walk goes along every chain by name, from what listings have shown.
type Walk struct {
	Store objstore.Store
	Kind  Kind
	// From is a generation below which no commit can newly name a segment, or a revision below which no offset record is needed.
	From uint64
	// Listed has at least the objects of Folder, and the segments from From on. It may have some twice.
	Listed []objstore.Object
}

// Found is the outcome of a Walk.
type Found struct {
	// Segments are those that were not listed, or else the offset records.
	Segments []objstore.Object
	// LogObjects are those that were not listed. Only Fence looks for them.
	LogObjects []objstore.Object
	// Unreadable has an error for each link of which no copy is sound. Its chain may go on unseen.
	Unreadable []error

	summaries map[uint64][]*summary // by their chains' tokens
}

// Search finds every segment that counted as stored before the call, provided that some link of its
// chain is listed that the sweep has not passed. It writes nothing.
func (w Walk) Search(ctx context.Context) (Found, error) {
	r := w.newWalker(func(ctx context.Context, name string) ([]byte, error) {
		return w.Store.Get(ctx, name, objstore.Whole)
	})
	err := r.run(ctx)
	return r.found, err
}

// Fence is Search that also takes each name which it finds free. If the listings began after the
// restore's end marks were stored, no segment that it has not seen can ever count.
func (w Walk) Fence(ctx context.Context) (Found, error) {
	r := w.newWalker(func(ctx context.Context, name string) ([]byte, error) {
		err := objstore.Create(ctx, w.Store, name, fence)
		if !errors.Is(err, objstore.ErrExists) {
			return fence, err
		}
		data, err := w.Store.Get(ctx, name, objstore.Whole)
		// A restore asks again for an offset record or a log object that the store hides, and in the end can do without it.
		if errors.Is(err, objstore.ErrNotFound) && w.Kind.ofKeys && !strings.HasPrefix(name, Folder) {
			return nil, nil
		}
		if errors.Is(err, objstore.ErrNotFound) {
			// This is not wrapped, since the name is not known to be taken for good.
			return nil, fmt.Errorf("the store refuses to create %s, and yet does not have it", name)
		}
		return data, err
	})
	if err := r.run(ctx); err != nil {
		return Found{}, err
	}
	err := r.followLogObjects(objstore.Foreground(ctx), r.logObjects)
	return r.found, err
}

// A probe returns what a name holds, or objstore.ErrNotFound.
type probe func(ctx context.Context, name string) ([]byte, error)

// A walker is one run of a Walk.
type walker struct {
	Walk
	probe    probe
	requests *semaphore.Weighted
	fenced   map[string]bool // the listed fences
	stored   map[string]bool // all else that is listed

	mu         sync.Mutex
	found      Found
	logObjects []*logObject // that the links have
}

// A listing is what was listed of one chain.
type listing struct {
	links    map[linkName][]string // the copies of each
	segments []place
}

// listChains groups the objects of a kind by their chains' tokens. It leaves out fences, and the segments of chains that have no link.
func listChains(kind Kind, objects []objstore.Object) map[uint64]*listing {
	chains := map[uint64]*listing{}
	for _, object := range objects {
		name, isLink := parseLink(object.Name)
		if !isLink || name.chain.kind != kind || IsFence(object) {
			continue
		}
		l := chains[name.chain.token]
		if l == nil {
			l = &listing{links: map[linkName][]string{}}
			chains[name.chain.token] = l
		}
		if !slices.Contains(l.links[name], object.Name) {
			l.links[name] = append(l.links[name], object.Name)
		}
	}
	for _, object := range objects {
		token, p, isSegment := parseSegment(object.Name)
		if l := chains[token]; isSegment && l != nil && !IsFence(object) {
			l.segments = append(l.segments, p)
		}
	}
	return chains
}

// spentBelow returns the links that lead to nothing from a generation on, and that no walk needs to find the next.
func (l *listing) spentBelow(generation uint64) map[linkName]bool {
	var firstNeeded uint64
	for name := range l.links {
		// Generations of links never fall, so this speaks for all before it.
		if name.after < generation {
			firstNeeded = max(firstNeeded, name.number)
		}
	}
	spent := map[linkName]bool{}
	for name := range l.links {
		if name.number < firstNeeded || name.chain.lastGeneration() < generation {
			spent[name] = true
		}
	}
	return spent
}

// Spent returns those among the listed objects of Folder that the sweep may delete, given the horizon.
// It must make sure, after the listing, that no restore has begun.
func Spent(listed []objstore.Object, horizon uint32) []string {
	return Kind{}.spent(listed, uint64(horizon))
}

func (k Kind) spent(listed []objstore.Object, horizon uint64) (objects []string) {
	for _, l := range listChains(k, listed) {
		for name := range l.spentBelow(horizon) {
			objects = append(objects, l.links[name]...)
		}
	}
	return objects
}

func (w Walk) newWalker(probe probe) *walker {
	r := &walker{Walk: w, probe: probe, requests: semaphore.NewWeighted(maxParallelRequests), fenced: map[string]bool{}, stored: map[string]bool{}}
	r.found.summaries = map[uint64][]*summary{}
	for _, object := range w.Listed {
		if IsFence(object) {
			r.fenced[object.Name] = true
		} else {
			r.stored[object.Name] = true
		}
	}
	return r
}

func (r *walker) run(ctx context.Context) error {
	chains, ctx := errgroup.WithContext(objstore.Foreground(ctx))
	chains.SetLimit(maxParallelChains)
	for token, l := range listChains(r.Kind, r.Listed) {
		chains.Go(func() error {
			// The links come first. Once the next is fenced, only segments can cover segments.
			linked, err := r.followLinks(ctx, l)
			if err != nil {
				return err
			}
			return r.followSegments(ctx, token, l.segments, linked)
		})
	}
	return chains.Wait()
}

// followLinks returns the segments that a chain's links name.
func (r *walker) followLinks(ctx context.Context, l *listing) (linked []place, _ error) {
	spent := l.spentBelow(r.From)
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelChains)
	for name, copies := range l.links {
		if spent[name] {
			continue
		}
		reads.Go(func() error {
			named, err := r.followLink(ctx, l, name, copies)
			mu.Lock()
			defer mu.Unlock()
			linked = append(linked, named...)
			return err
		})
	}
	err := reads.Wait()
	return linked, err
}

// followLink returns the segments that a listed link names, and those of the unlisted links right after it.
func (r *walker) followLink(ctx context.Context, l *listing, name linkName, copies []string) (linked []place, _ error) {
	for len(copies) > 0 {
		content, err := r.readLink(ctx, copies)
		if errors.Is(err, envelope.ErrCorrupt) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.found.Unreadable = append(r.found.Unreadable, err)
			return linked, nil
		} else if errors.Is(err, objstore.ErrNotFound) {
			return linked, nil // it was swept, so a later one is listed
		} else if err != nil {
			return nil, err
		}
		linked = append(linked, content.Segments...)
		r.mu.Lock()
		r.logObjects = append(r.logObjects, content.LogObjects...)
		if content.Stored != nil {
			r.found.summaries[name.chain.token] = append(r.found.summaries[name.chain.token], content.Stored)
		}
		r.mu.Unlock()

		name = name.next(content)
		if _, isListed := l.links[name]; isListed {
			break
		}
		present, err := r.probeAll(ctx, name.copies())
		if err != nil {
			return nil, err
		}
		copies = nil
		for _, object := range present {
			copies = append(copies, object.Name)
		}
	}
	return linked, nil
}

// readLink takes the first copy that is sound.
func (r *walker) readLink(ctx context.Context, copies []string) (link, error) {
	if err := r.requests.Acquire(ctx, 1); err != nil {
		return link{}, err
	}
	defer r.requests.Release(1)
	var damage error
	for range readTries {
		for _, object := range copies {
			data, err := r.Store.Get(ctx, object, objstore.Whole)
			if errors.Is(err, objstore.ErrNotFound) {
				continue
			} else if err != nil {
				return link{}, err
			}
			content, err := decodeLink(data)
			if err == nil {
				return content, nil
			}
			damage = fmt.Errorf("%s: %w", object, err)
		}
	}
	return link{}, cmp.Or(damage, objstore.ErrNotFound)
}

// followSegments probes all that is covered and not known to be stored, until that finds no more.
func (r *walker) followSegments(ctx context.Context, token uint64, listed, linked []place) error {
	// A number has only one segment, so its other copies, and its names in other generations, do not matter.
	stored := map[uint64]bool{}
	for _, p := range listed {
		stored[p.Number] = true
	}
	probed := map[place]bool{}
	for anchors := slices.Concat(listed, linked); len(anchors) > 0; {
		var names []string
		for _, anchor := range anchors {
			for p := anchor; anchor.covers(p) && p.Generation >= r.From; p.Number++ {
				if stored[p.Number] || probed[p] {
					continue
				}
				probed[p] = true
				names = append(names, r.Kind.names(token, p)...)
			}
		}
		present, err := r.probeAll(ctx, names)
		if err != nil {
			return err
		}

		anchors = nil
		for _, object := range present {
			_, p, _ := parseSegment(object.Name)
			stored[p.Number] = true
			anchors = append(anchors, p)
		}
		r.mu.Lock()
		r.found.Segments = append(r.found.Segments, present...)
		r.mu.Unlock()
	}
	return nil
}

// probeAll returns the objects that a writer has stored under some names.
func (r *walker) probeAll(ctx context.Context, names []string) (present []objstore.Object, _ error) {
	var mu sync.Mutex
	probes, probing := errgroup.WithContext(ctx)
	for _, name := range names {
		if r.fenced[name] {
			continue
		}
		if r.requests.Acquire(probing, 1) != nil {
			break
		}
		probes.Go(func() error {
			defer r.requests.Release(1)
			data, err := r.probe(probing, name)
			if errors.Is(err, objstore.ErrNotFound) {
				return nil
			} else if err != nil || IsFenceContent(data) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			present = append(present, objstore.Object{Name: name, Size: int64(len(data))})
			return nil
		})
	}
	err := probes.Wait()
	return present, cmp.Or(err, ctx.Err())
}
