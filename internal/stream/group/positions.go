package group

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Position is a group's members and offsets at one moment.
type Position struct {
	Name     string
	Revision catalog.Revision // zero if there is no such group
	Description
	Offsets map[groupstore.Partition]groupstore.Offset
}

func positionOf(name string, g *groupstore.Group) *Position {
	return &Position{name, g.Revision(), Description{g.Roster.Header, g.Roster.Members()}, maps.Collect(g.Offsets.All())}
}

// ReadPosition reads a group from the catalog. Any broker can.
func (c *Coordinator) ReadPosition(ctx context.Context, name string) (*Position, error) {
	g, err := groupstore.Read(ctx, c.cfg.Catalog, name)
	if err != nil {
		return nil, err
	}
	return positionOf(name, g), nil
}

// Position is ReadPosition, but takes a group that has members from memory, if it is there.
// Asking an empty one would keep it in memory for ever.
func (c *Coordinator) Position(ctx context.Context, name string, hasMembers bool) (*Position, error) {
	c.mu.Lock()
	loaded := c.groups[name] != nil
	c.mu.Unlock()
	if !loaded || !hasMembers {
		return c.ReadPosition(ctx, name)
	}
	return ask(ctx, c, name, call{heartbeat: true}, func(g *group, _ time.Time) (*Position, error) { return positionOf(name, g.Group), nil })
}

// A roll has the names of the groups that may be this broker's, so that it
// need not read every group's head to find its own.
type roll struct {
	mu     sync.Mutex
	names  map[string]uint64 // to the value of notes when each was last noted
	notes  uint64
	listed time.Time // when all heads were last read
}

func (r *roll) note(names ...string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil {
		r.names = map[string]uint64{}
	}
	r.notes++
	for _, name := range names {
		if _, known := r.names[name]; known || len(r.names) < maxGroups {
			r.names[name] = r.notes
		}
	}
}

func (r *roll) setListed(at time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.listed = at
}

func (r *roll) read() (names []string, notes uint64, listed time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Sorted(maps.Keys(r.names)), r.notes, r.listed
}

// keep drops the names that are not among own, unless they were noted after the roll was read.
func (r *roll) keep(own map[string]groupstore.Head, notes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.names, func(name string, noted uint64) bool {
		_, isOwn := own[name]
		return !isOwn && noted <= notes
	})
}

// Own returns the heads of the groups that this broker coordinates, also those that nobody asks about.
// The groups of a broker that has gone are among them after adoptAfter.
func (c *Coordinator) Own(ctx context.Context) (map[string]groupstore.Head, error) {
	if !slices.Contains(c.cfg.Router.Current().Brokers, c.cfg.Router.Self()) {
		c.roll.setListed(time.Time{})
		return nil, nil
	}
	// Groups return to a broker that is back, and nothing tells it which.
	names, notes, listed := c.roll.read()
	if listed.IsZero() || c.cfg.Router.AwaySince(listed) {
		return c.myHeads(ctx)
	}
	if len(names) == 0 {
		return nil, nil
	}
	heads, err := groupstore.Heads(ctx, c.cfg.Catalog, names...)
	if err != nil && !errors.Is(err, envelope.ErrCorrupt) { // the patrol reports that
		return nil, err
	}
	maps.DeleteFunc(heads, func(name string, head groupstore.Head) bool { return !c.mine(name, head) })
	c.roll.keep(heads, notes)
	return heads, nil
}
