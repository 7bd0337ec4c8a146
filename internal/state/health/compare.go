package health

import (
	"slices"
	"time"
)

// A Signal is one kind of delay, with how much of it is too much: more than
// Ratio times that of the node's peers, plus Floor.
type Signal struct {
	Name  string
	Ratio float64
	Floor time.Duration
	// PerMachine says that the delay belongs to the machine. An idle node without a
	// sample is then slow if all its neighbours that have one are.
	PerMachine bool
}

// Limit returns the most delay that is in order beside a usual one.
func (s Signal) Limit(usual time.Duration) time.Duration {
	return time.Duration(float64(usual)*s.Ratio) + s.Floor
}

// A Node is one of the peers that are compared.
type Node struct {
	Name    string
	Machine string // may be empty
	// Busy says that it has work, where others may have none.
	Busy bool

	// retesting keeps its samples from counting against its neighbours, who have retests of their own.
	retesting bool
}

// A Sample is how slow one node has lately been, as one observer sees it.
type Sample struct {
	Signal  string
	Subject string
	// Observer is who or what sees the delay: another node, or a client's host. It
	// is empty where every node measures its own way to the same thing.
	Observer string
	Delay    time.Duration
	// Suspect marks a sample that was taken only because its subject is in doubt.
	// Such samples would make the cluster look slower than it is, so no other
	// node is compared with them.
	Suspect bool
}

// A Finding says that a node is slow at one moment.
type Finding struct {
	Signal       string
	Delay, Peers time.Duration
	// Severity is Delay as a multiple of the signal's limit.
	Severity float64
}

// Compare returns the nodes that are much slower than their peers, and all those
// that the samples allow it to compare.
//
// A sample is only ever set against what the same observer sees of other nodes.
// So a slow store, a distant client or a slow observer makes nobody look bad. A
// node is slow if most of its observers find it so, which outvotes a liar.
func (p Policy) Compare(nodes []Node, samples []Sample) (slow map[string]Finding, compared map[string]bool) {
	slow = map[string]Finding{}
	compared = map[string]bool{}
	for _, signal := range p.Signals {
		// An observer that an earlier signal shows to be slow sees delays at random.
		ballots := signal.vote(nodes, samples, slow)
		found := map[string]Finding{}
		for name, votes := range ballots {
			compared[name] = true
			if middle := lowerMedian(votes); middle.Severity > 1 {
				found[name] = middle
			}
		}
		if signal.PerMachine {
			spreadToNeighbours(nodes, ballots, found)
		}
		for name, finding := range found {
			if finding.Severity > slow[name].Severity {
				slow[name] = finding
			}
		}
	}
	return slow, compared
}

// vote returns, for each node, what each observer finds.
func (s Signal) vote(nodes []Node, samples []Sample, unfit map[string]Finding) map[string][]Finding {
	known := make(map[string]bool, len(nodes))
	for _, node := range nodes {
		known[node.Name] = true
	}
	// An observer has one vote on each node, however many samples it sends.
	views := map[string]map[string]Sample{}
	for _, sample := range samples {
		_, discounted := unfit[sample.Observer]
		if sample.Signal != s.Name || !known[sample.Subject] || sample.Delay < 0 || discounted {
			continue
		}
		if views[sample.Observer] == nil {
			views[sample.Observer] = map[string]Sample{}
		}
		views[sample.Observer][sample.Subject] = sample
	}

	ballots := map[string][]Finding{}
	for _, view := range views {
		var sorted []time.Duration
		for _, sample := range view {
			if !sample.Suspect {
				sorted = append(sorted, sample.Delay)
			}
		}
		slices.Sort(sorted)
		for name, sample := range view {
			usual, ok := usualBeside(sample, sorted)
			if !ok {
				continue
			}
			severity := float64(sample.Delay) / float64(max(s.Limit(usual), 1))
			ballots[name] = append(ballots[name], Finding{Signal: s.Name, Delay: sample.Delay, Peers: usual, Severity: severity})
		}
	}
	return ballots
}

// usualBeside returns the delay that a third of the other nodes do not exceed. The
// median would do for all nodes, but in a small sample the slow may be the majority.
func usualBeside(own Sample, sorted []time.Duration) (time.Duration, bool) {
	others := len(sorted)
	if !own.Suspect {
		others--
	}
	if others < 1 {
		return 0, false
	}
	at := others / 3
	if !own.Suspect && sorted[at] >= own.Delay {
		at++ // step over its own
	}
	return sorted[at], true
}

// lowerMedian is slow only if more than half of the votes are.
func lowerMedian(votes []Finding) Finding {
	slices.SortFunc(votes, compareSeverity)
	return votes[(len(votes)-1)/2]
}

func spreadToNeighbours(nodes []Node, ballots map[string][]Finding, found map[string]Finding) {
	mildest := map[string]Finding{} // by machine; of no severity if one of its nodes is well
	for _, node := range nodes {
		if node.Machine == "" || ballots[node.Name] == nil || node.retesting {
			continue
		}
		if before, seen := mildest[node.Machine]; !seen || found[node.Name].Severity < before.Severity {
			mildest[node.Machine] = found[node.Name]
		}
	}
	for _, node := range nodes {
		// A busy node has its own work to tell by, and one that is retested has its probes.
		unmeasured := ballots[node.Name] == nil && !node.Busy && !node.retesting
		if finding := mildest[node.Machine]; unmeasured && finding.Severity > 1 {
			found[node.Name] = finding
		}
	}
}
