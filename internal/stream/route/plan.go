package route

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

var planFormat = envelope.Format{Tag: "RP", Version: 2, Oldest: 1}

// A plan is where lanes belong. See docs/formats/routes.md.
type plan struct {
	Owners  map[string][]int32 `json:"Owners"`  // for each zone and lane, a broker's id or nobody
	Weights []int32            `json:"Weights"` // for each lane, its traffic when the plan was made
	// Lanes says which lanes those are, in order. Without it they are all, from zero.
	Lanes []lane.ID `json:"Lanes,omitempty"`
}

// valuesFor returns what one of p's lists has for each of lanes, or else missing.
func (p *plan) valuesFor(lanes []lane.ID, list []int32, missing int32) []int32 {
	values := slices.Repeat([]int32{missing}, len(lanes))
	for i, id := range lanes {
		at, listed := int(id), true
		if len(p.Lanes) > 0 {
			at, listed = slices.BinarySearch(p.Lanes, id)
		}
		if listed && at < len(list) {
			values[i] = list[at]
		}
	}
	return values
}

// ownersFor returns each lane's planned broker in a zone, or nobody.
func (p *plan) ownersFor(zone string, lanes []lane.ID) []int32 {
	return p.valuesFor(lanes, p.Owners[zone], nobody)
}

// trafficFor returns each lane's traffic. One that is newer than p is taken to be average.
func (p *plan) trafficFor(lanes []lane.ID) []int32 {
	sum := 0
	for _, events := range p.Weights {
		sum += int(events)
	}
	return p.valuesFor(lanes, p.Weights, int32(sum/max(len(p.Weights), 1)))
}

// maxVersion1Lanes is more than a transaction holds, as each lane takes at least a digit
// and a comma in each of two lists.
const maxVersion1Lanes = catalog.MaxBytes / 4

// storable reports whether p is worth encoding. After very many deletions, version 1 would
// take gigabytes to build, and then be refused. Until the level is raised, lanes then go
// by the last plan, and new ones by count.
func (p *plan) storable(at level.Level) bool {
	return at >= level.LiveLanes || p.Lanes[len(p.Lanes)-1] < maxVersion1Lanes
}

// encode takes a plan with Lanes. Version 1 has a place for every lane that there ever was,
// so it is written only while none has died, or while an older release may read it.
func (p *plan) encode(at level.Level) []byte {
	count := int(p.Lanes[len(p.Lanes)-1]) + 1
	if at >= level.LiveLanes && count > len(p.Lanes) {
		return planFormat.Marshal(p)
	}
	all := make([]lane.ID, count)
	for i := range all {
		all[i] = lane.ID(i)
	}
	full := plan{Owners: map[string][]int32{}, Weights: p.valuesFor(all, p.Weights, 0)}
	for zone := range p.Owners {
		full.Owners[zone] = p.ownersFor(zone, all)
	}
	return planFormat.At(1).Marshal(full)
}
