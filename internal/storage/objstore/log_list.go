package objstore

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
)

// List implements Store. Log buckets list in no order and cannot skip ahead, so it holds a whole folder's names before it yields one.
func (l *LogStore) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	after := aws.ToString(startAfter(ctx))
	parts := logPartsOf(prefix, after)
	if len(parts) == 0 {
		return l.Store.List(ctx, prefix)
	}
	return func(yield func(Object, error) bool) {
		from := after
		for i, part := range parts {
			inLog, err := l.listLog(ctx, part)
			if err != nil {
				yield(Object{}, fmt.Errorf("list %s: %w", prefix, err))
				return
			}
			// The main bucket comes last, as in Get. It gives all up to the part's end, or all the rest.
			through := afterAll(part)
			if i == len(parts)-1 {
				through = afterAll(prefix)
			}
			if !mergeListings(ListAfter(ctx, l.Store, prefix, from), through, inLog, yield) {
				return
			}
			from = max(from, through)
		}
	}
}

// afterAll returns a name that comes after all with a prefix. It is valid text, since a store may be sent it.
func afterAll(prefix string) string { return prefix + "\U0010FFFF" }

// logPartsOf returns, in order, the prefixes under which the log buckets are asked for a listing.
func logPartsOf(prefix, after string) (parts []string) {
	if isInLog(prefix) {
		return []string{prefix}
	}
	for _, folder := range logFolders {
		all := KeyRanges(folder)
		wanted := slices.DeleteFunc(slices.Clone(all), func(keyRange string) bool {
			return !strings.HasPrefix(keyRange, prefix) || after >= afterAll(keyRange)
		})
		// A caller who skips ahead may do so again, so it gets one range at a time.
		if len(wanted) == len(all) && after <= folder {
			wanted = []string{folder}
		}
		parts = append(parts, wanted...)
	}
	return parts
}

// mergeListings yields both in order, up to a name, and reports whether to go on. Of an object that is in both, the main bucket's line counts.
func mergeListings(main iter.Seq2[Object, error], through string, inLog []sighting, yield func(Object, error) bool) bool {
	for o, err := range main {
		if err != nil {
			yield(Object{}, err)
			return false
		}
		if o.Name > through {
			break
		}
		for ; len(inLog) > 0 && inLog[0].Name <= o.Name; inLog = inLog[1:] {
			if inLog[0].Name != o.Name && !yield(inLog[0].Object, nil) {
				return false
			}
		}
		if !yield(o, nil) {
			return false
		}
	}
	for _, seen := range inLog {
		if !yield(seen.Object, nil) {
			return false
		}
	}
	return true
}

// A sighting is an object in the log buckets' listings. Its size is the greatest, since a copy may be cut short, or be a fence.
type sighting struct {
	Object
	buckets uint8 // that have it at that size
}

// listLog returns, in order, what the log buckets have under a prefix within one of logFolders.
func (l *LogStore) listLog(ctx context.Context, prefix string) ([]sighting, error) {
	// A directory bucket refuses a place to start, and any prefix but a folder.
	ctx, stop := context.WithCancel(context.WithValue(ctx, afterKey{}, nil))
	defer stop()
	folder := prefix[:strings.LastIndex(prefix, "/")+1]

	var mu sync.Mutex
	byName := map[string]sighting{}
	note := func(o Object, b *logBucket) {
		mu.Lock()
		defer mu.Unlock()
		seen, isKnown := byName[o.Name]
		if !isKnown || o.Size > seen.Size {
			seen = sighting{Object: o}
		}
		if o.Size == seen.Size {
			seen.buckets |= b.bit
		}
		byName[o.Name] = seen
	}

	var p *poll
	p = newPoll(l, func(b *logBucket) ([]byte, error) {
		for o, err := range b.Store.List(ctx, folder) {
			if err != nil {
				return nil, err
			}
			p.progress.Add(1)
			if strings.HasPrefix(o.Name, prefix) && isInLog(o.Name) {
				note(o, b)
			}
		}
		return nil, nil
	})
	if err := p.awaitVerdict(ctx, never); err != nil {
		return nil, err
	}
	mu.Lock()
	defer mu.Unlock()
	return slices.SortedFunc(maps.Values(byName), func(a, b sighting) int { return strings.Compare(a.Name, b.Name) }), nil
}
