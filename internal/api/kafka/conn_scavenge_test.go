package kafka

import (
	"testing"
	"time"
)

// scavengeFor runs a scavenger for a minute on a link with so many bytes a second to spare. It
// returns the share of those that it used, and the longest queue after its first ten seconds.
func scavengeFor(spare float64, distance time.Duration) (used float64, longestQueue time.Duration) {
	const ticks, bufferTime = 600, 50 * time.Millisecond
	s := scavenger{rate: firstRate}
	var queue time.Duration
	for tick := range uint32(ticks) {
		queue = min(max(queue+time.Duration((s.rate/spare-1)*float64(scavengeTick)), 0), bufferTime)
		used += min(s.rate/spare, 1) / ticks
		if tick > ticks/6 {
			longestQueue = max(longestQueue, queue)
		}
		s.tick(pathInfo{roundTrip: distance + queue, shortestTrip: distance, sent: tick + 1, unsent: 1})
	}
	return used, longestQueue
}

func TestAReplayTakesMostOfWhatALinkHasToSpareAndLeavesItsQueueShort(t *testing.T) {
	for _, spare := range []float64{700 << 10, 4 << 20, 100 << 20} {
		for _, distance := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			if used, queue := scavengeFor(spare, distance); used < 0.8 || queue > 30*time.Millisecond {
				t.Errorf("of %.0f bytes a second at %v it used %.0f%%, with a queue of %v", spare, distance, 100*used, queue)
			}
		}
	}
}

func TestAReplayThatIsSlowToReadIsNotTakenForAFullLink(t *testing.T) {
	s := scavenger{rate: firstRate}
	for tick := range uint32(10) {
		s.tick(pathInfo{roundTrip: 40 * time.Millisecond, sent: tick + 1, unsent: 1, clientFull: time.Duration(tick + 1)})
	}
	if s.rate < ampleRate {
		t.Errorf("it is still paced, at %.0f bytes a second", s.rate)
	}
}
