package compactor

import (
	"sync/atomic"
	"time"

	"github.com/tarnhq/tarn/internal/table/fold"
)

// A machine is full once its processors are this busy. Rounds come in bursts, so beyond that
// they mostly wait for each other. See journal/short-of-processors.md.
const fullPercent = 80

// CPUTimes returns the total time that the processors which this process may use have been
// busy with any process, and idle. Both are zero where that is not known.
type CPUTimes func() (busy, idle time.Duration)

// A machine tells whether there are processors to spare. A compactor's own work does not show that: others may share them.
type machine struct {
	times CPUTimes // may be nil
	full  atomic.Bool

	// These belong to the caller of measure.
	measuredAt time.Time
	busy, idle time.Duration
}

// measure takes a reading once in a Period, so that each has one round of every band.
func (m *machine) measure() {
	if m.times == nil || time.Since(m.measuredAt) < fold.Period {
		return
	}
	busy, idle := m.times()
	if !m.measuredAt.IsZero() {
		used, unused := busy-m.busy, idle-m.idle
		m.full.Store(used > 0 && used > (used+unused)/100*fullPercent)
	}
	m.measuredAt = time.Now()
	m.busy = busy
	m.idle = idle
}

func (m *machine) isFull() bool { return m.full.Load() }
