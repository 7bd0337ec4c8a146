package objstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// Each log bucket has an empty object, its owner mark, whose name says which cluster and which main bucket it serves.
// That keeps out another cluster, whose garbage collection would delete this one's segments. And a bucket that
// is emptied loses its mark too. So one that has a mark is intact: its word counts that it never had an object.
const ownerFolder = "owner/"

// fencesMark says that a log bucket has been given the fences from before its owner mark.
const fencesMark = ownerFolder + "has-fences"

// deedMark is followed by the name of a deed, which tells copies of the main bucket apart. See cluster.Deed.
const deedMark = ownerFolder + "deed-"

// maxParallelCopies bounds the segments that Repair holds in memory.
const maxParallelCopies = 16

// ErrForeignLogBucket means that a log bucket serves another cluster, or another copy of this one's main bucket.
var ErrForeignLogBucket = errors.New("a log bucket serves one cluster and one main bucket only; give this one its own, or empty it if the other is gone")

func (l *LogStore) ownerMark(cluster string) string { return ownerFolder + cluster + "." + l.mainName }

// marks are those of one log bucket.
type marks struct {
	owners    []string
	hasFences bool
	deed      string // the newest
}

func (l *LogStore) readMarks(ctx context.Context, b *logBucket) (m marks, _ error) {
	for o, err := range b.Store.List(context.WithValue(ctx, afterKey{}, nil), ownerFolder) {
		switch {
		case err != nil:
			return marks{}, err
		case o.Name == fencesMark:
			m.hasFences = true
		case strings.HasPrefix(o.Name, deedMark):
			m.deed = max(m.deed, strings.TrimPrefix(o.Name, deedMark))
			l.hasDeed.Store(true)
		default:
			m.owners = append(m.owners, o.Name)
		}
	}
	return m, nil
}

// isWhole reports whether a set of intact buckets has all that is stored in log buckets.
func (l *LogStore) isWhole(intact uint8) bool {
	return l.speaksForAll(intact) && (bits.OnesCount8(intact) >= logQuorum || l.hasDeed.Load())
}

// checkIntact returns nil if, of the buckets that gave some answers, enough had lost nothing before the call.
func (l *LogStore) checkIntact(ctx context.Context, answers []logReply) error {
	var checks errgroup.Group
	var intact atomic.Uint32
	for _, answer := range answers {
		b := answer.from
		checks.Go(func() error {
			m, err := l.readMarks(ctx, b)
			if err != nil {
				return err
			}
			if len(m.owners) == 0 {
				return fmt.Errorf("log bucket %s has been emptied, so both others are needed", b.Name)
			}
			intact.Or(uint32(b.bit))
			return nil
		})
	}
	err := checks.Wait()
	if l.isWhole(uint8(intact.Load())) {
		return nil
	}
	return cmp.Or(err, errors.New("two log buckets must answer until `tarn upgrade` has finished"))
}

// A survey sorts the log buckets that answer, which are those of all zones but one, or more.
type survey struct {
	intact                               uint8
	unmarked, lackingFences, lackingDeed []*logBucket
	deed                                 string // the newest that any names
}

func (l *LogStore) survey(ctx context.Context, cluster string) (s survey, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	marksOf := map[*logBucket]marks{}
	p := newPoll(l, func(b *logBucket) ([]byte, error) {
		m, err := l.readMarks(ctx, b)
		mu.Lock()
		defer mu.Unlock()
		marksOf[b] = m
		return nil, err
	})
	if err := p.awaitQuorum(never); err != nil {
		return s, err
	}
	p.awaitThird(never)
	p.strikeSilent()

	mu.Lock()
	defer mu.Unlock()
	for _, answer := range p.answers {
		s.deed = max(s.deed, marksOf[answer.from].deed)
	}
	for _, answer := range p.answers {
		b, m := answer.from, marksOf[answer.from]
		for _, mark := range m.owners {
			if mark != l.ownerMark(cluster) {
				owner, bucket, _ := strings.Cut(strings.TrimPrefix(mark, ownerFolder), ".")
				return s, fmt.Errorf("%s belongs to cluster %s in bucket %s: %w", b.Name, owner, bucket, ErrForeignLogBucket)
			}
		}
		if len(m.owners) > 0 {
			s.intact |= b.bit
		} else {
			s.unmarked = append(s.unmarked, b)
		}
		if !m.hasFences {
			s.lackingFences = append(s.lackingFences, b)
		}
		if m.deed != s.deed {
			s.lackingDeed = append(s.lackingDeed, b)
		}
	}
	return s, nil
}

// Ownership is what the log buckets' marks say.
type Ownership struct {
	Claimed bool // one of them is the cluster's
	Whole   bool // enough are intact that no stored object is lost
	// Strange says that those without a mark could store an object among themselves.
	Strange bool
	Deed    string // the newest that PutDeed was given, if any
}

// CheckOwner returns ErrForeignLogBucket unless the log buckets are a cluster's own, or nobody's. A nil LogStore is whole.
func (l *LogStore) CheckOwner(ctx context.Context, cluster string) (Ownership, error) {
	if l == nil {
		return Ownership{Whole: true}, nil
	}
	s, err := l.survey(ctx, cluster)
	var unmarked uint8
	for _, b := range s.unmarked {
		unmarked |= b.bit
	}
	return Ownership{Claimed: s.intact != 0, Whole: l.isWhole(s.intact), Strange: l.isStoredIn(unmarked), Deed: s.deed}, err
}

// PutDeed has the log buckets name a deed. Before the first, it preserves every object whose copies are all in one zone.
func (l *LogStore) PutDeed(ctx context.Context, deed string) error {
	if l == nil {
		return nil
	}
	if l.sharesAZone() && !l.hasDeed.Load() {
		if err := l.preserveSingleCopies(ctx); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Put(ctx, deedMark+deed, nil) })
	err := p.awaitQuorum(never)
	p.awaitThird(never) // Repair gives it to one that has missed it
	return err
}

// Repair makes a cluster's own each log bucket that is new or has been emptied. It returns their names, also with an error.
// First it preserves every object that is left in one zone, since the other may have been there.
func (l *LogStore) Repair(ctx context.Context, cluster string) (repaired []string, _ error) {
	if l == nil {
		return nil, nil
	}
	s, err := l.survey(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if len(s.unmarked) > 0 {
		if err := l.preserveSingleCopies(ctx); err != nil {
			return nil, err
		}
	}
	for _, b := range s.lackingDeed {
		if err := b.Store.Put(ctx, deedMark+s.deed, nil); err != nil {
			return nil, fmt.Errorf("log bucket %s: %w", b.Name, err)
		}
	}
	for _, b := range s.unmarked {
		if err := b.Store.Put(ctx, l.ownerMark(cluster), nil); err != nil {
			return repaired, fmt.Errorf("log bucket %s: %w", b.Name, err)
		}
		repaired = append(repaired, b.Name)
	}

	// These may be many, and a bucket's word on what it lacks is good without them.
	for _, b := range s.lackingFences {
		if err := l.giveFences(ctx, b); err != nil {
			return repaired, fmt.Errorf("copying the fences to log bucket %s: %w", b.Name, err)
		}
	}
	return repaired, nil
}

func (l *LogStore) giveFences(ctx context.Context, b *logBucket) error {
	for _, folder := range logFolders {
		if err := l.copyFences(ctx, folder, b); err != nil {
			return err
		}
	}
	return b.Store.Put(ctx, fencesMark, nil)
}

// preserveSingleCopies gives the main bucket each object that only one zone has.
func (l *LogStore) preserveSingleCopies(ctx context.Context) error {
	var listed []sighting
	for _, folder := range logFolders {
		inFolder, err := l.listLog(ctx, folder)
		if err != nil {
			return err
		}
		listed = append(listed, inFolder...)
	}
	copies, ctx := newCopyGroup(ctx)
	for _, seen := range listed {
		// A fence that counts is in the main bucket already.
		if l.isStoredIn(seen.buckets) || seen.Size <= MaxFenceBytes {
			continue
		}
		copies.Go(func() error {
			err := l.preserve(ctx, l.buckets[bits.TrailingZeros8(seen.buckets)], seen.Name)
			if isAnswer(err) {
				return nil // it may have been deleted meanwhile, or have lost to a fence
			}
			return err
		})
	}
	return copies.Wait()
}

func newCopyGroup(ctx context.Context) (*errgroup.Group, context.Context) {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxParallelCopies)
	return copies, ctx
}
