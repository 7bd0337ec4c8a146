package fold

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// ErrCostly means that a Job's events took more work than its MaxExcess allows.
var ErrCostly = errors.New("its events have far more column entries than bytes")

// usualEntriesPerByte is the most that counts as in proportion. Ordinary events
// have a tenth of an entry for each byte.
const usualEntriesPerByte = 4

// A file with more than swollenExcess takes far more memory than its batch has
// reserved. Only maxSwollen of an Encoder's files may, or a costly table in many
// bands would take that much in each.
const (
	swollenExcess = 1 << 20
	maxSwollen    = 2
)

// A swelling says what becomes of a Job's file if maxSwollen others are swollen.
type swelling int

const (
	swellInTurn swelling = iota // it waits
	swellOrFail                 // its Job is costly, since others wait for it
	swellFreely                 // the memory for it is reserved
)

// A cost sums up the work on one Job. Only work that is out of proportion is timed, so a
// busy machine makes no ordinary table look costly.
type cost struct {
	work       atomic.Int64 // bytes and entries
	excess     atomic.Int64 // entries beyond usualEntriesPerByte
	excessTime atomic.Int64 // a time.Duration, for the stretches of work that had any
	crowded    atomic.Bool  // a file could not swell
}

// A meter charges the work on one file to its Job, and tells when to stop.
type meter struct {
	ctx     context.Context
	job     *Job
	charged tablefile.Work

	excess  int64
	swollen *semaphore.Weighted
	holds   bool // one of swollen

	// A batch's files are written by turns, so each has a stopwatch.
	since time.Time     // zero while it stands
	spent time.Duration // before that, and not yet charged
}

// start runs the file's stopwatch until stop.
func (m *meter) start() { m.since = time.Now() }

func (m *meter) stop() {
	m.spent = m.lap()
	m.since = time.Time{}
}

// lap returns the time on the stopwatch, and sets it to zero.
func (m *meter) lap() (took time.Duration) {
	took, m.spent = m.spent, 0
	if !m.since.IsZero() {
		took += time.Since(m.since)
		m.start()
	}
	return took
}

// due reports whether enough has been done since the last charge.
func (m *meter) due(done tablefile.Work) bool {
	return done.Bytes+done.Entries >= m.charged.Bytes+m.charged.Entries+tablefile.PauseWork
}

// charge takes all that the file has cost so far. After an error the file must be given up.
func (m *meter) charge(done tablefile.Work) error {
	bytes, entries := done.Bytes-m.charged.Bytes, done.Entries-m.charged.Entries
	m.charged = done
	m.job.cost.work.Add(bytes + entries)
	excess := max(0, entries-usualEntriesPerByte*bytes)
	m.job.cost.excess.Add(excess)
	m.excess += excess
	if took := m.lap(); excess > 0 {
		m.job.cost.excessTime.Add(int64(took))
	}
	if m.excess > swollenExcess && !m.holds {
		m.swell()
	}
	if m.job.costly() {
		return ErrCostly
	}
	return m.ctx.Err()
}

// brace comes before an event with more than record.MaxHeaders, which only an earlier release
// took. It alone may fill hundreds of megabytes, so charging afterwards would be too late.
func (m *meter) brace() error {
	m.job.cost.excess.Add(swollenExcess + 1)
	if m.job.swelling == swellOrFail {
		m.job.cost.crowded.Store(true)
		return ErrCostly
	}
	if !m.holds {
		m.swell()
	}
	return m.ctx.Err()
}

func (m *meter) swell() {
	switch m.job.swelling {
	case swellInTurn:
		m.holds = m.swollen.Acquire(m.ctx, 1) == nil
	case swellOrFail:
		m.holds = m.swollen.TryAcquire(1)
		if !m.holds {
			m.job.cost.crowded.Store(true)
		}
	}
}

// close is called when the file is finished or given up.
func (m *meter) close() {
	if m.holds {
		m.swollen.Release(1)
		m.holds = false
	}
}

func (j *Job) costly() bool {
	excess := j.cost.excess.Load()
	exceeded := j.MaxExcess > 0 && excess > j.MaxExcess
	overdue := j.maxExcessTime > 0 && excess > swollenExcess && time.Duration(j.cost.excessTime.Load()) > j.maxExcessTime
	return exceeded || overdue || j.cost.crowded.Load()
}

func (j *Job) large() bool { return j.maxWork > 0 && j.cost.work.Load() > j.maxWork }
