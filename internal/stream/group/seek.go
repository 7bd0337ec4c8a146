package group

// Runs of seeks. See journal/seeks-always-wait.md.
//
// Some clients move a group by committing one partition after another, each once the last is confirmed.
// They drop the rest at the first failure, and may still report success. So such a run must be quick,
// and must not be cut short by a planned change of coordinator.
//
// Each seek waits for the bucket, but only for its offset record, which takes a third of the time of a log object.

import (
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/groupstore"
)

const (
	// SeekGap is how soon a client follows the answer to one seek with the next, at the latest.
	SeekGap = time.Second
	// SeekLimit is how long a run of seeks can keep its group at a broker that is stopping, drained or slow.
	// At one PUT for each, that is over a thousand partitions.
	SeekLimit = 2 * time.Minute
)

// A seekRun is what a coordinator knows of a run of seeks. The zero one is over.
type seekRun struct {
	partitions map[groupstore.Partition]bool
	due        time.Time // when to look whether it has ended
	confirmed  bool      // its last seek was confirmed by the last look
}

// MustGoAlone reports whether a commit may be the next of a run, before anything is known of its group.
func (commit *Commit) MustGoAlone() bool {
	return commit.SeeksOneByOne && commit.Positioning && len(commit.Offsets) == 1 && !commit.fromOutside()
}

// doSeek is do for a commit that MustGoAlone. Its client would neither send it again nor take it elsewhere, so it is
// decided here, as often as that fails. Each decision checks its age and its member anew, as if it had only just arrived.
func (c *Coordinator) doSeek(k *call) error {
	ctx := k.ctx
	k.takesGroup = true
	deadline := time.Now().Add(seekTimeout)
	pause := backoff.Backoff{Min: minResendPause, Max: maxResendPause}
	for {
		err := c.do(ctx, k.group, k)
		if !errors.Is(err, kerr.CoordinatorNotAvailable) || ctx.Err() != nil || !time.Now().Before(deadline) || pause.Wait(ctx) != nil {
			return err
		}
	}
}

// noteSeek reports whether a member's commit, which has made this move, is a seek, and if so extends the run.
func (g *group) noteSeek(now time.Time, commit *Commit, p groupstore.Partition, m move) bool {
	if !commit.SeeksOneByOne || len(commit.Offsets) != 1 {
		return false
	}
	// A consumer that is merely reading soon commits in some partition again.
	continuesRun := commit.Positioning && !g.seeks.partitions[p]
	if m != back && !continuesRun {
		return false
	}
	if g.seeks.partitions == nil {
		g.seeks.partitions = map[groupstore.Partition]bool{}
	}
	g.seeks.partitions[p] = true
	g.seeks.due = now.Add(SeekGap)
	g.seeks.confirmed = false
	g.SetSeeks(groupstore.Seeks{Running: true})
	return true
}

// continuesSeeks reports whether a commit is the next seek of a group's only member, which has just joined again.
// Its other fetchers do that after any error, while the one that seeks goes on in the old generation.
// Nobody else has any partition, so the commit does what it would have done just before the join.
func (g *group) continuesSeeks(commit *Commit) bool {
	rejoined := commit.Caller
	rejoined.Generation++
	return commit.MustGoAlone() && g.Roster.Len() == 1 && g.Roster.Has(rejoined)
}

// expireSeeks ends a run whose client has gone silent, or that an earlier coordinator has left behind.
func (g *group) expireSeeks(now time.Time) {
	run := &g.seeks
	switch {
	case run.due.IsZero(), g.Roster.Len() == 0:
		g.endSeeks()
	case now.Before(run.due):
	case run.confirmed:
		g.endSeeks()
	default:
		// The client's time begins only when the last seek has been answered.
		run.confirmed = g.c.hasCopies(g.name, copies{milestone: g.durability.milestone, records: g.durability.recording.unstored})
		run.due = now.Add(SeekGap)
	}
}

func (g *group) endSeeks() {
	g.seeks = seekRun{}
	g.SetSeeks(groupstore.Seeks{})
}
