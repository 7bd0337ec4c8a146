package objstore

import (
	"context"
	"errors"
	"fmt"
)

// A restore takes a name from a frozen writer by creating a tiny object under it, a fence. In one bucket
// exactly one of the two gets the name. In three, each may get it in some, and nobody may know of the third.
//
// So the writer wins if any bucket that the restore hears from has its object, since that may have been
// confirmed. The winner's bytes then go to the main bucket, whose word counts in a listing. Until then the longest
// copy counts, and no read takes a fence from a log bucket for the answer while another bucket may have more.

// MaxFenceBytes is at least the size of a fence, and less than that of any segment or note.
const MaxFenceBytes = 7

// putFence returns nil only if no other object of that name has been stored, or ever can be.
func (l *LogStore) putFence(ctx context.Context, name string, fence []byte) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	p := newPoll(l, func(b *logBucket) ([]byte, error) { return nil, b.Store.Put(ctx, name, fence) })
	// Two that take it are not enough, since one of them may have lost the writer's copy.
	if err := p.awaitVerdict(ctx, never); err != nil {
		return err
	}
	refusal := p.first(ErrExists)
	if refusal == nil {
		return Create(ctx, l.Store, name, fence)
	}
	if err := l.preserve(ctx, refusal.from, name); err != nil {
		return err
	}
	return ErrExists
}

// preserve copies an object from a log bucket to the main one. It is ErrExists if a fence has that name there.
// It does not copy to the other log buckets, whose copies may be sound where this one is damaged.
func (l *LogStore) preserve(ctx context.Context, from *logBucket, name string) error {
	data, err := from.Store.Get(ctx, name, Whole)
	if err != nil {
		return fmt.Errorf("log bucket %s: %w", from.Name, err)
	}
	return Create(ctx, l.Store, name, data)
}

// copyFences gives a log bucket those of a folder, so that no writer finds their names free in two.
func (l *LogStore) copyFences(ctx context.Context, folder string, to *logBucket) error {
	copies, ctx := newCopyGroup(ctx)
	for o, err := range l.Store.List(ctx, folder) {
		if err != nil {
			return errors.Join(copies.Wait(), err)
		}
		if !isInLog(o.Name) || o.Size > MaxFenceBytes {
			continue
		}
		copies.Go(func() error {
			fence, err := l.Store.Get(ctx, o.Name, Whole)
			if err == nil {
				err = Create(ctx, to.Store, o.Name, fence)
			}
			if isAnswer(err) {
				return nil
			}
			return err
		})
	}
	return copies.Wait()
}

// WithoutMainFences is for a restore that lacks the cluster's log buckets, and so cannot know which names are taken.
// Its fences in the main bucket would hide those segments for good, also if the log buckets came back.
func WithoutMainFences(s Store) Store {
	l := s.Log()
	if l == nil {
		return fenceless{s}
	}
	var buckets [LogBucketCount]LogBucket
	for i, b := range l.buckets {
		buckets[i] = b.LogBucket
	}
	return NewLogStore(fenceless{l.Store}, l.mainName, buckets)
}

// A fenceless store answers the PUT of a fence on a name of the log, but does not keep it.
type fenceless struct{ Store }

func (s fenceless) Put(ctx context.Context, name string, data []byte) error {
	if !isInLog(name) || !IsCreate(ctx) || len(data) > MaxFenceBytes {
		return s.Store.Put(ctx, name, data)
	}
	_, err := s.Get(ctx, name, Whole)
	switch {
	case err == nil:
		return ErrExists
	case errors.Is(err, ErrNotFound):
		return nil
	}
	return err
}
