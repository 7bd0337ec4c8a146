package ingest

// The rule of progress: a writer that has done its part, and has waited too long for a commit,
// insists that its own broker take the band. It does not ask why. See sequence/protocol.go.
//
// A takeover costs a load of the band, so a cluster that is merely overloaded must set off none.
// Hence the wait counts only while this writer is well, and its limit grows with the load.

import "time"

const (
	// timeoutTrips is how many round trips and uploads a search for a sequencer may take.
	timeoutTrips = 3
	// loadingTime is what a sequencer may take besides, to load the band or to pass a slow writer.
	loadingTime = 3 * time.Second
)

// A wait is a band's time without a commit. It outlasts the offers that time out meanwhile.
type wait struct {
	began time.Time // when the one before ended
	// length is counted in ticks, which stand still while this process does.
	length time.Duration
	upload time.Duration // of the band's last segment, from its flush
	broker int32         // of the last Welcome
	// stalled says that the sequencer itself finds the wait too long.
	stalled bool
}

// noteWelcome gives another sequencer a fresh start. One that keeps starting over gets none.
func (w *wait) noteWelcome(broker int32) {
	if broker != w.broker {
		w.broker = broker
		w.end()
	}
}

func (w *wait) end() {
	w.began = time.Now()
	w.length = 0
	w.stalled = false
}

// hasStored reports whether the writer has done its part for the next commit.
func (b *band) hasStored() bool { return len(b.offers) > 0 && b.offers[0].report.Stored }

// countWaits adds a tick to each band that waits for nothing but its sequencer.
func (s *sequencers) countWaits() {
	if _, mayClaim := s.cfg.Cluster.CurrentEra(); !mayClaim {
		return // this broker would fare no better
	}
	for _, b := range s.bands {
		if b.hasStored() {
			b.wait.length += silenceCheckEvery
		}
	}
}

// isOverdue reports whether b has waited for longer than the load explains.
func (s *sequencers) isOverdue(b *band) bool {
	if !b.hasStored() {
		return false
	}
	timeout := timeoutTrips * (s.cfg.Sequencers.RoundTripTimeout() + b.wait.upload)
	if b.link != nil {
		// A sequencer that works knows more, and says Stalled before this.
		timeout = 2*timeout + loadingTime
	}
	return b.wait.stalled || b.wait.length >= timeout
}
