package group

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ErrInUse refuses a Move of a group that has members, or has changed since the Move was planned.
var ErrInUse = errors.New("the group is in use")

// A Move is a commit from outside a group that another broker has planned. It comes over no
// client's connection, so its age is judged by what it was planned on.
type Move struct {
	Group    string
	Revision catalog.Revision // of the Position
	Topics   map[string]topic.ID
	Offsets  map[string]map[int32]int64
}

// Move commits all of m's offsets or none, and returns once the bucket has them.
func (c *Coordinator) Move(ctx context.Context, m Move) error {
	commit := Commit{Caller: membership.Caller{Generation: -1}, Connection: c.Accept(), Arrived: time.Now(), planned: &m}
	for name, offsets := range m.Offsets {
		for partition, at := range offsets {
			commit.Offsets = append(commit.Offsets, Offset{Partition{name, partition}, groupstore.Offset{At: at, LeaderEpoch: -1}})
		}
	}
	each, receipt, err := c.BeginCommit(ctx, m.Group, commit)
	if err != nil {
		return err
	}
	return errors.Join(append(each, c.Confirm(ctx, receipt))...)
}

func (g *group) admitMove(m *Move) error {
	// The revision does not yet tell of the calls before this one in its batch.
	if g.Revision() != m.Revision || g.Roster.Len() > 0 || g.Offsets.Touched() {
		return ErrInUse
	}
	for name, id := range m.Topics {
		if g.topics.ByID(id) == nil {
			return fmt.Errorf("topic %q has been deleted", name)
		}
	}
	return nil
}
