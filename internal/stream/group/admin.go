package group

import (
	"context"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
)

// A Description is a group's membership at one moment.
type Description struct {
	membership.Header
	Members []membership.Member
}

// Describe returns the group's membership.
func (c *Coordinator) Describe(ctx context.Context, name string) (Description, error) {
	return ask(ctx, c, name, call{readOnly: true}, func(g *group, _ time.Time) (Description, error) {
		if !g.Exists() {
			return Description{}, kerr.GroupIDNotFound
		}
		return Description{g.Roster.Header, g.Roster.Members()}, nil
	})
}

// List returns the groups that this broker coordinates. Clients ask every
// broker and join the answers.
func (c *Coordinator) List(ctx context.Context) (map[string]membership.Summary, error) {
	heads, err := c.myHeads(ctx)
	if err != nil {
		return nil, kerr.CoordinatorNotAvailable
	}
	groups := make(map[string]membership.Summary, len(heads))
	for name, head := range heads {
		groups[name] = head.Summary
	}
	return groups, nil
}

func (c *Coordinator) myHeads(ctx context.Context) (map[string]groupstore.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	heads, err := groupstore.AllHeads(ctx, c.cfg.Catalog)
	if errors.Is(err, envelope.ErrCorrupt) {
		c.cfg.Logger.Error("some groups cannot be read; the others are listed and looked after", "error", err)
	} else if err != nil {
		return nil, err
	}
	if err := c.cfg.Router.Sync(ctx); err != nil {
		return nil, err
	}
	for name, head := range heads {
		if !c.mine(name, head) {
			delete(heads, name)
		}
	}
	return heads, nil
}

// maxHeldBack is how long a request is taken to survive in the network, where nothing better is known.
const maxHeldBack = 15 * time.Minute

// Delete removes a group that has no members, with its offsets.
//
// An Unproven deletion is also carried out if the group has been idle for maxHeldBack.
// KafkaJS opens a connection with one, and does not ask again when it is refused.
func (c *Coordinator) Delete(ctx context.Context, name string, mark Mark) error {
	if mark.proof == repeated {
		mark.proof = proven
	}
	return c.do(ctx, name, &call{run: func(g *group, _ time.Time) error {
		deletion := deletionOf(name)
		switch {
		case !g.Exists():
			return kerr.GroupIDNotFound
		case g.Roster.Len() > 0:
			return kerr.NonEmptyGroup
		case mark.proof != unproven || !g.idleFor(maxHeldBack):
			if err := g.admit(mark, deletion); err != nil {
				return err
			}
		}
		g.noteChange(mark, deletion)
		g.deleting = true
		return nil
	}})
}
