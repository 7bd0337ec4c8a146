// Package chains checks the rules of internal/state/chain and of numbered stamps, by visiting every state of small cases.
//
// Nothing in it has a clock. A request that was sent acts at any later step, more than once, or never, and its
// reply may be lost. That covers hedges, retries, crashes and freezes.
//
// It checks safety and not progress, and shares no code with Tarn. See journal/chains.md.
package chains

import (
	"fmt"
	"hash/maphash"
	"slices"
)

// A Rule is one that Tarn keeps. The tests show that none can be left out.
type Rule string

// A Result is what a search has found.
type Result struct {
	States int
	// Broken is nil if the promise holds in every state. Otherwise Trace is a shortest way to break it.
	Broken error
	Trace  []string
}

// A step offers one successor of a state: change is given a copy to alter.
type step[S any] func(what string, number int, change func(*S))

// search visits every state that the zero state leads to, breadth first. It remembers each by a hash of 64 bits.
func search[S comparable](successors func(*S, step[S]), check func(*S) error) Result {
	type visit struct {
		parent, number int32
		what           string
	}
	seed := maphash.MakeSeed()
	var start S
	queue := []S{start} // the states of the last visits, which have yet to be expanded
	visits := []visit{{parent: -1}}
	seen := map[uint64]struct{}{maphash.Comparable(seed, start): {}}

	var from, next S
	for at := 0; at < len(visits); at++ {
		from, queue = queue[0], queue[1:]
		if err := check(&from); err != nil {
			var trace []string
			for v := visits[at]; v.parent >= 0; v = visits[v.parent] {
				trace = append(trace, fmt.Sprintf("%s %d", v.what, v.number))
			}
			slices.Reverse(trace)
			return Result{States: len(visits), Broken: err, Trace: trace}
		}
		successors(&from, func(what string, number int, change func(*S)) {
			next = from
			change(&next)
			if next == from {
				return
			}
			hash := maphash.Comparable(seed, next)
			if _, isSeen := seen[hash]; !isSeen {
				seen[hash] = struct{}{}
				queue = append(queue, next)
				visits = append(visits, visit{int32(at), int32(number), what})
			}
		})
	}
	return Result{States: len(visits)}
}
