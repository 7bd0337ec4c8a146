package route

// Which broker should sequence each band. Like all routing it is a hint: the band's newest
// opener says which one does. See journal/routing-by-band.md.
//
// A band has a writer in the whole cluster's routing, and one in each zone's. Its sequencer is
// the writer in one of those, its home. So it leaves a broker that dies or is avoided as the lanes
// do, and is spread over machines as the writers are. But a handover delays all zones, so while the
// planner moves lanes each band keeps its sequencer. It follows once, when they have come to rest.

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// Sequencer returns the broker that should sequence a band. It is the same in every zone's routing.
func (t *Table) Sequencer(band lane.Band) Broker {
	if b, inUse := t.sequencers()[band]; inUse {
		return b
	}
	return highest(t.Brokers, uint64(band))
}

func (t *Table) findSequencers() map[lane.Band]Broker {
	sequencers := map[lane.Band]Broker{}
	for band := range t.bands() {
		sequencers[band] = t.findSequencer(band)
	}
	return sequencers
}

func (t *Table) findSequencer(band lane.Band) Broker {
	if id, kept := t.from.plan.Kept[band]; kept && !t.from.recovering(id) {
		if at := slices.IndexFunc(t.Brokers, func(b Broker) bool { return b.ID == id }); at >= 0 {
			return t.Brokers[at]
		}
	}
	atHome := t.InZone(t.from.plan.Homes[band]).mainWriter(band)
	if !t.from.recovering(atHome.ID) {
		return atHome
	}
	// A writer that is on trial would hold up all zones if it were still slow.
	for _, zone := range t.homes() {
		if other := t.InZone(zone).mainWriter(band); !t.from.recovering(other.ID) {
			return other
		}
	}
	return atHome
}

// recovering reports whether a broker's share is cut for its own sake, and not only for a neighbour's.
func (v *view) recovering(broker int32) bool {
	share, limited := v.shares[broker]
	return limited && share < health.FullShare-1
}

// homes returns the routings that a band can be at home in, in order.
func (t *Table) homes() []string {
	return append([]string{anyZone}, slices.Sorted(maps.Keys(t.zones))...)
}

// mainWriter returns the broker with the most lanes of a band that is in use.
func (s *spread) mainWriter(band lane.Band) Broker {
	return s.candidates[s.mainOwner(s.lanesOf(band))]
}

// A bandWriter is a broker that reports traffic in a band.
type bandWriter struct {
	band   lane.Band
	broker int32
}

// A duty counts the bands that are sequenced in each place.
type duty struct {
	zones, machines map[string]int
}

func (d duty) add(b Broker, bands int) {
	d.zones[b.Zone] += bands
	d.machines[b.machine()] += bands
}

func (d duty) compare(a, b Broker) int {
	return cmp.Or(cmp.Compare(d.machines[a.machine()], d.machines[b.machine()]), cmp.Compare(d.zones[a.Zone], d.zones[b.Zone]))
}

// keptHomes returns the plan's homes, without those of bands and zones that are gone.
func (t *Table) keptHomes() map[lane.Band]string {
	homes := map[lane.Band]string{}
	for band := range t.bands() {
		if zone := t.from.plan.Homes[band]; t.zones[zone] != nil {
			homes[band] = zone
		}
	}
	return homes
}

// keptSequencers returns the present sequencers: all of them, or only those that the plan keeps already.
func (t *Table) keptSequencers(all bool) map[lane.Band]int32 {
	kept := map[lane.Band]int32{}
	for band, b := range t.sequencers() {
		if id, was := t.from.plan.Kept[band]; all || was && id == b.ID {
			kept[band] = b.ID
		}
	}
	return kept
}

// rehome changes next by one step, in which a few bands whose sequencer gets none of
// their events move to a broker that does. Only the reports tell which routings clients use.
func (t *Table) rehome(next *plan, writes map[bandWriter]bool) {
	settled := duty{zones: map[string]int{}, machines: map[string]int{}}
	var astray []lane.Band
	for band := range t.bands() {
		if b := t.Sequencer(band); writes[bandWriter{band, b.ID}] {
			settled.add(b, 1)
		} else {
			astray = append(astray, band)
		}
	}

	left := max(1, int(stepShare*float64(len(t.sequencers()))))
	for _, band := range astray {
		writerIn := func(zone string) Broker { return t.InZone(zone).mainWriter(band) }
		choices := slices.DeleteFunc(t.homes(), func(zone string) bool {
			id := writerIn(zone).ID
			return !writes[bandWriter{band, id}] || t.from.recovering(id)
		})
		if len(choices) == 0 || left == 0 {
			continue
		}
		home := slices.MinFunc(choices, func(a, b string) int { return settled.compare(writerIn(a), writerIn(b)) })
		settled.add(writerIn(home), 1)
		next.Homes[band] = home
		delete(next.Kept, band)
		left--
	}
	maps.DeleteFunc(next.Homes, func(_ lane.Band, zone string) bool { return zone == anyZone })
}

// maxKeptBands is the most bands that a broker goes on sequencing when the load surges.
const maxKeptBands = 8

// mostBands returns how many the busiest sequencer has.
func (t *Table) mostBands() (most int) {
	bands := map[int32]int{}
	for _, b := range t.sequencers() {
		bands[b.ID]++
		most = max(most, bands[b.ID])
	}
	return most
}
