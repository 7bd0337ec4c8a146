package group

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A Partition is named as clients name it.
type Partition struct {
	Topic string
	Index int32
}

// resolve gives p its topic's id, if p exists.
func (p Partition) resolve(topics *topic.Set) (groupstore.Partition, bool) {
	t := topics.ByName(p.Topic)
	if t == nil || !t.Has(p.Index) {
		return groupstore.Partition{}, false
	}
	return groupstore.Partition{Topic: t.ID, Index: p.Index}, true
}

// An Offset is a partition's committed offset.
type Offset struct {
	Partition
	groupstore.Offset
}

// always is the call.stale of a request whose answer hangs on which topics exist.
func always(*topic.Set) bool { return true }

// BeginCommit stores offsets, and returns an outcome for each. Tell the client of no success before Confirm has returned.
func (c *Coordinator) BeginCommit(ctx context.Context, name string, mark Mark, who membership.Caller, offsets []Offset) ([]error, Receipt, error) {
	unknown := func(topics *topic.Set) bool {
		return slices.ContainsFunc(offsets, func(o Offset) bool {
			_, ok := o.resolve(topics)
			return !ok
		})
	}
	errs := make([]error, len(offsets))
	k := &call{stale: unknown, run: func(g *group, now time.Time) error {
		if !g.Exists() && who.Generation >= 0 {
			if who.KnowsNoEpochs {
				return kerr.IllegalGeneration
			}
			return kerr.GroupIDNotFound
		}
		commit := g.commitBy(who, mark, offsets)
		if err := g.admitCommit(now, mark, who, offsets, commit); err != nil {
			return err
		}
		if err := g.makeRoomForOffsets(limit.ClientOf(ctx), offsets); err != nil {
			return errors.Join(kerr.InvalidCommitOffsetSize, err)
		}
		if g.isMilestone(mark, commit, offsets) {
			g.newMilestone = true
			g.hasStepped = false
			if mark.hasty && !commit.fromOutside {
				g.lastSeek = now
			}
		} else if g.raisesAny(offsets) {
			g.hasStepped = true
		}
		g.ledFromOutside = commit.fromOutside
		g.noteChange(mark, commit)
		g.homes.noteCommit(who, mark)
		for i, o := range offsets {
			if p, ok := o.resolve(g.topics); !ok {
				errs[i] = kerr.UnknownTopicOrPartition
			} else if g.Offsets.Set(p, o.Offset) != nil {
				errs[i] = kerr.OffsetMetadataTooLarge
			}
		}
		c.metrics.offsets.Add(float64(len(offsets)))
		return nil
	}}
	if err := c.do(ctx, name, k); err != nil {
		return nil, Receipt{}, err
	}
	c.publish(name, offsets, errs)
	return errs, newReceipt(name, k.milestone, mark, who), nil
}

// admitCommit checks a commit's age, and then its sender.
func (g *group) admitCommit(now time.Time, mark Mark, who membership.Caller, offsets []Offset, commit change) error {
	if g.homes.dates(who, mark) {
		mark.proof = proven
	}
	// Even a higher offset may be the older one, so it too needs a new generation.
	if mark.hasty && !commit.fromOutside && (mark.proof == repeated || mark.proof == likely) {
		mark.proof = repeated
		commit.stepsBack = true
	}
	ageErr := g.admit(mark, commit)
	senderErr := g.mayCommit(now, who, offsets)
	if ageErr != ErrCannotGoBack {
		return cmp.Or(ageErr, senderErr)
	}
	// A member can do better than ask again: no old request names a generation that has yet to begin.
	if senderErr == nil && !commit.fromOutside && g.Roster.Renew(now) {
		return kerr.RebalanceInProgress
	}
	return cmp.Or(senderErr, ageErr)
}

func (g *group) commitBy(who membership.Caller, mark Mark, offsets []Offset) change {
	var known, raised, lowered []Partition
	for _, o := range offsets {
		p, ok := o.resolve(g.topics)
		if !ok {
			continue
		}
		known = append(known, o.Partition)
		switch stored, has := g.Offsets.Get(p); {
		case !has || o.At > stored.At:
			raised = append(raised, o.Partition)
		case o.At < stored.At:
			lowered = append(lowered, o.Partition)
		}
	}
	commit := changeByMember(g.name, who.MemberID)
	if who.Generation < 0 {
		commit = changeFromOutside(g.name, known)
	}
	commit.stepsBack = len(lowered) > 0
	commit.homeGrown = who.Generation > g.inherited || g.homes.datesInherited(who, mark)
	if commit.fromOutside && mark.proof != proven {
		// A connection may lower what it has raised itself: if it is old, the later commit is undone already.
		// That does not hold for what a member has committed since.
		if mark.connection >= g.c.order.last(anyMemberOf(g.name)) {
			commit.stepsBack = !g.c.order.allChangedOver(mark.connection, raisesOf(g.name, lowered))
		}
		commit.changes = append(commit.changes, raisesOf(g.name, raised)...)
	}
	return commit
}

func (g *group) makeRoomForOffsets(client limit.Client, offsets []Offset) error {
	more, small := 0, true
	for _, o := range offsets {
		if p, ok := o.resolve(g.topics); ok {
			// Not what shrinks: a request may name a partition many times.
			more += max(0, g.Offsets.Growth(p, o.Offset))
			small = small && len(o.Metadata) <= modestMetadataBytes
		}
	}
	return g.makeRoom(client, more, small)
}

// mayCommit says whether a caller may commit these offsets.
func (g *group) mayCommit(now time.Time, who membership.Caller, offsets []Offset) error {
	err := g.Roster.MayCommit(now, who)
	if err != kerr.StaleMemberEpoch {
		return err
	}
	lists := map[topic.ID][]int32{}
	for _, o := range offsets {
		if p, ok := o.resolve(g.topics); ok {
			lists[p.Topic] = append(lists[p.Topic], p.Index)
		}
	}
	if g.Roster.HeldSince(who, membership.NewPartitions(lists)) {
		return nil
	}
	return err
}

// Fetch returns an offset for each partition: -1 where none is committed. It
// sees every commit that was acknowledged before it was called.
func (c *Coordinator) Fetch(ctx context.Context, name string, partitions []Partition) ([]Offset, error) {
	return ask(ctx, c, name, call{stale: always, readOnly: true}, func(g *group, _ time.Time) ([]Offset, error) {
		offsets := make([]Offset, len(partitions))
		for i, p := range partitions {
			// "None" would send the consumer to the start or the end.
			if g.topics.Unreadable(p.Topic) != nil {
				return nil, kerr.CoordinatorLoadInProgress
			}
			id, _ := p.resolve(g.topics)
			offset, ok := g.Offsets.Get(id)
			if !ok {
				offset = groupstore.Offset{At: -1, LeaderEpoch: -1}
			}
			offsets[i] = Offset{p, offset}
		}
		return offsets, nil
	})
}

// FetchAll is Fetch for all partitions that have an offset, in order.
func (c *Coordinator) FetchAll(ctx context.Context, name string) ([]Offset, error) {
	offsets, err := ask(ctx, c, name, call{stale: always, readOnly: true}, func(g *group, _ time.Time) (offsets []Offset, _ error) {
		for p, offset := range g.Offsets.All() {
			if t := g.topics.ByID(p.Topic); t != nil {
				offsets = append(offsets, Offset{Partition{t.Name, p.Index}, offset})
			}
		}
		return offsets, nil
	})
	slices.SortFunc(offsets, func(a, b Offset) int { return cmp.Or(cmp.Compare(a.Topic, b.Topic), cmp.Compare(a.Index, b.Index)) })
	return offsets, err
}

// DeleteOffsets forgets the offsets of partitions that no member reads, and
// returns an outcome for each.
func (c *Coordinator) DeleteOffsets(ctx context.Context, name string, mark Mark, partitions []Partition) ([]error, error) {
	if name == "" {
		return nil, kerr.InvalidGroupID
	}
	return ask(ctx, c, name, call{stale: always}, func(g *group, _ time.Time) ([]error, error) {
		if !g.Exists() {
			return nil, kerr.GroupIDNotFound
		}
		deletion := changeFromOutside(name, slices.DeleteFunc(slices.Clone(partitions), func(p Partition) bool {
			_, known := p.resolve(g.topics)
			return !known
		}))
		deletion.stepsBack = true
		subscribed, err := g.Roster.Subscribed(g.topics)
		if err = cmp.Or(g.admit(mark, deletion), err); err != nil {
			return nil, err
		}
		g.noteChange(mark, deletion)
		errs := make([]error, len(partitions))
		for i, p := range partitions {
			if id, ok := p.resolve(g.topics); !ok {
				errs[i] = kerr.UnknownTopicOrPartition
			} else if subscribed[p.Topic] {
				errs[i] = kerr.GroupSubscribedToTopic
			} else {
				g.Offsets.Delete(id)
			}
		}
		return errs, nil
	})
}
