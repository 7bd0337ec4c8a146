package route

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	// planAfterSample leaves time for the brokers' reports to be committed.
	planAfterSample = 200 * time.Millisecond
	planTimeout     = 10 * time.Second

	// settleTime is how long the brokers must have stayed the same before the plan follows
	// them. One that restarts within it gets its lanes back, unless a spare has taken them.
	settleTime = 15 * time.Second
	// The reports from around a move count a moved lane twice or not at all, and would
	// cause further moves. They are gone after replaceTime, and restTime outlasts that.
	replaceTime = 2 * reportPeriod
	restTime    = replaceTime + 5*time.Second
	// dropTime is how long a lane keeps its weight after its traffic has dropped. A writer
	// that falls sick takes in less, and must not pass for one with room until it is judged.
	dropTime = 15 * time.Second
	// releaseTime is how long the load must have been low before writers are released.
	releaseTime = 2 * time.Minute
	// storeTime is how long a new topic's lanes may stay out of the stored plan. They have
	// brokers all the same, and many new topics then cost one write.
	storeTime = 5 * time.Second
)

// A gauge follows one pool's load, which it is given once in each samplePeriod.
type gauge struct {
	last    int
	recent  []int     // the demands of the last releaseTime
	writers int       // through all of which there were this many
	proven  int       // see outlook
	crowded time.Time // when half of the writers were last full
	goal    *goal     // nil unless a move is under way

	lanes   []lane.ID
	samples [][]int32 // the traffic of those lanes, for the last dropTime
}

// highest takes a sample of the lanes' traffic, and returns each one's highest of late.
func (g *gauge) highest(lanes []lane.ID, traffic []int32) []int32 {
	const kept = int(dropTime / samplePeriod)
	if !slices.Equal(lanes, g.lanes) {
		before := plan{Lanes: g.lanes}
		for i, sample := range g.samples {
			g.samples[i] = before.valuesFor(lanes, sample, 0)
		}
		g.lanes = lanes
	}
	g.samples = append(g.samples[max(0, len(g.samples)+1-kept):], traffic)
	highest := make([]int32, len(lanes))
	for _, sample := range g.samples {
		for i, events := range sample {
			highest[i] = max(highest[i], events)
		}
	}
	return highest
}

// add returns the load that has lasted for two samples. One alone may be only the
// backlog from a slow second of the store's.
func (g *gauge) add(load, writers int) (demand, peak int, watched bool) {
	const kept = int(releaseTime / samplePeriod)
	demand = min(load, g.last)
	g.last = load
	if writers != g.writers || g.proven == 0 {
		g.writers = writers
		g.recent = nil
	}
	g.recent = append(g.recent[max(0, len(g.recent)+1-kept):], demand)
	return demand, slices.Max(g.recent), len(g.recent) == kept
}

// A planner is what a broker remembers while it keeps the plan.
type planner struct {
	gauges    map[string]*gauge // by zone
	moved     time.Time         // when it last moved lanes
	recruited time.Time         // and when it last did so urgently
	rehomed   time.Time         // when it last gave bands other sequencers

	// See capacity.go.
	full    map[int32]fullWriter // by id
	learned time.Time            // when the plan's Capacity was last found or relaxed
}

// plan keeps the plan for as long as this broker has the lowest id. Two that both
// believe so take turns at a compare-and-swap.
func (r *Router) plan(ctx context.Context) {
	var p *planner
	for ctx.Err() == nil {
		changed := r.Changed()
		if r.Current().candidates[0] != r.cfg.Self {
			p = nil
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		if p == nil {
			p = &planner{moved: r.view.Load().planned}
		}
		if awaitTick(ctx, planAfterSample) != nil {
			return
		}
		planning, cancel := context.WithTimeout(ctx, planTimeout)
		err := r.replan(planning, p)
		cancel()
		if err != nil && !errors.Is(err, catalog.ErrConflict) {
			r.cfg.Logger.Debug("cannot update the routing", "error", err)
		}
	}
}

func (r *Router) replan(ctx context.Context, p *planner) error {
	t := r.Current()
	if t.candidates[0] != r.cfg.Self || len(t.from.members) == 0 || len(t.lanes) == 0 {
		return nil
	}
	reports, err := r.cfg.Catalog.Read(ctx, catalog.Latest, catalog.Prefix(trafficPrefix))
	if err != nil {
		return fmt.Errorf("reading the brokers' traffic: %w", err)
	}
	load, outdated := sumTraffic(t, reports.Ranges[0])
	load.overloaded = r.news.Load().overloaded

	var ops []catalog.Op
	next, due := p.next(t, load, time.Now())
	if due {
		ops = append(ops, catalog.Put(planKey, planFormat.Marshal(next)))
	}
	for _, key := range outdated[:min(len(outdated), catalog.MaxOps/2)] {
		ops = append(ops, catalog.Delete(catalog.Key(key)))
	}
	if len(ops) == 0 {
		return nil
	}
	err = r.commit(ctx, []catalog.Cond{catalog.Unchanged(planKey, t.from.planRevision)}, ops...)
	if err == nil && due {
		r.logMoves(t, next)
	}
	return err
}

func (r *Router) logMoves(t *Table, next plan) {
	moves := 0
	writers := map[int32]bool{}
	for zone, owners := range next.Owners {
		for at, before := range t.InZone(zone).ids() {
			writers[owners[at]] = true
			if owners[at] != before {
				moves++
			}
		}
	}
	if moves > 0 {
		r.cfg.Logger.Info("moving lanes", "moves", moves, "lanes", len(t.lanes), "writers_before", t.Writers(), "writers", len(writers))
	}
	if next.Capacity > 0 && next.Capacity < t.capacity {
		r.cfg.Logger.Info("writers are full below --writer-events; planning for less", "events_per_second", next.Capacity)
	}
}

// A census is the sum of the brokers' reports.
type census struct {
	byZone     map[string][]int32 // each lane's traffic at each zone's brokers, and at all
	full       map[int32]traffic  // of each broker that is full
	writes     map[bandWriter]bool
	overloaded bool // see overload.go
}

// sumTraffic adds up the reports, and returns the keys of those that do not count.
func sumTraffic(t *Table, reports []catalog.Item) (c census, outdated []string) {
	byZone := map[string][]int32{anyZone: make([]int32, len(t.lanes))}
	c = census{byZone: byZone, full: map[int32]traffic{}, writes: map[bandWriter]bool{}}
	senders := map[string]Broker{}
	for _, b := range t.Brokers {
		senders[trafficKey(b.ID)] = b
		if byZone[b.Zone] == nil {
			byZone[b.Zone] = make([]int32, len(t.lanes))
		}
	}
	for _, item := range reports {
		var report report
		sender, present := senders[item.Key]
		if !present || trafficFormat.Unmarshal(item.Value, &report) != nil {
			outdated = append(outdated, item.Key)
			continue
		}
		if report.Full {
			c.full[sender.ID] = report.Traffic
		}
		for id, events := range report.Traffic {
			at, inUse := slices.BinarySearch(t.lanes, id)
			if !inUse {
				continue
			}
			events = min(max(events, 0), maxLaneTraffic)
			if events > 0 {
				c.writes[bandWriter{id.Band(), sender.ID}] = true
			}
			byZone[anyZone][at] += events
			if sender.Zone != anyZone {
				byZone[sender.Zone][at] += events
			}
		}
	}
	return c, outdated
}

// next returns the plan that follows t, and whether to store it. It is called once in each samplePeriod.
func (p *planner) next(t *Table, c census, now time.Time) (_ plan, due bool) {
	next := plan{Owners: map[string][]int32{}, Weights: c.byZone[anyZone], Lanes: t.lanes, Homes: t.keptHomes()}
	calm := outlook{settled: now.Sub(t.from.since) > settleTime, rested: now.Sub(p.moved) > restTime}
	p.noteFull(c.full, now)
	calm.anyFull = len(p.full) > 0
	calm.overloaded = c.overloaded

	gauges := map[string]*gauge{}
	moves, shortHanded := false, false
	found := 0 // the least capacity that a shortage has shown
	for zone, traffic := range c.byZone {
		g := cmp.Or(p.gauges[zone], new(gauge))
		gauges[zone] = g
		pool := t.InZone(zone)
		o := p.observe(g, pool, traffic, calm, now)
		if o.short.capacity > 0 {
			found = min(cmp.Or(found, o.short.capacity), o.short.capacity)
		}

		better := p.move(g, pool, o, now)
		next.Owners[zone] = better.ids()
		moves = moves || better != pool.spread
		shortHanded = shortHanded || pool.shortHanded
	}
	p.gauges = gauges
	next.Capacity = p.learn(t.from, found, now)
	// Full writers must be relieved of their bands too, and so must the few that a quiet cluster has.
	if outgrown := p.recruited.Equal(now) && (calm.anyFull || t.mostBands() > maxKeptBands); !outgrown {
		next.Kept = t.keptSequencers(moves)
	}
	if moves {
		p.moved = now
		return next, true
	}
	if calm.settled && calm.rested && !calm.overloaded && len(p.full) == 0 && now.Sub(p.rehomed) >= stepTime {
		p.rehomed = now
		t.rehome(&next, c.writes)
	}

	// What is left is to store what every broker has worked out already. That must wait if all
	// write, or for want of a spare: a broker that is only restarting would not get its lanes back.
	mayStore := calm.settled || t.capacity > 0 && !shortHanded
	differs := len(next.Owners) != len(t.from.plan.Owners) || next.Capacity != t.from.plan.Capacity
	differs = differs || !maps.Equal(next.Homes, t.from.plan.Homes) || !maps.Equal(next.Kept, t.from.plan.Kept)
	for zone, owners := range next.Owners {
		differs = differs || !slices.Equal(owners, t.from.plan.ownersFor(zone, t.lanes))
	}
	replaced := t.from.since.After(t.from.planned)
	return next, differs && mayStore && (replaced || now.Sub(t.from.planned) > storeTime)
}

// observe takes a sample of one pool's traffic, and adds what is known of that pool to o.
func (p *planner) observe(g *gauge, pool *Table, traffic []int32, o outlook, now time.Time) outlook {
	if now.Sub(p.moved) <= replaceTime {
		g.samples = nil
	}
	o.traffic = g.highest(pool.lanes, traffic)
	o.demand, o.peak, o.watched = g.add(pool.divisible(traffic), len(pool.writers))
	if pool.capacity > 0 {
		o.short = pool.shortage(p.full, pool.from.capacity)
	}
	// Full writers take what they can and not what is offered, so nothing is to be learned about balance.
	if o.overloaded || 2*pool.countFull(p.full) >= len(pool.writers) {
		g.crowded = now
		g.goal = nil
	}
	o.rested = o.rested && now.Sub(g.crowded) > restTime
	if o.rested && len(p.full) == 0 {
		g.proven = max(g.proven, (o.demand+len(pool.writers)-1)/len(pool.writers))
	}
	o.proven = g.proven
	return o
}

// move returns where one pool's lanes go now, or its own spread if they stay.
func (p *planner) move(g *gauge, pool *Table, o outlook, now time.Time) *spread {
	better, urgent := pool.replan(o)
	switch {
	case urgent:
		g.goal = nil
		p.recruited = now
		return better
	case better != pool.spread:
		g.goal = &goal{spread: better, traffic: o.traffic, members: pool.from.since}
	case !g.goal.holdsFor(pool) || slices.Equal(g.goal.owners, pool.owners):
		g.goal = nil
		return pool.spread
	case now.Sub(p.moved) < stepTime:
		return pool.spread
	}
	return pool.stepTowards(g.goal)
}

// divisible returns the load that more writers could share. A lane needs one at most, however hot it is.
func (s *spread) divisible(traffic []int32) (load int) {
	for _, events := range traffic {
		if s.capacity > 0 {
			events = min(events, int32(s.capacity))
		}
		load += int(events)
	}
	return load
}

func (r *Router) commit(ctx context.Context, conds []catalog.Cond, ops ...catalog.Op) error {
	_, err := r.cfg.Cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: conds, Then: ops})
	return err
}
