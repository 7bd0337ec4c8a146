package group

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/txn"
)

// Offsets in a transaction are staged in the group, by the same compare-and-swap that checks their member
// (KIP-447). Nobody tells the group how the transaction has ended: it asks the ledger before it shows an offset.

const (
	// settlePeriod is how often it also asks unprompted, for those who read groups from the catalog.
	settlePeriod = 5 * time.Second
	// settleTimeout is short, since the members' heartbeats wait meanwhile.
	settleTimeout = time.Second
)

// A Ledger tells how transactions have ended. *txn.Ledger is one.
type Ledger interface {
	Resolve(ctx context.Context, confirmed txn.Position, fates txn.Fates) error
}

// Stage stores offsets for a Producer's open transaction, and returns an outcome for each. It waits
// for the bucket, or a restore could leave the transaction open without them.
func (c *Coordinator) Stage(ctx context.Context, name string, commit Commit, in *txn.Producer) ([]error, error) {
	var errs []error
	k := &call{stale: commit.namesUnknown, ticket: in.Ticket(), run: func(g *group, now time.Time) (err error) {
		errs, err = g.stage(limit.ClientOf(ctx), now, &commit, in)
		return err
	}}
	if err := c.do(ctx, name, k); err != nil {
		return nil, err
	}
	if err := c.Confirm(ctx, Receipt{group: name, milestone: k.milestone, deadline: commit.deadline()}); err != nil {
		return nil, err
	}
	if !slices.Contains(errs, nil) {
		return errs, nil
	}

	// A catalog that was put back meanwhile may have reached the milestone again, without them.
	return ask(ctx, c, name, call{}, func(g *group, _ time.Time) ([]error, error) {
		if g.Group != k.served {
			return nil, ErrNotDurable
		}
		return errs, nil
	})
}

func (g *group) stage(client limit.Client, now time.Time, commit *Commit, in *txn.Producer) ([]error, error) {
	order := stream{g.name, in.Name, stagings}
	if err := g.checkOrder(commit.Connection, order); err != nil {
		return nil, err
	}
	// Once the transaction has ended, the next one's offsets may be here already.
	switch fate, resolved := g.fates[in.Ticket()]; {
	case !resolved:
		return nil, kerr.CoordinatorLoadInProgress
	case fate != lane.Undecided:
		return nil, kerr.InvalidTxnState
	}
	if err := g.mayStage(now, commit); err != nil {
		return nil, err
	}

	more, small := 0, true
	for _, o := range commit.Offsets {
		more += groupstore.StagedGrowth(o.Offset)
		small = small && len(o.Metadata) <= modestMetadataBytes
	}
	if err := g.makeRoom(client, more, small); err != nil {
		return nil, errors.Join(kerr.InvalidCommitOffsetSize, err)
	}

	g.c.order.note(order, commit.Connection)
	g.c.metrics.offsets.Add(float64(len(commit.Offsets)))
	g.addMilestone()
	errs := make([]error, len(commit.Offsets))
	for i, o := range commit.Offsets {
		p, ok := o.resolve(g.topics)
		if !ok {
			errs[i] = kerr.UnknownTopicOrPartition
		} else if g.Offsets.Stage(p, groupstore.Staged{Offset: o.Offset, Ticket: in.Ticket(), Since: in.ChangedAt}) != nil {
			errs[i] = kerr.OffsetMetadataTooLarge
		}
	}
	return errs, nil
}

// mayStage is mayCommit with Kafka's exceptions for transactions, and with a check of the partitions that Kafka lacks.
func (g *group) mayStage(now time.Time, commit *Commit) error {
	switch {
	case commit.fromOutside() && commit.MemberID == "" && commit.InstanceID == "":
		return nil // a client from before KIP-447, which relies on its transactional id for fencing
	case !g.Exists() && !commit.fromOutside():
		return kerr.IllegalGeneration
	}
	switch err := g.mayCommit(now, commit.Caller, commit.Offsets); {
	case err == nil && !commit.fromOutside():
		return g.Roster.MayHaveRead(commit.Caller, g.partitionsOf(commit.Offsets))
	case errors.Is(err, kerr.RebalanceInProgress):
		return nil
	case errors.Is(err, kerr.StaleMemberEpoch):
		return kerr.IllegalGeneration
	default:
		return err
	}
}

// checkSettled fails if the group may lack the offsets of a commit that has been confirmed.
func (g *group) checkSettled() error {
	if g.fates == nil && g.Offsets.HasStaged() {
		return kerr.CoordinatorLoadInProgress
	}
	return nil
}

// settle takes in the transactions that have ended, if the batch needs that or it is time. It comes after the
// group was read. If the ledger cannot be reached, only the calls about offsets fail.
func (g *group) settle(ctx context.Context, batch []*call) {
	g.fates = nil
	needed := slices.ContainsFunc(batch, func(k *call) bool { return k.showsOffsets || k.ticket != lane.Ticket{} })
	if !needed && (!g.Offsets.HasStaged() || time.Now().Before(g.settleAt)) {
		return
	}
	g.settleAt = time.Now().Add(settlePeriod)

	fates := g.Offsets.Tickets()
	for _, k := range batch {
		if k.ticket != (lane.Ticket{}) {
			fates[k.ticket] = lane.Undecided
		}
	}
	if len(fates) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if g.c.cfg.Ledger.Resolve(ctx, txn.Newest, fates) != nil {
		return
	}
	g.fates = fates

	var committed []Offset
	for _, p := range g.Offsets.Settle(fates) {
		g.durability.stepped = true
		if t := g.topics.ByID(p.Topic); t != nil {
			offset, _ := g.Offsets.Get(p)
			committed = append(committed, Offset{Partition: Partition{t.Name, p.Index}, Offset: offset})
		}
	}
	if len(committed) > 0 {
		g.c.publish(g.name, committed, make([]error, len(committed)))
	}
}
