package query

import "sync"

// Work is what a statement has fetched.
type Work struct {
	Files, ReadyFiles int // that it needs, and that are here
	SkippedFiles      int // that cannot affect the answer
	// Fetched is ReadyFiles, plus the share that has arrived of each file under way.
	Fetched float64

	RowGroups, SkippedRowGroups int   // of the ready files
	Rows                        int64 // of the pages that were fetched
	Bytes                       int64 // from the store
}

type meter struct {
	mu     sync.Mutex
	work   Work
	report func(Work)
}

func (m *meter) add(more Work) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.addLocked(more)
}

func (m *meter) addLocked(more Work) {
	w := &m.work
	w.Files += more.Files
	w.ReadyFiles += more.ReadyFiles
	w.SkippedFiles += more.SkippedFiles
	w.Fetched += more.Fetched
	w.RowGroups += more.RowGroups
	w.SkippedRowGroups += more.SkippedRowGroups
	w.Rows += more.Rows
	w.Bytes += more.Bytes
	if m.report != nil {
		m.report(*w)
	}
}

// fileProgress is one file's part of Work.Fetched.
type fileProgress struct {
	meter   *meter
	fetched float64
}

func (m *meter) beginFile() *fileProgress { return &fileProgress{meter: m} }

func (p *fileProgress) add(share float64) {
	p.meter.mu.Lock()
	defer p.meter.mu.Unlock()
	p.fetched += share
	p.meter.addLocked(Work{Fetched: share})
}

// finish counts the file as ready, along with what was found in it.
func (p *fileProgress) finish(found Work) {
	found.ReadyFiles = 1
	found.Fetched = 1 - p.fetched
	p.meter.add(found)
}
