package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// syncLimit is short because clients can do much with topics that are out of
// date, and nothing without an answer.
const syncLimit = time.Second

var (
	errUnknownTopicID   = fmt.Errorf("%w id", topic.ErrNotFound)
	errUnknownPartition = fmt.Errorf("%w partition", topic.ErrNotFound)
)

// A topicRef is how a request named a topic.
type topicRef struct {
	name string
	id   topic.ID
	byID bool
}

// A partitionRef is a partition, as a request names it.
type partitionRef struct {
	ref       topicRef
	partition int32
}

// A topicFinder looks up the topics of one request. It reads the catalog, once,
// before it calls anything unknown or denied: another broker may just have created or granted it.
type topicFinder struct {
	ctx      context.Context
	registry *topic.Registry
	permit   permit
	set      *topic.Set
	synced   bool
	stale    error // why set could not be brought up to date

	confirmed bool           // the catalog has been asked about the caller's rights
	later     *access.Rights // its answer, or nil if it gave none
}

func (s *Server) topicFinder(ctx context.Context, p permit) topicFinder {
	return topicFinder{ctx: ctx, permit: p, registry: s.cfg.Topics, set: s.cfg.Topics.Current()}
}

func (f *topicFinder) sync() { f.syncWithin(syncLimit) }

func (f *topicFinder) syncWithin(limit time.Duration) {
	if f.synced {
		return
	}
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	if err := f.registry.Sync(ctx); err != nil {
		f.stale = fmt.Errorf("%w: %v", errStaleTopics, err)
	}
	f.synced = true
	f.set = f.registry.Current()
}

func (f *topicFinder) byName(name string) (*topic.Topic, error) {
	return f.find(topicRef{name: name}, 0)
}

// find returns a topic that has the partition.
func (f *topicFinder) find(ref topicRef, partition int32) (*topic.Topic, error) {
	t, err := f.lookUp(ref, partition)
	if errors.Is(err, errTopicDenied) || errors.Is(err, errUnsure) {
		return nil, err
	} else if err != nil {
		f.sync()
		t, err = f.lookUp(ref, partition)
	}
	if err != nil && f.stale != nil {
		return nil, f.stale
	}
	return t, err
}

// permitted is caller.judge for a finder, which waits no longer for rights than for topics.
func (f *topicFinder) permitted(name string) error {
	if f.permit.check(name) == nil {
		return nil
	}
	if !f.confirmed {
		f.confirm()
	}
	switch {
	case f.later == nil:
		return errUnsure
	case f.later.Allows(f.permit.op, access.Topic(name)):
		return nil
	}
	return errTopicDenied
}

func (f *topicFinder) confirm() {
	ctx, cancel := context.WithTimeout(f.ctx, syncLimit)
	defer cancel()
	f.confirmed = true
	f.later, _ = f.permit.who.confirmed(ctx)
}

// lookUp refuses a name that is not permitted whether or not it exists.
func (f *topicFinder) lookUp(ref topicRef, partition int32) (t *topic.Topic, err error) {
	if ref.byID {
		t = f.set.ByID(ref.id)
		err = errUnknownTopicID
	} else {
		t = f.set.ByName(ref.name)
		err = topic.ErrNotFound
	}
	if t != nil {
		ref = topicRef{name: t.Name}
	}
	if !ref.byID {
		if err := f.permitted(ref.name); err != nil {
			return nil, err
		}
	}
	switch {
	case t == nil && ref.byID:
		// It may be any of those that cannot be read, which the caller may not know of.
		if f.set.UnreadableKeys() > 0 {
			return nil, topic.ErrUnreadable
		}
		return nil, err
	case t == nil:
		return nil, cmp.Or(f.set.Unreadable(ref.name), err)
	case !t.Has(partition):
		return nil, errUnknownPartition
	}
	return t, nil
}
