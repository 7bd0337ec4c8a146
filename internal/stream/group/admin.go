package group

import (
	"context"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/ledger"
	"github.com/tarnhq/tarn/internal/state/roster"
)

// A Description is a group's membership at one moment.
type Description struct {
	roster.Header
	Members []roster.Member
}

// Describe returns the group's membership.
func (c *Coordinator) Describe(ctx context.Context, name string) (Description, error) {
	return ask(ctx, c, name, call{}, func(g *group, _ time.Time) (Description, error) {
		if !g.Exists() {
			return Description{}, kerr.GroupIDNotFound
		}
		return Description{g.Roster.Header, g.Roster.Members()}, nil
	})
}

// List returns the groups that this broker coordinates. Clients ask every
// broker and join the answers.
func (c *Coordinator) List(ctx context.Context) (map[string]roster.Summary, error) {
	heads, err := c.myHeads(ctx)
	if err != nil {
		return nil, kerr.CoordinatorNotAvailable
	}
	groups := make(map[string]roster.Summary, len(heads))
	for name, head := range heads {
		groups[name] = head.Summary
	}
	return groups, nil
}

func (c *Coordinator) myHeads(ctx context.Context) (map[string]ledger.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	heads, err := ledger.AllHeads(ctx, c.cfg.Catalog)
	if err != nil {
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

// Delete removes a group that has no members, with its offsets.
func (c *Coordinator) Delete(ctx context.Context, name string, mark Mark) error {
	return c.do(ctx, name, &call{run: func(g *group, _ time.Time) error {
		switch err := g.admit(mark); {
		case !g.Exists():
			return kerr.GroupIDNotFound
		case g.Roster.Len() > 0:
			return kerr.NonEmptyGroup
		case err != nil:
			return err
		}
		g.deleting = true
		return nil
	}})
}
