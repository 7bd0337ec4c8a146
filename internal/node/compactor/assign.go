package compactor

import (
	"cmp"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/index"
)

// slack is how far above the average a member's load may go so that bands can
// stay with their first choice, and so stay put when the members change.
const slack = 1.15

// assign gives each band to a member, by rendezvous hashing with bounded loads.
// Compactors that see the same members and weights get the same answer.
func assign(members []string, weights map[index.Band]int64) map[index.Band]string {
	if len(members) == 0 {
		return nil
	}
	var total int64
	for _, weight := range weights {
		total += weight
	}
	limit := int64(slack * float64(total) / float64(len(members)))
	heaviestFirst := slices.SortedFunc(maps.Keys(weights), func(a, b index.Band) int {
		return cmp.Or(cmp.Compare(weights[b], weights[a]), cmp.Compare(a, b))
	})

	owners, loads := map[index.Band]string{}, map[string]int64{}
	for _, band := range heaviestFirst {
		ranked := rank(members, string(binary.BigEndian.AppendUint32(nil, uint32(band))))
		owner := slices.MinFunc(ranked, func(a, b string) int { return cmp.Compare(loads[a], loads[b]) })
		if i := slices.IndexFunc(ranked, func(m string) bool { return loads[m] == 0 || loads[m]+weights[band]/2 <= limit }); i >= 0 {
			owner = ranked[i]
		}
		owners[band] = owner
		loads[owner] += weights[band]
	}
	return owners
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
