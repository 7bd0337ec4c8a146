package objstore

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Each log bucket has an empty object, its owner mark, whose name says which cluster and which main bucket it serves.
// That keeps out another cluster, whose garbage collection would delete this one's segments. And a bucket that
// is emptied loses its mark too. So one that has a mark is intact: its word counts that it never had an object.
const ownerFolder = "owner/"

// fencesMark says that a log bucket has been given the fences from before its owner mark.
const fencesMark = ownerFolder + "has-fences"

// maxParallelCopies bounds the segments that Repair holds in memory.
const maxParallelCopies = 16

// ErrForeignLogBucket means that a log bucket serves another cluster, or another copy of this one's main bucket.
var ErrForeignLogBucket = errors.New("a log bucket serves one cluster and one main bucket only; give this one its own, or empty it if the other is gone")

func (l *LogStore) ownerMark(cluster string) string { return ownerFolder + cluster + "." + l.mainName }

// marks are those of one log bucket.
type marks struct {
	owners    []string
	hasFences bool
}

func (b *logBucket) readMarks(ctx context.Context) (m marks, _ error) {
	for o, err := range b.Store.List(context.WithValue(ctx, afterKey{}, nil), ownerFolder) {
		switch {
		case err != nil:
			return marks{}, err
		case o.Name == fencesMark:
			m.hasFences = true
		default:
			m.owners = append(m.owners, o.Name)
		}
	}
	return m, nil
}

// checkIntact returns nil if none of the buckets that gave some answers had lost anything before the call.
func checkIntact(ctx context.Context, answers []logReply) error {
	var checks errgroup.Group
	for _, answer := range answers {
		b := answer.from
		checks.Go(func() error {
			m, err := b.readMarks(ctx)
			if err == nil && len(m.owners) == 0 {
				return fmt.Errorf("log bucket %s has been emptied, so both others are needed", b.Name)
			}
			return err
		})
	}
	return checks.Wait()
}

// A survey sorts the log buckets that answer, which are at least two.
type survey struct {
	intact, unmarked, lackingFences []*logBucket
}

func (l *LogStore) survey(ctx context.Context, cluster string) (s survey, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	marksOf := map[*logBucket]marks{}
	p := newPoll(l, func(b *logBucket) ([]byte, error) {
		m, err := b.readMarks(ctx)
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
		b, m := answer.from, marksOf[answer.from]
		for _, mark := range m.owners {
			if mark != l.ownerMark(cluster) {
				owner, bucket, _ := strings.Cut(strings.TrimPrefix(mark, ownerFolder), ".")
				return s, fmt.Errorf("%s belongs to cluster %s in bucket %s: %w", b.Name, owner, bucket, ErrForeignLogBucket)
			}
		}
		if len(m.owners) > 0 {
			s.intact = append(s.intact, b)
		} else {
			s.unmarked = append(s.unmarked, b)
		}
		if !m.hasFences {
			s.lackingFences = append(s.lackingFences, b)
		}
	}
	return s, nil
}

// CheckOwner returns ErrForeignLogBucket unless the log buckets are a cluster's own, or nobody's.
// whole says that two are intact, so that no stored object is lost. A nil LogStore is whole.
func (l *LogStore) CheckOwner(ctx context.Context, cluster string) (whole bool, _ error) {
	if l == nil {
		return true, nil
	}
	s, err := l.survey(ctx, cluster)
	return len(s.intact) >= logQuorum, err
}

// Repair makes a cluster's own each log bucket that is new or has been emptied. It returns their names, also with an error.
// First it preserves every object that is left with one copy, since the other may have been there.
func (l *LogStore) Repair(ctx context.Context, cluster string) (repaired []string, _ error) {
	if l == nil {
		return nil, nil
	}
	s, err := l.survey(ctx, cluster)
	if err != nil {
		return nil, err
	}
	if len(s.unmarked) > 0 {
		for _, folder := range logFolders {
			if err := l.preserveSingleCopies(ctx, folder); err != nil {
				return nil, err
			}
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

func (l *LogStore) preserveSingleCopies(ctx context.Context, folder string) error {
	listed, err := l.listLog(ctx, folder)
	if err != nil {
		return err
	}
	copies, ctx := newCopyGroup(ctx)
	for _, seen := range listed {
		// A fence that counts is in the main bucket already.
		if seen.hasQuorum() || seen.Size <= MaxFenceBytes {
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
