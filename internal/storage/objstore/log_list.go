package objstore

import (
	"context"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"strings"
	"sync"
)

// List implements Store. Log buckets list in no order, so it holds all their names before it yields one.
func (l *LogStore) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	if !isInLog(prefix) && !strings.HasPrefix(LogFolder, prefix) {
		return l.Store.List(ctx, prefix)
	}
	return func(yield func(Object, error) bool) {
		// Of two strings of which one begins with the other, the greater is the narrower prefix.
		inLog, err := l.listLog(ctx, max(prefix, LogFolder))
		if err != nil {
			yield(Object{}, fmt.Errorf("list %s: %w", prefix, err))
			return
		}
		// The main bucket comes last, as in Get.
		mergeListings(l.Store.List(ctx, prefix), inLog, yield)
	}
}

// mergeListings yields both in order. Of an object that is in both, the main bucket's line counts.
func mergeListings(main iter.Seq2[Object, error], inLog []Object, yield func(Object, error) bool) {
	for o, err := range main {
		if err != nil {
			yield(Object{}, err)
			return
		}
		for ; len(inLog) > 0 && inLog[0].Name <= o.Name; inLog = inLog[1:] {
			if inLog[0].Name != o.Name && !yield(inLog[0], nil) {
				return
			}
		}
		if !yield(o, nil) {
			return
		}
	}
	for _, o := range inLog {
		if !yield(o, nil) {
			return
		}
	}
}

// listLog returns, in order, what the log buckets have under a prefix within LogFolder.
func (l *LogStore) listLog(ctx context.Context, prefix string) ([]Object, error) {
	// A directory bucket refuses a place to start, and any prefix but a folder.
	ctx, stop := context.WithCancel(context.WithValue(ctx, listStartKey{}, nil))
	defer stop()
	folder := prefix[:strings.LastIndex(prefix, "/")+1]
	seen := sightings{byName: map[string]sighting{}}
	var p *poll
	p = newPoll(l, func(b *logBucket) ([]byte, error) {
		for o, err := range b.Store.List(ctx, folder) {
			if err != nil {
				return nil, err
			}
			p.progress.Add(1)
			if strings.HasPrefix(o.Name, prefix) {
				seen.add(o, b)
			}
		}
		return nil, nil
	})
	if err := p.awaitVerdict(ctx); err != nil {
		return nil, err
	}
	return seen.in(p.answered), nil
}

// sightings are the lines of several buckets' listings. They are safe for concurrent use.
type sightings struct {
	mu     sync.Mutex
	byName map[string]sighting
}

type sighting struct {
	size    int64 // the greatest, since a copy may have been cut short
	buckets uint8
}

func (s *sightings) add(o Object, b *logBucket) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.byName[o.Name]
	s.byName[o.Name] = sighting{size: max(before.size, o.Size), buckets: before.buckets | b.bit}
}

// in returns, in order, the objects that any of some buckets has.
func (s *sightings) in(buckets []*logBucket) []Object {
	var wanted uint8
	for _, b := range buckets {
		wanted |= b.bit
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	objects := make([]Object, 0, len(s.byName))
	for name, seen := range s.byName {
		if copies := bits.OnesCount8(seen.buckets & wanted); copies > 0 {
			objects = append(objects, Object{Name: name, Size: seen.size, Thin: copies < logQuorum})
		}
	}
	slices.SortFunc(objects, func(a, b Object) int { return strings.Compare(a.Name, b.Name) })
	return objects
}

// Buckets returns the log buckets, for one who must hear from every one. A nil LogStore has none.
func (l *LogStore) Buckets() (buckets []Store) {
	if l == nil {
		return nil
	}
	for _, b := range l.buckets {
		buckets = append(buckets, b.Store)
	}
	return buckets
}
