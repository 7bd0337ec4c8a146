package route

import (
	"maps"
	"slices"
	"strconv"
	"time"
)

// absentFor is how long a client may still have requests waiting at a broker that
// is out of the routing. librdkafka gives up on one after a minute.
const absentFor = 70 * time.Second

// noteAbsences takes in which members of the view before v are in it no more.
func (v *view) noteAbsences(before *view) {
	v.lastMember = map[int32]time.Time{}
	for id, last := range before.lastMember {
		if time.Since(last) < absentFor {
			v.lastMember[id] = last
		}
	}
	for _, b := range before.members {
		v.lastMember[b.ID] = time.Now()
	}
}

// WithStandIns returns brokers, and after them any others that were lately in
// the routing. Each of those has the address of one that is in it now.
func (t *Table) WithStandIns(brokers []Broker) []Broker {
	lately := map[int32]bool{}
	for id, last := range t.from.lastMember {
		if time.Since(last) < absentFor {
			lately[id] = true
		}
	}
	for _, b := range t.from.members { // Others leaves one of them out
		lately[b.ID] = true
	}
	for _, b := range brokers {
		delete(lately, b.ID)
	}

	if len(lately) == 0 {
		return brokers
	}
	// A client may send a stand-in the topics that it has not asked about yet. Those have gone to a writer.
	writers := slices.DeleteFunc(slices.Clone(t.candidates), func(b Broker) bool { return !t.Writes(b.ID) })
	if len(writers) == 0 {
		writers = t.Brokers
	}
	brokers = slices.Clip(brokers)
	for _, id := range slices.Sorted(maps.Keys(lately)) {
		standIn := Pick(writers, strconv.Itoa(int(id)))
		standIn.ID = id
		brokers = append(brokers, standIn)
	}
	return brokers
}
