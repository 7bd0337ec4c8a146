package route

import (
	"net/netip"
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// Neighbouring partitions are replayed by the same spare. They share table files, whose footers and pages would
// otherwise be read twice. But a topic is cut into replayRuns, since one of few partitions may be very busy.
const (
	minReplayRun, maxReplayRun = 4, 4 * lane.Slots
	replayRuns                 = 8
)

// Replayer returns the spare that should serve a partition's old events, if there is one.
func (t *Table) Replayer(of *topic.Topic, partition int32) (_ Broker, ok bool) {
	run := min(max(of.Partitions/replayRuns, minReplayRun), maxReplayRun)
	id, slot := of.Place(partition - partition%run)
	replayers := t.replayers()
	return highest(replayers, uint64(id)*lane.Slots+uint64(slot)), len(replayers) > 0
}

// seatsPerReplayer is how many seats may send their late consumers to one spare, if others could be used.
const seatsPerReplayer = 4

// findReplayers returns the spares. It leaves out the noisy, and then those beside a writer, unless too few would be left.
// Where nearly every machine has a seat, those that have none are the ones that were too slow to keep it.
func (t *Table) findReplayers() []Broker {
	replayers := t.Spares()
	seats := len(t.candidates) - len(replayers)
	for _, unfit := range []func(Broker) bool{t.IsNoisy, t.BesideAWriter} {
		fit := slices.DeleteFunc(slices.Clone(replayers), unfit)
		enough := max(min(seats/seatsPerReplayer, len(replayers)/2), 1)
		if len(fit) >= enough {
			replayers = fit
		}
	}
	return replayers
}

// IsNoisy reports whether b is a spare that stalls, or whose machine does.
func (t *Table) IsNoisy(b Broker) bool { return slices.Contains(t.cells.Noisy, b.ID) }

// BesideAWriter reports whether b shares its machine's network with another broker that
// has a seat. Brokers that advertise a loopback address use no network.
func (t *Table) BesideAWriter(b Broker) bool {
	address, err := netip.ParseAddr(b.machine())
	if b.machine() == "localhost" || err == nil && address.IsLoopback() {
		return false
	}
	others := t.seatMachines[b.machine()]
	if t.Writes(b.ID) {
		others--
	}
	return others > 0
}
