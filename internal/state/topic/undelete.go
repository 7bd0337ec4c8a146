package topic

// A deleted topic is first only moved to another key. Clients and compactors then know nothing of it,
// but all that is its stays as it was: slots, entries, segments, table, schemas and groups' offsets.
// A purge removes that key, and only then may anything else go. Undeleting and purging are changes
// like any other, so they are ordered, and whichever comes first wins. See journal/undelete.md.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ErrNotKept means that a topic was never deleted, or has been purged.
var ErrNotKept = errors.New("no such topic is kept: it was not deleted, or its grace period is over")

// maxPurgedTogether is how many topics one transaction purges.
const maxPurgedTogether = 64

// A Deletion says when a topic was deleted.
type Deletion struct {
	Generation cluster.Generation `json:"Generation"` // from which the grace period counts
	TimeMs     int64              `json:"TimeMs"`     // only for people
	Serial     int64              `json:"Serial"`     // above that of all earlier ones that are kept
}

// Deleted returns the topics that can be undeleted, in the order of their deletion.
func (s *Set) Deleted() []*Topic {
	return slices.SortedFunc(maps.Values(s.kept), func(a, b *Topic) int { return cmp.Compare(a.Deleted.Serial, b.Deleted.Serial) })
}

// DeletedByID returns one of those, or nil.
func (s *Set) DeletedByID(id ID) *Topic { return s.kept[keptKey(id)] }

// WithDeleted returns a Set in which those count as existing, though no name finds them.
// It is for whoever frees, records, restores or repairs what topics have.
func (s *Set) WithDeleted() *Set {
	if len(s.kept) == 0 {
		return s
	}
	all := s.clone()
	all.kept = nil
	all.keptByLane = nil
	for _, t := range s.Deleted() {
		all.add(t)
	}
	return all
}

// NewSetWithDeleted is NewSet and then WithDeleted.
func NewSetWithDeleted(items []catalog.Item) (*Set, error) {
	s, err := NewSet(items)
	if err != nil {
		return nil, err
	}
	return s.WithDeleted(), nil
}

// Delete takes a topic away from clients, and frees its name. It is kept until it is purged.
func (r *Registry) Delete(ctx context.Context, id ID) error {
	if err := r.Limits.Pace(ctx, id.String()); err != nil {
		return err
	}
	return r.change(ctx, func(s *Set, free *Cell) ([]catalog.Op, error) {
		t := s.ByID(id)
		if t == nil {
			return nil, ErrNotFound
		}
		keep, err := r.keep(ctx, s, t, free)
		if err != nil {
			return nil, err
		}
		ops := []catalog.Op{catalog.Delete(catalog.Key(t.key())), keep, catalog.Put(deletedKey, nil)}
		return append(ops, r.evictFor(s, t)...), nil
	})
}

// keep returns the write that stores t as deleted.
func (r *Registry) keep(ctx context.Context, s *Set, t *Topic, free *Cell) (catalog.Op, error) {
	if err := t.Config.CheckUnprotected("deleting it"); err != nil {
		return catalog.Op{}, err
	}
	// The sweep keeps nothing for a lane whose topics are purged, not even its
	// checkpoint, so such a lane must never get a new one.
	if tenants := s.Tenants(free.Lane()); len(tenants) == 1 && tenants[0].Topic == t {
		*free = free.roundedUp()
	}
	// This node's own generation may be behind, which would shorten the grace period.
	fence, err := r.cluster.Fence(ctx)
	if err != nil {
		return catalog.Op{}, err
	}
	kept := *t
	kept.Deleted = &Deletion{Generation: fence.Generation, TimeMs: time.Now().UnixMilli()}
	for _, earlier := range s.kept {
		kept.Deleted.Serial = max(kept.Deleted.Serial, earlier.Deleted.Serial+1)
	}
	return put(&kept), nil
}

// evictFor returns what purges the oldest deleted topics, so that with t they stay within the limits on
// existing ones. All topics can thus be deleted and undeleted at once, but churn cannot fill the catalog.
// A user's churn costs only that user's topics.
func (r *Registry) evictFor(s *Set, t *Topic) (ops []catalog.Op) {
	var topics, partitions limit.Tally
	for _, kept := range s.kept {
		topics.Add(kept.User, 1)
		partitions.Add(kept.User, int64(kept.Partitions))
	}
	excess := func() (ofUser, ofAll bool) {
		usersTopics, allTopics := r.Limits.Exceeds(topics.Request(limit.Topics, t.User, t.Name, 1))
		usersPartitions, allPartitions := r.Limits.Exceeds(partitions.Request(limit.Partitions, t.User, t.Name, int64(t.Partitions)))
		return usersTopics || usersPartitions, allTopics || allPartitions
	}
	for _, old := range s.Deleted() {
		ofUser, ofAll := excess()
		if !ofUser && !ofAll || len(ops) == maxPurgedTogether {
			break
		}
		if !ofUser || old.User == t.User {
			ops = append(ops, catalog.Delete(catalog.Key(old.key())))
			topics.Add(old.User, -1)
			partitions.Add(old.User, -int64(old.Partitions))
		}
	}
	return ops
}

// Undelete brings a deleted topic back. If another has its name by now it fails with ErrExists,
// unless replace is set: that one is then deleted in the same change, and is kept in its turn.
func (r *Registry) Undelete(ctx context.Context, id ID, replace bool) error {
	if err := r.Limits.Pace(ctx, id.String()); err != nil {
		return err
	}
	return r.change(ctx, func(s *Set, free *Cell) ([]catalog.Op, error) {
		kept := s.DeletedByID(id)
		if kept == nil {
			return nil, ErrNotKept
		}
		t := *kept
		t.Deleted = nil
		t.Undeleted = true
		// Moving the guard makes every node look at the topics before its next write.
		ops := []catalog.Op{catalog.Delete(catalog.Key(kept.key())), put(&t), catalog.Put(deletedKey, nil)}

		others := s.clone()
		if usurper := s.ByName(t.Name); usurper != nil && replace {
			keep, err := r.keep(ctx, s, usurper, free)
			if err != nil {
				return nil, err
			}
			ops = append(ops, keep)
			others.remove(usurper)
		}
		if err := others.checkNamesOf(&t); err != nil {
			return nil, err
		}
		return ops, r.admit(others, t.User, t.Name, 1, t.Partitions)
	})
}

// checkNamesOf returns an error unless t can have both its name and its table's, which queries have in them.
func (s *Set) checkNamesOf(t *Topic) error {
	if err := s.CheckName(t.Name); err != nil {
		return err
	}
	if len(s.claimants(t.Table)) > 0 {
		return fmt.Errorf("%w %q: another topic now has its table's name, %s", ErrInvalidName, t.Name, t.Table)
	}
	return s.mayBeTaken(t.Table)
}

// Purge gives a deleted topic up for good. Its lanes, table and objects are left for the sweep.
func (r *Registry) Purge(ctx context.Context, id ID) error {
	if err := r.Limits.Pace(ctx, id.String()); err != nil {
		return err
	}
	return r.change(ctx, func(s *Set, _ *Cell) ([]catalog.Op, error) {
		if s.DeletedByID(id) == nil {
			return nil, ErrNotKept
		}
		return purges(id), nil
	})
}

// PurgeWhere returns the transaction that purges some of the deleted topics that are due, if there are any.
func (s *Set) PurgeWhere(isDue func(*Topic) bool) (_ catalog.Txn, found bool) {
	var ids []ID
	for _, t := range s.Deleted() {
		if isDue(t) && len(ids) < maxPurgedTogether {
			ids = append(ids, t.ID)
		}
	}
	return s.changeTxn(purges(ids...), s.free), len(ids) > 0
}

// purges moves the guard, since a write must not bring back the keys of a lane that is now Dead.
func purges(ids ...ID) (ops []catalog.Op) {
	for _, id := range ids {
		ops = append(ops, catalog.Delete(catalog.Key(keptKey(id))))
	}
	return append(ops, catalog.Put(deletedKey, nil))
}
