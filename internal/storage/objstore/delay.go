package objstore

import "time"

const (
	// A delay is believed once no call has beaten it for delayPeriod, in all of which
	// the node had at most fewCalls in flight.
	delayPeriod = 30 * time.Second
	fewCalls    = 2 * minBackgroundCalls

	// Beyond maxDelay no segment is written either, and a queue is the likelier cause.
	maxDelay = attemptTimeout
)

// A delayGauge tells a store that is late from one that has a queue. Holding calls
// back does nothing for the first, and would stop tables for as long as it lasts.
//
// But for a firstCut, the delay rises only while the node sends next to nothing, so a queue of its own making
// never counts. One that brokers fill can count for a while. But their windows soon halve
// it, and the first answer that shows this lowers the delay.
type delayGauge struct {
	delay time.Duration

	since    time.Time     // zero unless few calls are in flight
	quickest time.Duration // since then
}

// observe learns from a call that was answered, and returns the delay.
func (g *delayGauge) observe(took time.Duration, inFlight int) time.Duration {
	g.delay = min(g.delay, took)
	g.quickest = min(g.quickest, took)
	switch {
	case inFlight > fewCalls:
		g.since = time.Time{}
	case g.since.IsZero():
		g.since = time.Now()
		g.quickest = took
	case time.Since(g.since) >= delayPeriod:
		if g.quickest <= maxDelay {
			g.delay = g.quickest
		}
		g.since = time.Time{}
	}
	return g.delay
}

// believe takes a delay that was found in another way.
func (g *delayGauge) believe(delay time.Duration) {
	g.delay = delay
	g.since = time.Time{} // or a period that began before the delay would undo it
}
