package harness

import "time"

// StayInOneHour returns once the next minute lies within one hour of the clock. Files
// of different hours are never joined, so a test that needs its events to end up
// in one file calls this before it sends the first.
func StayInOneHour() {
	next := time.Now().Truncate(time.Hour).Add(time.Hour)
	if left := time.Until(next); left < time.Minute {
		time.Sleep(left + time.Second)
	}
}
