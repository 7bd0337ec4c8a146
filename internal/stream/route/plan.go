package route

import (
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/lane"
)

var planFormat = envelope.Format{Tag: "RP", Version: 2, Oldest: 1}

// A plan is where lanes belong. See docs/formats/routes.md.
type plan struct {
	Owners  map[string][]int32 `json:"Owners"`  // for each zone and lane, a broker's id or nobody
	Weights []int32            `json:"Weights"` // for each lane, its traffic when the plan was made
	// Lanes says which lanes those are, in order. Without it they are all, from zero.
	Lanes []lane.ID `json:"Lanes,omitempty"`
	// Capacity is what full writers have shown that one should take, in events a second. Zero if none has.
	Capacity int `json:"Capacity,omitempty"`
	// Homes has the zone whose writer should sequence a band, if that is not the whole cluster's.
	Homes map[lane.Band]string `json:"Homes,omitempty"`
	// Kept has the broker that goes on sequencing a band, although lanes have moved since it was chosen.
	Kept map[lane.Band]int32 `json:"Kept,omitempty"`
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
