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

	fits := func(limit int64, give func(index.Band, string)) bool {
		left := bands
		for _, name := range members {
			load := loads[name]
			for len(left) > 0 {
				// A band cannot be divided, so a healthy member takes one of any weight.
				unused := load == 0 && shares[name] == health.FullShare
				load += v.Weights[left[0]]
				if !unused && strain(load, shares[name]) > limit {
					break
				}
				give(left[0], name)
				left = left[1:]
			}
		}
		return len(left) == 0
	}
	lowest := sort.Search(int(strain(total, 1)), func(limit int) bool { return fits(int64(limit), func(index.Band, string) {}) })
	fits(int64(lowest), func(band index.Band, name string) { owners[band] = name })
}

// strain is a load as it would be for a member with a full share.
func strain(load int64, share int) int64 { return load * health.FullShare / int64(max(share, 1)) }
