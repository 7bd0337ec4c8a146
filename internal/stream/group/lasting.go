package group

// Which commits wait for the bucket.
//
// Many consumers read nothing while they commit, and some commit each event. If all their commits
// waited for the transcript, events would be late (journal/bug-commits-lost-with-the-catalog.md).
// So a routine commit is confirmed once the catalog has it. All others are milestones, and no commit
// is confirmed before the bucket has its group's last milestone.
//
// Invariant: a restore gives a partition an offset that is no higher than the last confirmed one,
// and no older than the last confirmed milestone. The group may repeat events, but skips none.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	// MemberPatience is short, since a member's heartbeats may be queued behind its commit. It is Kafka's, too.
	MemberPatience = 5 * time.Second
	// kafkaJSPatience is nearly its timeout for a request, since it drops the seeks that follow a failed one.
	kafkaJSPatience = 25 * time.Second
	// outsiderPatience is that of other admin requests.
	outsiderPatience = 8 * time.Second
)

const (
	// RewindGap is how soon KafkaJS follows one seek of a rewind with the next, at the latest.
	RewindGap = time.Second
	// RewindLimit is how long a rewind can keep a broker that is stopping or drained.
	RewindLimit = 20 * time.Second
	// keepForRewind is how long a seek keeps its group at a drained broker. It allows for the wait for the bucket.
	keepForRewind = 2 * RewindGap
)

// ErrNotLasting answers a commit that has taken effect, but cannot be confirmed. Clients send it again.
var ErrNotLasting = fmt.Errorf("the bucket has no copy of the commit yet: %w", kerr.CoordinatorNotAvailable)

// A Transcript is the copy of the catalog in the bucket, from which a lost one is restored.
type Transcript interface {
	// Holds reports whether it has sound values of some keys, as of a revision or later. It never blocks.
	Holds(revision catalog.Revision, keys func(string) bool) bool
	// AwaitKeys returns once it Holds them.
	AwaitKeys(ctx context.Context, revision catalog.Revision, keys func(string) bool) error
}

// isMilestone reports whether the loss of a commit could do more than make a consumer repeat its last
// events. Call it before noteChange.
func (g *group) isMilestone(mark Mark, commit change, offsets []Offset) bool {
	var reset []subject
	for _, o := range offsets {
		p, ok := o.resolve(g.topics)
		if !ok {
			continue
		}
		switch stored, has := g.Offsets.Get(p); {
		case !has, stored.At < 0 && o.At >= 0:
			return true // without it, the group may start at the partition's end
		case o.At < stored.At:
			return true
		case commit.fromOutside && (o.At > stored.At || g.hasStepped):
			// A reset to where the group is counts too, if the bucket may lack the step that took it there.
			reset = append(reset, subject{group: g.name, kind: ofPartition, partition: o.Partition})
		}
	}
	// From outside, it is a reset, unless it is the next step of a consumer that assigns itself partitions.
	nextStep := g.ledFromOutside && g.c.order.allChangedOver(mark.connection, reset)
	return len(reset) > 0 && !nextStep
}

// raisesAny reports whether a commit takes the group further in some partition. Call it before the offsets are set.
func (g *group) raisesAny(offsets []Offset) bool {
	return slices.ContainsFunc(offsets, func(o Offset) bool {
		p, ok := o.resolve(g.topics)
		stored, _ := g.Offsets.Get(p)
		return ok && o.At > stored.At
	})
}

// staysForRewind reports whether a drained broker still serves the group, since KafkaJS is in the middle of a rewind.
// Another broker may take the group all the same, and then the next write fails.
func (g *group) staysForRewind() bool {
	if time.Since(g.lastSeek) >= keepForRewind {
		return false
	}
	router := g.c.cfg.Router
	return slices.Contains(router.Current().WithDrained(nil, RewindLimit), router.Self())
}

// leavesForRewind reports whether the next coordinator can serve a batch, and leave the group with a broker
// that staysForRewind. Only that broker knows whether it does, so any that has just been drained is taken to.
func (g *group) leavesForRewind(batch []*call) bool {
	if g.Roster.Len() == 0 || slices.ContainsFunc(batch, func(k *call) bool { return !k.readOnly }) {
		return false
	}
	owner := g.Head.Owner.Broker
	drained := g.c.cfg.Router.Current().WithDrained(nil, RewindLimit)
	return owner != g.c.self.Broker && slices.ContainsFunc(drained, func(b route.Broker) bool { return b.ID == owner })
}

// A Receipt says what a commit that has taken effect must wait for. The zero one waits for nothing.
type Receipt struct {
	group     string
	milestone catalog.Revision
	deadline  time.Time
}

// newReceipt counts from the request's arrival, so that the waits of commits that are queued on one connection do not add up.
func newReceipt(group string, milestone catalog.Revision, mark Mark, who membership.Caller) Receipt {
	patience := MemberPatience
	if who.Generation < 0 {
		patience = outsiderPatience
	} else if mark.hasty {
		patience = kafkaJSPatience
	}
	return Receipt{group, milestone, cmp.Or(mark.arrived, time.Now()).Add(patience)}
}

func (c *Coordinator) lasts(r Receipt) bool {
	return r.milestone == 0 || c.cfg.Transcript == nil || c.cfg.Transcript.Holds(r.milestone, groupstore.KeysOf(r.group))
}

// MustWait reports whether Confirm would block.
func (c *Coordinator) MustWait(r Receipt) bool { return !c.lasts(r) && time.Now().Before(r.deadline) }

// Confirm waits until a commit may be confirmed, or returns ErrNotLasting.
func (c *Coordinator) Confirm(ctx context.Context, r Receipt) error {
	if c.lasts(r) {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, r.deadline)
	defer cancel()
	if c.cfg.Transcript.AwaitKeys(ctx, r.milestone, groupstore.KeysOf(r.group)) != nil {
		return ErrNotLasting
	}
	return nil
}

// Owed reports whether the bucket lacks one of a group's values, because that is damaged.
// It is for use right after a wait for the transcript, and never blocks.
func (c *Coordinator) Owed(name string) bool {
	return c.cfg.Transcript != nil && !c.cfg.Transcript.Holds(0, groupstore.KeysOf(name))
}
