package compactor

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/index"
)

// slack is how far above the average a member's load may go so that bands can
// stay with their first choice, and so stay put when the members change.
const slack = 1.15

// assign gives each band to a member, by rendezvous hashing with bounded loads.
// shares has each member's, in percent of a healthy one's, and none is zero.
// Compactors that see the same shares and weights get the same answer.
func assign(shares map[string]int, weights map[index.Band]int64) map[index.Band]string {
	if len(shares) == 0 {
		return nil
	}
	var total int64
	for _, weight := range weights {
		total += weight
	}
	var allShares int
	for _, share := range shares {
		allShares += share
	}
	fullLimit := int64(slack * float64(total) / (float64(allShares) / health.FullShare))
	heaviestFirst := slices.SortedFunc(maps.Keys(weights), func(a, b index.Band) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	})

	members := slices.Collect(maps.Keys(shares))
	owners, loads := map[index.Band]string{}, map[string]int64{}
	// strain is a load as it would be for a member with a full share.
	strain := func(member string, load int64) int64 { return load * health.FullShare / int64(shares[member]) }
	for _, band := range heaviestFirst {
		hasRoom := func(member string) bool {
			// A band cannot be divided, so a healthy member takes one of any weight.
			unused := loads[member] == 0 && shares[member] == health.FullShare
			return unused || strain(member, loads[member]+weights[band]/2) <= fullLimit
		}
		ranked := rank(members, string(binary.BigEndian.AppendUint32(nil, uint32(band))))
		owner := slices.MinFunc(ranked, func(a, b string) int {
			return cmp.Compare(strain(a, loads[a]+weights[band]), strain(b, loads[b]+weights[band]))
		})
		if i := slices.IndexFunc(ranked, hasRoom); i >= 0 {
			owner = ranked[i]
		}
		owners[band] = owner
		loads[owner] += weights[band]
	}
	return owners
}

// workingShares leaves out the members that are avoided or drained, unless that is
// all of them: a slow compactor is better than none.
func workingShares(members []string, standings *health.Standings) map[string]int {
	shares := map[string]int{}
	for _, member := range members {
		if share := standings.Share(member); share > 0 {
			shares[member] = share
		}
	}
	if len(shares) == 0 {
		for _, member := range members {
			shares[member] = health.FullShare
		}
	}
	return shares
}

// rank returns the members in key's order of preference.
func rank(members []string, key string) []string {
	scores := make(map[string]uint64, len(members))
	for _, member := range members {
		h := fnv.New64a()
		h.Write([]byte(member + "/" + key))
		// FNV alone ranks names that differ in one digit in much the same order for every key.
		x := h.Sum64()
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		scores[member] = x ^ x>>31
	}
	return slices.SortedFunc(slices.Values(members), func(a, b string) int {
		return cmp.Or(cmp.Compare(scores[a], scores[b]), cmp.Compare(a, b))
	})
}
