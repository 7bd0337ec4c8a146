package route

import (
	"net/netip"
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// replayRun is how many neighbouring lanes are replayed by the same spare. They
// share table files, whose footers and pages would otherwise be read twice.
const replayRun = 4

// Replayer returns the spare that should serve a lane's old events, if there is one.
func (t *Table) Replayer(id lane.ID) (_ Broker, ok bool) {
	replayers := t.replayers()
	return highest(replayers, uint64(id/replayRun)), len(replayers) > 0
}

// findReplayers returns the spares. It leaves out those beside a writer, unless that is all of them.
func (t *Table) findReplayers() []Broker {
	if apart := slices.DeleteFunc(slices.Clone(t.Spares()), t.BesideAWriter); len(apart) > 0 {
		return apart
	}
	return t.Spares()
}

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
