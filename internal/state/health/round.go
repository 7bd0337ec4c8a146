package health

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"
)

// These bound what a round costs. However many nodes a role has, at most
// maxSuspects + MaxRetests + panelSize of them measure and report.
const (
	// There is a place for one suspect in nodesPerSuspect, within these limits.
	minSuspects, maxSuspects = 5, 12
	nodesPerSuspect          = 16
	// panelSize nodes measure for comparison's sake, and the first pingers of them also ping.
	panelSize = 7
	pingers   = 3
	// judges read the reports.
	judges = 3
)

// A round is who takes part in a probe round now. Every node works it out alike from the catalog's keys.
type round struct {
	// suspects are those that have a place, and those that are being retested. Without any there is no round.
	suspects []Node
	// panel is the nodes that they are compared with. A node may be both.
	panel []Node
	// crowded says that every place is taken by a node that is not judged yet.
	crowded bool
}

func (m *Monitor) round(latest *news) round {
	if !latest.pending() {
		return round{}
	}
	var busy map[string]bool
	if m.cfg.Busy != nil {
		busy = m.cfg.Busy()
	}
	return latest.round(m.shuffledNodes(), busy)
}

// pending reports whether any node is suspected, or has less than its share.
func (n *news) pending() bool {
	for _, verdict := range n.Verdicts {
		if verdict.Phase != Healthy {
			return true
		}
	}
	return len(n.suspicions) > 0
}

// suspects returns a round without its panel. It takes the nodes in shuffled order.
func (n *news) suspects(nodes []Node) round {
	var open, judged, retested []Node
	for _, node := range nodes {
		written, suspected := n.suspected[node.Name]
		switch {
		case n.Verdicts[node.Name].Phase == Retesting && !n.Drained[node.Name]:
			retested = append(retested, node)
		case !suspected || time.Since(written) >= suspicionLife:
		case n.Share(node.Name) > 0:
			open = append(open, node)
		default:
			// It keeps a place that nobody needs, since the idle nodes of its machine are judged by it.
			judged = append(judged, node)
		}
	}
	places := min(max(len(nodes)/nodesPerSuspect, minSuspects), maxSuspects)
	return round{
		suspects: slices.Concat(first(slices.Concat(open, judged), places), first(retested, MaxRetests)),
		crowded:  len(open) >= places,
	}
}

func (n *news) round(nodes []Node, busy map[string]bool) round {
	r := n.suspects(nodes)
	if len(r.suspects) == 0 {
		return r
	}

	// Busy nodes come first. Their work is timed anyway, so they need no probes.
	working := n.working(nodes)
	idle := slices.DeleteFunc(slices.Clone(working), func(node Node) bool { return busy[node.Name] })
	working = slices.DeleteFunc(working, func(node Node) bool { return !busy[node.Name] })
	r.panel = first(machinesFirst(slices.Concat(working, idle)), panelSize)
	return r
}

// members returns each node of the round once.
func (r round) members() []Node {
	members := slices.Clone(r.panel)
	for _, node := range r.suspects {
		if !slices.Contains(r.panel, node) {
			members = append(members, node)
		}
	}
	return members
}

func (r round) includes(node Node) bool {
	return slices.Contains(r.suspects, node) || slices.Contains(r.panel, node)
}

// pingedBy returns the nodes whose answers self is to time. Several time each, so that a liar is outvoted.
func (r round) pingedBy(self Node) []Node {
	if !slices.Contains(first(r.panel, pingers), self) {
		return nil
	}
	return slices.DeleteFunc(r.members(), func(node Node) bool { return node == self })
}

// working returns the nodes that may have work.
func (s *Standings) working(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return s.Share(node.Name) == 0 })
}

// machinesFirst moves the first node of each machine to the front.
func machinesFirst(nodes []Node) []Node {
	firsts, others := make([]Node, 0, len(nodes)), make([]Node, 0, len(nodes))
	seen := map[string]bool{}
	for _, node := range nodes {
		if node.Machine != "" && seen[node.Machine] {
			others = append(others, node)
		} else {
			firsts = append(firsts, node)
		}
		seen[node.Machine] = true
	}
	return append(firsts, others...)
}

func first(nodes []Node, n int) []Node { return nodes[:min(len(nodes), n)] }

// A shuffle is some nodes, as they were given and as shuffled returns them.
type shuffle struct{ given, shuffled []Node }

// shuffledNodes sorts only when the nodes have changed, since every node asks at each suspicion.
// The caller must not change the slice.
func (m *Monitor) shuffledNodes() []Node {
	nodes := m.cfg.Nodes()
	last := m.shuffle.Load()
	if last == nil || !slices.Equal(last.given, nodes) {
		last = &shuffle{given: slices.Clone(nodes), shuffled: shuffled(nodes)}
		m.shuffle.Store(last)
	}
	return last.shuffled
}

// shuffled returns nodes in an order that depends only on their names.
func shuffled(nodes []Node) []Node {
	ranks := make(map[string]uint64, len(nodes))
	for _, node := range nodes {
		ranks[node.Name] = Rank(node.Name)
	}
	return slices.SortedFunc(slices.Values(nodes), func(a, b Node) int {
		return cmp.Or(cmp.Compare(ranks[a.Name], ranks[b.Name]), cmp.Compare(a.Name, b.Name))
	})
}

// Rank orders names at random, and alike on every node.
func Rank(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	// FNV alone leaves names that differ in their last letter side by side.
	x := h.Sum64()
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
