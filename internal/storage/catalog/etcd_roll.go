package catalog

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

var errStranger = errors.New("catalog: the address belongs to another etcd cluster")

// A roll has, for each address, the id of the etcd cluster that last answered there, or zero.
//
// An address may be mistyped, or be given to another cluster's machine. That cluster
// could have the later term, and would say that none of this one's keys exist. No id can
// be fixed for good, as a catalog that was lost is founded again at the same addresses.
// So the right cluster is the one that most addresses lead to.
type roll map[*etcdMember]uint64

func newRoll(members []*etcdMember) roll {
	r := roll{}
	for _, m := range members {
		r[m] = 0
	}
	return r
}

// tally counts the addresses of each cluster.
func (r roll) tally() map[uint64]int {
	counts := map[uint64]int{}
	for _, id := range r {
		if id != 0 {
			counts[id]++
		}
	}
	return counts
}

func (r roll) mixed() bool { return len(r.tally()) > 1 }

// trusted returns the answers of the cluster that has most addresses. While none is known
// to, it returns them all if no other cluster has been heard of, so that one member that can
// be reached is enough.
func (r roll) trusted(answers []probeAnswer) []probeAnswer {
	for id, addresses := range r.tally() {
		if addresses > len(r)/2 {
			return slices.DeleteFunc(slices.Clone(answers), func(a probeAnswer) bool { return a.etcdID() != id })
		}
	}
	if r.mixed() {
		return nil
	}
	return answers
}

func (r roll) String() string {
	var parts []string
	for m, id := range r {
		if id != 0 {
			parts = append(parts, fmt.Sprintf("%s: %x", m.address, id))
		}
	}
	slices.Sort(parts)
	return strings.Join(parts, ", ")
}
