package fold

import (
	"runtime"
	"sync"
	"syscall"
	"time"
)

// speedMemory is how long a finished batch tells of a Folder's speed. It spans
// two rounds of any table with the default lag.
const speedMemory = 7 * Period

// A speedometer finds how long batches wait for processors that the machine should
// have and does not give. A batch's whole time would not do: heavy bands, a backlog
// and a slow store would all pass for a slow machine.
type speedometer struct {
	usedCPU func() time.Duration // by the whole process

	mu       sync.Mutex
	running  map[*cpuReading]struct{} // each batch's first
	last     cpuReading
	finished [2]finishedBatch
}

// A cpuReading has the CPU time that batches could have used so far, and what the process did use.
type cpuReading struct {
	at           time.Time
	wanted, used time.Duration
}

type finishedBatch struct {
	at     time.Time
	waited time.Duration
}

func processCPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// read must be called before running changes.
func (s *speedometer) read() cpuReading {
	now := time.Now()
	cores := min(len(s.running), runtime.GOMAXPROCS(0))
	s.last = cpuReading{at: now, wanted: s.last.wanted + time.Duration(cores)*now.Sub(s.last.at), used: s.usedCPU()}
	return s.last
}

func (r cpuReading) waitedSince(began *cpuReading) time.Duration {
	wanted, used := r.wanted-began.wanted, r.used-began.used
	if used >= wanted {
		return 0
	}
	return time.Duration(float64(r.at.Sub(began.at)) * float64(wanted-used) / float64(wanted))
}

// begin times the encoding of a batch, until end is called.
func (s *speedometer) begin() (end func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running == nil {
		s.running = map[*cpuReading]struct{}{}
	}
	began := new(s.read())
	s.running[began] = struct{}{}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		now := s.read()
		delete(s.running, began)
		s.finished[1] = s.finished[0]
		s.finished[0] = finishedBatch{now.at, now.waitedSince(began)}
	}
}

// CPUWait returns how long one of this Folder's batches waits for a processor, if it
// has had any lately. One unlucky batch counts only for as long as it runs.
func (f *Folder) CPUWait() (waited time.Duration, known bool) {
	s := &f.speed
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.read()
	if now.at.Sub(s.finished[1].at) < speedMemory {
		waited = min(s.finished[0].waited, s.finished[1].waited)
		known = true
	}
	for began := range s.running {
		// A batch that has just begun would make an idle Folder look fast.
		if known || now.at.Sub(began.at) > Period {
			waited = max(waited, now.waitedSince(began))
			known = true
		}
	}
	return waited, known
}
