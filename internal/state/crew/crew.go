// Package crew holds how the compactors share the bands, and the pure rules by which that changes.
//
// Each compactor has adjacent bands, so that its part of a segment is one ranged GET. A band moves in three ways:
//
//   - It has no working owner. Every compactor then works out the same new one, with no write: View.Owners.
//   - Its fold is overdue, and a compactor with time to spare takes it: View.Take.
//   - The loads have become uneven, and all bands are dealt again: View.Balance.
//
// All of it is a hint. Compactors that disagree only do some work twice. See journal/adjacent-bands.md and journal/overdue-folds.md.
package crew

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

// A View is all that the rules go by. Compactors that have the same one get the same answers.
type View struct {
	Plan    Plan
	Weights map[index.Band]int64 // the bytes a second of each band in use; none is zero
	Members map[string]Report    // those that may have work
}

// Owners gives each band to a member. Those that the plan leaves to nobody go to the least loaded, and no other moves.
func (v View) Owners() map[index.Band]string {
	owners := map[index.Band]string{}
	for band := range v.Weights {
		owner := v.Plan[band].Owner
		if _, works := v.Members[owner]; works {
			owners[band] = owner
		}
	}
	v.deal(owners)
	return owners
}

// share returns how much work a member may be given.
func (v View) share(name string) int {
	report := v.Members[name]
	for _, band := range report.Overdue {
		// It has not heard of that yet, and may be unable to.
		if v.Plan[band].TakenFrom == name {
			return 0
		}
	}
	return report.Share
}

// shares leaves out the members that may be given nothing, unless that is all: a slow compactor is better than none.
func (v View) shares() map[string]int {
	shares := map[string]int{}
	for name := range v.Members {
		if share := v.share(name); share > 0 {
			shares[name] = share
		}
	}
	if len(shares) == 0 {
		for name := range v.Members {
			shares[name] = health.FullShare
		}
	}
	return shares
}

// Fittest returns the members with the largest share, for the jobs that belong to no band.
func (v View) Fittest() (names []string) {
	shares := v.shares()
	most := 0
	for _, share := range shares {
		most = max(most, share)
	}
	maps.DeleteFunc(shares, func(_ string, share int) bool { return share < most })
	return slices.Sorted(maps.Keys(shares))
}

func (v View) loads(owners map[index.Band]string) map[string]int64 {
	loads := map[string]int64{}
	for band, owner := range owners {
		loads[owner] += v.Weights[band]
	}
	return loads
}

// deal adds the bands that owners lacks. It cuts them into one run for each member, under the lowest limit that leaves none over.
func (v View) deal(owners map[index.Band]string) {
	var bands []index.Band
	var total int64
	for band, weight := range v.Weights {
		total += weight
		if owners[band] == "" {
			bands = append(bands, band)
		}
	}
	shares := v.shares()
	if len(bands) == 0 || len(shares) == 0 {
		return
	}
	slices.Sort(bands)
	loads := v.loads(owners)
	members := slices.SortedFunc(maps.Keys(shares), func(a, b string) int {
		return cmp.Or(cmp.Compare(shares[b], shares[a]), cmp.Compare(loads[a], loads[b]), cmp.Compare(a, b))
	})

	weights := make([]int64, len(bands))
	for i, band := range bands {
		weights[i] = v.Weights[band]
	}
	hands := make([]hand, len(members))
	for i, name := range members {
		hands[i] = hand{load: loads[name], share: shares[name]}
	}
	limit := int64(sort.Search(int(strain(total, 1)), func(limit int) bool { return fits(hands, weights, int64(limit)) }))

	// Filling each member to the limit would leave the last ones nothing, and they may be all that a machine has.
	// So when all is dealt anew, each run ends as near to the members' fair part as the limit allows.
	spread := len(owners) == 0
	var allShares, dealtShares int
	for _, h := range hands {
		allShares += h.share
	}
	var dealt int64
	for i, h := range hands {
		dealtShares += h.share
		fair := total * int64(dealtShares) / int64(allShares)
		for n := range h.room(weights, limit) {
			enough := spread && n > 0 && dealt+weights[0]/2 > fair
			if enough && fits(hands[i+1:], weights, limit) {
				break
			}
			owners[bands[0]] = members[i]
			dealt += weights[0]
			bands = bands[1:]
			weights = weights[1:]
		}
	}
}

// A hand is what a member has before a deal.
type hand struct {
	load  int64
	share int
}

// room returns how many of the first bands a member can take within a limit.
func (h hand) room(weights []int64, limit int64) int {
	for n, weight := range weights {
		// A band cannot be divided, so a healthy member takes one of any weight.
		unused := h.load == 0 && h.share == health.FullShare
		h.load += weight
		if !unused && strain(h.load, h.share) > limit {
			return n
		}
	}
	return len(weights)
}

// fits reports whether the members, in turn, can take all the bands within a limit.
func fits(hands []hand, weights []int64, limit int64) bool {
	for _, h := range hands {
		weights = weights[h.room(weights, limit):]
	}
	return len(weights) == 0
}

// strain is a load as it would be for a member with a full share.
func strain(load int64, share int) int64 { return load * health.FullShare / int64(max(share, 1)) }
