package route

// Which clients are shown the same leaders. See lane.Audience.

import (
	"maps"
	"slices"
	"strings"
)

// noteZones is for a table that has not been shared yet. old may be nil.
func (t *Table) noteZones(old *Table) {
	t.everZones = map[string]bool{}
	if old != nil {
		maps.Copy(t.everZones, old.everZones)
	}
	for zone := range t.zones {
		t.everZones[zone] = true
	}
	for _, c := range t.from.seating.Cells {
		for zone := range c.Seats {
			t.everZones[zone] = true
		}
	}
}

// HomeOf is ZoneOf among the zones that have ever had a broker, so a client keeps its own while those are away.
// It is empty for any other name. Clients with the same home get the same table from InZone. t must be from Router.Current.
func (t *Table) HomeOf(name string) (home string) {
	for zone := range t.everZones {
		rest, ok := strings.CutPrefix(name, zone)
		if ok && (rest == "" || rest[0] == '-') && len(zone) > len(home) {
			home = zone
		}
	}
	return home
}

// SoleLeader returns the broker for a group of clients that must be shown one for all partitions.
// It is one that has a seat, if any has. It does not depend on their topics, so all of the group agree.
func (t *Table) SoleLeader(group uint8) Broker {
	writers := slices.DeleteFunc(slices.Clone(t.candidates), func(b Broker) bool { return !t.Writes(b.ID) })
	if len(writers) == 0 {
		writers = t.candidates
	}
	return highest(writers, uint64(group))
}
