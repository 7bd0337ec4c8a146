package intake

import "time"

// burstTime is how far a pacer lets requests make up for time in which none was admitted.
const burstTime = 100 * time.Millisecond

// A pacer spaces requests out. Each waits for its own time before it goes, so a small one that
// comes meanwhile can go first. A rate.Limiter would have it wait behind the reservation.
type pacer struct {
	paidUntil time.Time
}

// pay returns zero if bytes may go now, and counts them. Otherwise it returns how long they must wait.
func (p *pacer) pay(now time.Time, bytes int, bytesPerSecond float64) (wait time.Duration) {
	cost := time.Duration(float64(bytes) / bytesPerSecond * float64(time.Second))
	if earliest := now.Add(-cost - burstTime); p.paidUntil.Before(earliest) {
		p.paidUntil = earliest
	}
	due := p.paidUntil.Add(cost)
	if due.After(now) {
		return due.Sub(now)
	}
	p.paidUntil = due
	return 0
}
