package objstore

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Each log bucket has an empty object, its owner mark, whose name says which cluster and which main bucket it serves.
// That keeps out another cluster, whose garbage collection would delete this one's segments. And a bucket that
// is emptied loses its mark too. So one that has a mark is intact: its word counts that it never had an object.
const ownerFolder = "owner/"

// maxParallelPreserves bounds the segments that Mend holds in memory.
const maxParallelPreserves = 8

// ErrForeignLogBucket means that a log bucket serves another cluster, or another copy of this one's main bucket.
var ErrForeignLogBucket = errors.New("a log bucket serves one cluster and one main bucket only; give this one its own, or empty it if the other is gone")

func (l *LogStore) ownerMark(cluster string) string { return ownerFolder + cluster + "." + l.mainName }

func (b *logBucket) ownerMarks(ctx context.Context) (marks []string, _ error) {
	for o, err := range b.Store.List(ctx, ownerFolder) {
		if err != nil {
			return nil, err
		}
		marks = append(marks, o.Name)
	}
	return marks, nil
}

// checkIntact returns nil if none of some buckets had lost anything before the call.
func checkIntact(ctx context.Context, buckets []*logBucket) error {
	var checks errgroup.Group
	for _, b := range buckets {
		checks.Go(func() error {
			marks, err := b.ownerMarks(ctx)
			if err == nil && len(marks) == 0 {
				return fmt.Errorf("log bucket %s has been emptied, so both others are needed", b.Name)
			}
			return err
		})
	}
	return checks.Wait()
}

// survey sorts the log buckets that answer, which are at least two.
func (l *LogStore) survey(ctx context.Context, cluster string) (intact, unmarked []*logBucket, _ error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var mu sync.Mutex
	marksOf := map[*logBucket][]string{}
	p := newPoll(l, func(b *logBucket) ([]byte, error) {
		marks, err := b.ownerMarks(ctx)
		mu.Lock()
		defer mu.Unlock()
		marksOf[b] = marks
		return nil, err
	})
	if err := p.awaitQuorum(); err != nil {
		return nil, nil, err
	}
	p.awaitThird()
	p.strikeSilent()

	mu.Lock()
	defer mu.Unlock()
	for _, b := range p.answered {
		for _, mark := range marksOf[b] {
			if mark != l.ownerMark(cluster) {
				owner, bucket, _ := strings.Cut(strings.TrimPrefix(mark, ownerFolder), ".")
				return nil, nil, fmt.Errorf("%s belongs to cluster %s in bucket %s: %w", b.Name, owner, bucket, ErrForeignLogBucket)
			}
		}
		if len(marksOf[b]) > 0 {
			intact = append(intact, b)
		} else {
			unmarked = append(unmarked, b)
		}
	}
	return intact, unmarked, nil
}

// CheckOwner returns ErrForeignLogBucket unless the log buckets are a cluster's own, or nobody's.
// whole says that two are intact, so that no stored object is lost. A nil LogStore is whole.
func (l *LogStore) CheckOwner(ctx context.Context, cluster string) (whole bool, _ error) {
	if l == nil {
		return true, nil
	}
	intact, _, err := l.survey(ctx, cluster)
	return len(intact) >= logQuorum, err
}

// Mend makes a cluster's own each log bucket that is new or has been emptied, and returns their names.
// First it preserves every object that is left with one copy, since the other may have been there.
func (l *LogStore) Mend(ctx context.Context, cluster string) (mended []string, _ error) {
	if l == nil {
		return nil, nil
	}
	_, unmarked, err := l.survey(ctx, cluster)
	if err != nil || len(unmarked) == 0 {
		return nil, err
	}
	if err := l.preserveAll(ctx); err != nil {
		return nil, err
	}
	for _, b := range unmarked {
		if err := b.Store.Put(ctx, l.ownerMark(cluster), nil); err != nil {
			return mended, fmt.Errorf("log bucket %s: %w", b.Name, err)
		}
		mended = append(mended, b.Name)
	}
	return mended, nil
}

func (l *LogStore) preserveAll(ctx context.Context) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxParallelPreserves)
	for o, err := range l.List(ctx, LogFolder) {
		if err != nil {
			return errors.Join(copies.Wait(), err)
		}
		copies.Go(func() error {
			err := Preserve(ctx, l, o)
			if errors.Is(err, ErrNotFound) {
				return nil // it has been deleted meanwhile
			}
			return err
		})
	}
	return copies.Wait()
}
