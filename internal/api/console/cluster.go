package console

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	apinodes "github.com/tarnhq/tarn/internal/api/nodes"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/nodestats"
)

const (
	// streamLife makes a page show its token again now and then.
	streamLife = 5 * time.Minute
	// firstFrames come quickly, while the nodes' first answers arrive.
	firstFrames, firstFrameEvery = 8, 250 * time.Millisecond
	// memberTimeout is the longest that a dead member of the catalog delays a frame.
	memberTimeout = time.Second
	// standingsTimeout is the same for a slow catalog.
	standingsTimeout = 500 * time.Millisecond
)

type frame struct {
	nodestats.View
	Broker   string   `json:"broker"`
	Members  []member `json:"members"`
	ReadOnly bool     `json:"read_only"`
}

type member struct {
	Name    string           `json:"name"`
	Health  nodestats.Health `json:"health"`
	Trouble string           `json:"trouble,omitempty"`
	Role    string           `json:"role,omitempty"`
	Term    uint64           `json:"term"`
	Bytes   int64            `json:"bytes"`
}

// streamCluster sends a frame, one line of JSON, every step. It is a stream so
// that a page stays with one broker: behind a load balancer, each poll would set
// another one gathering from nothing.
func (c *Console) streamCluster(w http.ResponseWriter, r *http.Request) {
	select {
	case c.streams <- struct{}{}:
		defer func() { <-c.streams }()
	default:
		http.Error(w, errBusy.Error(), http.StatusServiceUnavailable)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), streamLife)
	defer cancel()
	protect(w, "application/x-ndjson")
	w.Header().Set("X-Accel-Buffering", "no") // for nginx
	for n := 0; ; n++ {
		if rights, err := gate.CallerOf(r).Session.Rights(); err != nil || !rights.Allows(access.Describe, access.Cluster) {
			return
		}
		next := time.After(nodestats.Step)
		members, _ := c.members.get(ctx, struct{}{}, nodestats.Step/2, c.askMembers) // fails only if ctx has ended
		f := frame{View: c.monitor.Look(), Broker: c.cfg.Broker, Members: members, ReadOnly: c.cfg.Cluster.ReadOnly()}
		if standings, err := c.standings.get(ctx, struct{}{}, nodestats.Step/2, c.readStandings); err == nil {
			f.Nodes = markAvoided(f.Nodes, standings)
		}
		if ctx.Err() != nil || json.NewEncoder(w).Encode(f) != nil || http.NewResponseController(w).Flush() != nil {
			return
		}
		if n < firstFrames && !f.Settled {
			next = time.After(firstFrameEvery)
		}
		select {
		case <-next:
		case <-ctx.Done():
			return
		case <-c.stopped:
			return
		}
	}
}

func (c *Console) askMembers(ctx context.Context) ([]member, error) {
	members := []member{}
	if c.cfg.Members == nil {
		return members, nil
	}
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	for _, m := range c.cfg.Members(ctx) {
		health := nodestats.Up
		if !m.Answered {
			health = nodestats.Silent
		} else if m.Trouble != "" {
			health = nodestats.Unready
		}
		members = append(members, member{m.Address, health, m.Trouble, m.Role, m.Term, m.Bytes})
	}
	return members, nil
}

// avoided is the health of a node that is up, and has less than its share of the work.
const avoided nodestats.Health = "avoided"

// readStandings leaves out a role that cannot be read, since the page says when the catalog is down.
func (c *Console) readStandings(ctx context.Context) (map[nodestats.Role]apinodes.Standings, error) {
	ctx, cancel := context.WithTimeout(ctx, standingsTimeout)
	defer cancel()
	all := map[nodestats.Role]apinodes.Standings{}
	for _, role := range []nodestats.Role{nodestats.Broker, nodestats.Compactor} {
		if standings, err := apinodes.ReadStandings(ctx, c.cfg.Catalog, string(role)); err == nil {
			all[role] = standings
		}
	}
	return all, nil
}

func markAvoided(nodes []nodestats.Node, standings map[nodestats.Role]apinodes.Standings) []nodestats.Node {
	nodes = slices.Clone(nodes)
	for i, node := range nodes {
		if node.Health != nodestats.Up {
			continue
		}
		if why := standings[node.Role][node.Name].Why; why != "" {
			nodes[i].Health = avoided
			nodes[i].Trouble = why
		}
	}
	return nodes
}
