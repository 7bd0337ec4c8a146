package group

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// A broker counts again once it has let groups grow by one part in recountParts
	// of the limit, has refused one, or may be about to make one. Counting reads every head.
	recountParts  = 256
	minRecountGap = time.Second
	// recountRest is how many times as long as a count took the next must wait.
	recountRest = 10
	// maxGrowthWait is how long a group that exists waits for a count before it grows by an older one.
	maxGrowthWait = time.Second

	// An existing group may use the reserve for members and offsets of these sizes.
	modestMemberBytes   = 64 << 10
	modestMetadataBytes = 256
)

// A census is what a broker knows of the size of every group in the cluster. It is exact
// for those in the broker's memory, and for the others as old as the last count.
//
// One counter in the catalog would be exact, but every group's writes would conflict on it.
type census struct {
	due chan struct{}

	mu     sync.Mutex
	groups map[string]counted
	tally  limit.Tally
	grown  int64  // since the last count
	counts uint64 // begun so far

	// Until freshUntil no other count would begin, so nobody waits for one.
	freshUntil time.Time
	refreshed  chan struct{} // is closed and replaced when that is set
}

type counted struct {
	groupstore.Charge
	loaded bool   // in this broker's memory
	count  uint64 // the last that had begun when this broker set it
}

func newCensus() *census {
	return &census{due: make(chan struct{}, 1), groups: map[string]counted{}, refreshed: make(chan struct{})}
}

// put replaces a group's entry. One of no bytes removes it. The caller holds the mutex.
func (c *census) put(name string, next counted) {
	old := c.groups[name]
	c.tally.Add(old.User, -old.Bytes)
	c.tally.Add(next.User, next.Bytes)
	if next.Bytes == 0 {
		delete(c.groups, name)
	} else {
		c.groups[name] = next
	}
}

// set records the size of a group that is in memory.
func (c *census) set(name string, charge groupstore.Charge) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.put(name, counted{charge, true, c.counts})
}

// unload records that a group has left memory, and whether it may be in the catalog.
func (c *census) unload(name string, stored bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var next counted
	if stored {
		next = counted{c.groups[name].Charge, false, c.counts}
	}
	c.put(name, next)
}

// userOf returns whom a group is charged to, if anybody.
func (c *census) userOf(name string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.groups[name].User
}

// grow charges more bytes to a group, if the guard allows it. A group that is
// not stored yet is charged what it has as well.
func (c *census) grow(guard *limit.Guard, name string, has groupstore.Charge, stored bool, more int64, modest bool) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.groups[name]; !known && !stored {
		more += has.Bytes
	} else {
		has.Bytes = max(has.Bytes, c.groups[name].Bytes)
		c.put(name, counted{has, true, c.counts})
	}
	request := c.tally.Request(limit.GroupBytes, has.User, name, more)
	request.Modest = modest
	err := guard.Admit(request)
	if err == nil && more > 0 {
		c.put(name, counted{groupstore.Charge{User: has.User, Bytes: c.groups[name].Bytes + more}, true, c.counts})
		c.grown += more
	}
	if err != nil || c.grown > guard.Most(limit.GroupBytes)/recountParts {
		c.askForCount()
	}
	return err
}

// isMuch reports whether more bytes would make a count due.
func (c *census) isMuch(guard *limit.Guard, more int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.grown+more > guard.Most(limit.GroupBytes)/recountParts
}

func (c *census) askForCount() {
	select {
	case c.due <- struct{}{}:
	default:
	}
}

// awaitFresh comes before a group may be made, or grows much. A broker that has just started, or has
// been idle, does not know what others have admitted, and would let in a whole crowd.
func (c *census) awaitFresh(ctx context.Context) error {
	c.mu.Lock()
	isFresh, refreshed := time.Now().Before(c.freshUntil), c.refreshed
	c.mu.Unlock()
	if isFresh {
		return nil
	}
	c.askForCount()
	select {
	case <-refreshed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c *census) declareFresh(until time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.freshUntil = until
	close(c.refreshed)
	c.refreshed = make(chan struct{})
}

// recount reads the size of every group from its head.
func (c *census) recount(ctx context.Context, cat catalog.Reader) error {
	c.mu.Lock()
	c.counts++
	c.grown = 0
	count := c.counts
	c.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, catalogTimeout)
	defer cancel()
	heads, err := groupstore.AllHeads(ctx, cat)
	if err != nil && !errors.Is(err, envelope.ErrCorrupt) {
		return err
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	for name, known := range c.groups {
		// Only an operator's purge deletes a group that is loaded, and it leaves memory within keepFor.
		if _, stored := heads[name]; !stored && !known.loaded && known.count < count {
			c.put(name, counted{})
		}
	}
	for name, head := range heads {
		known := c.groups[name]
		if known.loaded || known.count == count {
			continue
		}
		// A head that an older release wrote may have no Charge. Then what this broker last saw is all there is.
		charge := cmp.Or(head.Charge, known.Charge, groupstore.Charge{Bytes: groupstore.LeastBytes(name)})
		c.put(name, counted{Charge: charge})
	}
	return nil
}

// keepCensus counts whenever that is due, until ctx ends.
func (c *Coordinator) keepCensus(ctx context.Context) {
	var streak catalog.FailureStreak
	hasCounted := false
	for {
		select {
		case <-c.census.due:
		case <-ctx.Done():
			return
		}
		began := time.Now()
		err := c.census.recount(ctx, c.cfg.Catalog)
		hasCounted = hasCounted || err == nil
		givesUp := streak.Persists(err)
		if givesUp && ctx.Err() == nil {
			c.cfg.Logger.Warn("cannot count the groups; their limits go by an older count", "error", err)
		}
		// Only the first count is worth another wait. One that never works must not stop all new groups.
		rest := minRecountGap
		if hasCounted || givesUp {
			took := min(time.Since(began), catalogTimeout) // any more was a pause of this process
			rest = max(rest, recountRest*took)
			c.census.declareFresh(time.Now().Add(rest))
		} else {
			c.census.askForCount()
		}
		_ = backoff.Sleep(ctx, rest)
	}
}

// makeRoom returns an error if a client may not add more bytes to the group. The group
// is charged to the first user who made it grow. small says that the request is of an ordinary size.
func (g *group) makeRoom(client limit.Client, more int, small bool) error {
	g.lastClient = client
	guard := g.c.cfg.Limits
	modest := small && g.Exists()
	if guard == nil || modest && more <= 0 {
		return nil
	}
	// A group that does not exist has waited as it was loaded.
	if g.Exists() && more > 0 && (!modest || g.c.census.isMuch(guard, int64(more))) {
		ctx, cancel := context.WithTimeout(g.c.life, maxGrowthWait)
		_ = g.c.census.awaitFresh(ctx) // its members must not fail for a slow count
		cancel()
	}
	g.user = cmp.Or(g.user, client.User)
	if err := g.c.census.grow(guard, g.name, groupstore.Charge{User: g.user, Bytes: g.allowed}, g.Exists(), int64(more), modest); err != nil {
		return err
	}
	g.allowed += int64(max(more, 0))
	return nil
}

func (g *group) makeRoomForMembers(client limit.Client, growth membership.Growth) error {
	if growth == (membership.Growth{}) {
		return nil
	}
	return g.makeRoom(client, growth.More, growth.Each <= modestMemberBytes)
}

// weigh brings the group's charge up to date, before it is stored. It fails if there is no
// room for what no request foretold: the assignments that the coordinator has worked out.
func (g *group) weigh() error {
	if g.c.cfg.Limits == nil {
		return nil
	}
	bytes := g.Bytes()
	if unforetold := bytes - g.allowed; unforetold > 0 {
		if err := g.makeRoom(g.lastClient, int(unforetold), true); err != nil {
			return err
		}
	}
	g.allowed = bytes
	charge := groupstore.Charge{User: g.user, Bytes: bytes}
	if g.Exists() || g.Roster.Bytes() > 0 || g.Offsets.Touched() {
		g.c.census.set(g.name, charge)
	}
	g.Head.Charge = charge
	return nil
}
