package group

// Carrying out commits. What they then wait for is in durable.go.

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/state/txn"
)

// A Commit is a request to store offsets.
type Commit struct {
	// Context is the request's own, since each of a batch may have other rights.
	Context context.Context
	Group   string
	membership.Caller
	Offsets    []Offset
	Connection Connection
	Arrived    time.Time

	// In, if set, is the producer in whose open transaction the offsets are staged. See staged.go.
	In *txn.Producer

	// SeeksOneByOne says that the client commits each seek by itself, and gives up at the first failure.
	SeeksOneByOne bool
	// Positioning says that it has just joined or sought.
	Positioning bool
	// InLoop says that it has sent this commit as soon as it had the answer to its last.
	InLoop bool

	planned *Move // that it carries out, if any
}

func (commit *Commit) fromOutside() bool { return commit.Generation < 0 }

// An Outcome is what has become of a Commit. Tell the client of no success before Confirm has returned.
type Outcome struct {
	Err     error
	Each    []error // for each offset, unless Err is set
	Receipt Receipt
}

// BeginCommits stores the commits that one connection has queued, in their order.
// Those of one group share one write to the catalog, and one offset record.
//
// A commit that MustGoAlone is decided again after a failure, but only if it is the only one.
func (c *Coordinator) BeginCommits(batch ...Commit) []Outcome {
	var oldConnection atomic.Bool
	pending := make([]pendingCommit, len(batch))
	calls := make([]*call, len(batch))
	for i, commit := range batch {
		p := &pending[i]
		p.Commit = commit
		p.oldConnection = &oldConnection
		if i > 0 && commit.hasShapeOf(&batch[i-1]) {
			p.previous = &pending[i-1]
		}
		p.call = call{ctx: commit.Context, group: commit.Group, run: p.decide, needsOffsets: true}
		if commit.In != nil {
			p.call.ticket = commit.In.Ticket()
		}
		if p.previous == nil { // or else that names the same partitions
			p.call.stale = p.namesUnknownPartition
		}
		calls[i] = &p.call
	}
	if len(batch) == 1 && batch[0].MustGoAlone() {
		return []Outcome{pending[0].outcome(c, c.doSeek(calls[0]))}
	}

	fresh := c.countFresh(batch)
	c.enqueue(calls[:fresh]...)
	outcomes := make([]Outcome, len(batch))
	for i, k := range calls {
		err := ErrOldConnection
		if i < fresh {
			err = k.await()
		}
		outcomes[i] = pending[i].outcome(c, err)
	}
	return outcomes
}

// countFresh returns how many commits come before the first that is known to be too old. Different
// groups decide side by side, so such a refusal there would be too late for the commits behind it.
func (c *Coordinator) countFresh(batch []Commit) int {
	if !slices.ContainsFunc(batch, func(commit Commit) bool { return commit.Group != batch[0].Group }) {
		return len(batch)
	}
	for i := range batch {
		unloaded := &group{c: c, name: batch[i].Group}
		if unloaded.checkAge(&batch[i]) != nil {
			return i
		}
	}
	return len(batch)
}

// A pendingCommit is a Commit on its way through its group's goroutine.
type pendingCommit struct {
	Commit
	call          call
	oldConnection *atomic.Bool   // a commit of its batch has been refused with ErrOldConnection
	previous      *pendingCommit // the one before it in the batch, if that has its shape

	// These are set by decide, and may be read only once the call has succeeded.
	applied
	decidedBy *topic.Set
}

func (p *pendingCommit) namesUnknownPartition(topics *topic.Set) bool {
	return slices.ContainsFunc(p.Offsets, func(o Offset) bool {
		_, exists := o.resolve(topics)
		return !exists
	})
}

// decide runs on the group's goroutine.
func (p *pendingCommit) decide(g *group, now time.Time) error {
	if p.oldConnection.Load() {
		return ErrOldConnection // or it would overtake the retry of the one that was refused
	}
	if err := g.admitCommit(now, &p.Commit); err != nil {
		if errors.Is(err, ErrOldConnection) {
			p.oldConnection.Store(true)
		}
		return err
	}
	var err error
	if p.previous != nil && p.previous.decidedBy != nil {
		p.applied, err = g.applyDifference(now, &p.Commit, p.previous)
	} else {
		p.applied, err = g.applyWhole(now, &p.Commit)
	}
	if err != nil {
		return err
	}
	g.c.metrics.offsets.Add(float64(len(p.Offsets)))
	p.decidedBy = g.topics
	p.call.urgency = g.urgencyOf(&p.Commit)
	return nil
}

// outcome is for a commit whose call has ended with err.
func (p *pendingCommit) outcome(c *Coordinator, err error) Outcome {
	if err != nil {
		return Outcome{Err: err}
	}
	// An offset that was stored for a deleted topic's id would never be seen again. See Coordinator.commit.
	if topics := c.cfg.Topics.Current(); topics != p.decidedBy {
		for i, o := range p.Offsets {
			if p.errs[i] == nil && topics.ByID(p.decidedBy.ByName(o.Topic).ID) == nil {
				p.errs[i] = kerr.UnknownTopicOrPartition
			}
		}
	}
	if p.In == nil { // or else they are published as they are settled
		c.publish(p.Group, p.stored, p.errs)
	}
	return Outcome{Each: p.errs, Receipt: Receipt{
		Seek: p.seek, Rewinds: p.rewinds, group: p.Group, copies: p.call.copies, advanced: p.advanced, outside: p.fromOutside(), deadline: p.deadline(),
	}}
}

// admitCommit checks a commit's age, and then its sender.
func (g *group) admitCommit(now time.Time, commit *Commit) error {
	switch {
	case commit.In != nil:
		return g.admitStaging(now, commit)
	case commit.fromOutside(), g.Exists():
	case commit.KnowsNoEpochs:
		return kerr.IllegalGeneration
	default:
		return kerr.GroupIDNotFound
	}
	if err := g.checkAge(commit); err != nil {
		return err
	}
	if err := g.checkSettled(); err != nil {
		return err
	}
	if commit.planned != nil {
		return g.admitMove(commit)
	}
	if g.continuesSeeks(commit) {
		return nil
	}
	return g.mayCommit(now, commit.Caller, commit.Offsets)
}

// checkAge refuses a commit that could undo a later one. It needs only the group's name.
func (g *group) checkAge(commit *Commit) error {
	if !commit.fromOutside() {
		return g.checkMembersOrder(commit)
	}
	err := g.checkFresh(commit.Connection)
	for i := 0; err == nil && i < len(commit.Offsets); i++ {
		err = g.checkUndoesOffset(commit.Connection, commit.Offsets[i].Partition)
	}
	return err
}

// applied is what a commit has done in memory.
type applied struct {
	stored   []Offset // what the group now has, for each of the commit's offsets
	errs     []error  // likewise
	seek     bool
	rewinds  bool      // see Receipt
	advanced Partition // one whose offset went forward, if any did
}

// applyWhole sets a commit's offsets in memory, if there is room for them.
func (g *group) applyWhole(now time.Time, commit *Commit) (applied, error) {
	if err := g.makeRoomForOffsets(commit); err != nil {
		return applied{}, errors.Join(kerr.InvalidCommitOffsetSize, err)
	}
	leftOver, err := g.leftOver(commit.Context, commit)
	if err != nil {
		return applied{}, err
	}
	return g.applyCommit(now, commit, leftOver), nil
}

// applyCommit sets the offsets in memory.
func (g *group) applyCommit(now time.Time, commit *Commit, leftOver map[Partition]bool) applied {
	switch {
	case commit.In != nil:
		g.c.order.note(g.requestsOf(commit.In.Name, stagings), use{commit.Connection.number, now})
	case !commit.fromOutside():
		g.c.order.note(g.requestsOf(commit.MemberID, commits), use{commit.Connection.number, now})
	}
	g.noteChange(now, commit.Connection, stream{group: g.name, kind: commits})
	g.Roster.NoticeTopics(now, commit.MemberID, g.topics)
	unheld, taken := g.strays(commit)
	subscribed := sync.OnceValue(func() map[string]bool {
		names, _ := g.Roster.Subscribed(g.topics) // members that are no consumers have none
		return names
	})
	stored := slices.Clone(commit.Offsets)
	errs := make([]error, len(commit.Offsets))
	var seek, rewinds bool
	var advanced Partition
	for i, o := range commit.Offsets {
		p, ok := o.resolve(g.topics)
		if !ok {
			errs[i] = kerr.UnknownTopicOrPartition
			continue
		}
		errs[i] = g.Roster.CheckRecreated(commit.MemberID, g.topics, g.topics.ByID(p.Topic))
		if errs[i] == nil && leftOver[o.Partition] {
			errs[i] = kerr.UnknownTopicOrPartition
		}
		if errs[i] != nil {
			g.noteAuthor(commit.MemberID, groupstore.Partition{Index: p.Index}, o, false)
			continue
		}
		m := moveOf(g.Offsets, p, o.At)
		// Between the two rounds of a cooperative rebalance, a partition is nobody's. One of a topic without subscribers may never have had an owner.
		stray := unheld.Has(p.Topic, p.Index)
		consumed := !stray || subscribed()[o.Topic] || g.wasConsumed(commit.MemberID, p, o)
		mayUndo := taken.Has(p.Topic, p.Index) || m != stays && stray && consumed
		repeats := mayUndo && g.noteRepeat(commit.MemberID, p, o)
		if commit.In != nil {
			if repeats && (m != stays || g.Offsets.IsStagedByOthers(p, commit.In.Ticket())) {
				errs[i] = kerr.IllegalGeneration // as for a lost partition of an incremental member: the client aborts
			} else {
				errs[i] = g.stage(now, commit, p, o, consumed)
				rewinds = rewinds || commit.fromOutside() && m == back
			}
			continue
		}
		if repeats {
			// It waits for the bucket to have what has taken its place.
			stored[i].Offset, _ = g.Offsets.Get(p)
			g.willCommit(p, stored[i].Offset)
			continue
		}
		g.willCommit(p, o.Offset)
		if g.Offsets.Set(p, o.Offset) != nil {
			errs[i] = kerr.OffsetMetadataTooLarge
			continue
		}
		g.noteChange(now, commit.Connection, g.offsetsOf(o.Partition))
		if m == forward {
			advanced = o.Partition
		}
		if commit.fromOutside() {
			g.noteOutsidersMove(p, m, commit.Connection)
			rewinds = rewinds || m == back
			continue
		}
		g.noteAuthor(commit.MemberID, p, o, consumed)
		seek = g.noteSeek(now, commit, p, m)
		g.noteMembersMove(p, m, seek)
	}
	return applied{stored: stored, errs: errs, seek: seek, rewinds: rewinds, advanced: advanced}
}

func (g *group) makeRoomForOffsets(commit *Commit) error {
	more, small := 0, true
	for _, o := range commit.Offsets {
		p, ok := o.resolve(g.topics)
		if !ok {
			continue
		}
		if commit.In != nil {
			more += groupstore.StagedGrowth(o.Offset)
		} else {
			// Not what shrinks: a request may name a partition many times.
			more += max(0, g.Offsets.Growth(p, o.Offset))
		}
		small = small && len(o.Metadata) <= modestMetadataBytes
	}
	return g.makeRoom(limit.ClientOf(commit.Context), more, small)
}

// mayCommit says whether a caller may commit these offsets.
func (g *group) mayCommit(now time.Time, who membership.Caller, offsets []Offset) error {
	err := g.Roster.MayCommit(now, who)
	if errors.Is(err, kerr.StaleMemberEpoch) && g.Roster.HeldSince(who, g.partitionsOf(offsets)) {
		return nil
	}
	return err
}

// strays returns the partitions of a commit that its member does not hold, and those of them that another does.
func (g *group) strays(commit *Commit) (unheld, taken membership.Partitions) {
	if commit.fromOutside() {
		return nil, nil
	}
	return g.Roster.Strays(commit.MemberID, g.topics, g.partitionsOf(commit.Offsets))
}

func (g *group) partitionsOf(offsets []Offset) membership.Partitions {
	lists := map[topic.ID][]int32{}
	for _, o := range offsets {
		if p, ok := o.resolve(g.topics); ok {
			lists[p.Topic] = append(lists[p.Topic], p.Index)
		}
	}
	return membership.NewPartitions(lists)
}
