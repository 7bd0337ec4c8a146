package sequence

import (
	"maps"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
)

const (
	// minTimeout is how long one writer may hold up another on a cluster that is not loaded.
	minTimeout = 300 * time.Millisecond
	// maxTimeout leaves the writer that is held up time to get its answer.
	maxTimeout = 3 * time.Second
	// On a late store one upload may take three times as long as another, and writers wait longer for their answers.
	// So a writer whose own uploads keep being slow waits for lateUploads of them, up to maxLateTimeout.
	lateUploads    = 3
	maxLateTimeout = cluster.MaxStoreTimeout / 2
	// timeoutUploads is the timeout in usual uploads, once those are slow.
	timeoutUploads = 3

	// A writer that has caused a cut is on probation. That lasts twice as long each time,
	// until it has caused none for forgiveAfter. Both are short, since the store makes every
	// writer slow now and then: see journal/peak-on-claims.md.
	minProbation = time.Second
	maxProbation = time.Minute
	forgiveAfter = 10 * time.Second
)

// A usualTime is a moving average that one outlier moves little.
type usualTime time.Duration

func (u *usualTime) add(sample time.Duration) {
	const weight = 8
	bounded := min(sample, 4*max(time.Duration(*u), minTimeout/timeoutUploads))
	*u += (usualTime(bounded) - *u) / weight
}

// A penalty is a period that doubles each time that it is imposed again soon.
type penalty struct {
	length time.Duration
	until  time.Time
}

func (p *penalty) lasts() bool { return time.Now().Before(p.until) }

// impose begins a period, or prolongs the present one.
func (p *penalty) impose(shortest, longest, memory time.Duration) {
	switch {
	case time.Since(p.until) > memory:
		p.length = shortest
	case !p.lasts():
		p.length = max(min(2*p.length, longest), shortest)
	}
	p.until = time.Now().Add(p.length)
}

// A writerRecord is how one writer has been doing, in all bands and over all of its Links.
//
// On probation, it gets claims only for what it has stored, and the sequencer stores those.
// That costs it a second PUT's time, and it can hold up nobody. So one writer causes one cut.
type writerRecord struct {
	mu     sync.Mutex
	joined time.Time
	upload usualTime // from an Offer until it is Stored
	// lastUploads follow a store that turns late at once, where the usual time needs a dozen uploads of seconds each.
	lastUploads [2]time.Duration
	// Probation ends at the first prompt upload after its time is up, unless an earlier one still hangs.
	onProbation bool
	probation   penalty
}

// timeout is how long this writer can be expected to wait for another. It follows the writer's
// own uploads, so a loaded cluster waits longer, and a sick writer earns nothing by being slow.
func (w *writerRecord) timeout() time.Duration {
	return w.bounded(max(timeoutUploads*w.usualUpload(), minTimeout))
}

// bounded holds a timeout to maxTimeout, unless the store is too late for that.
func (w *writerRecord) bounded(timeout time.Duration) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	// From here on an upload of two trips more than its own would cause a cut.
	if own := min(w.lastUploads[0], w.lastUploads[1]); own > maxTimeout/2 {
		return min(lateUploads*own, maxLateTimeout)
	}
	return min(timeout, maxTimeout)
}

func (w *writerRecord) usualUpload() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Duration(w.upload)
}

// uploaded takes in the time of one upload. slow says that it, or one still under way, would have caused a cut.
func (w *writerRecord) uploaded(took time.Duration, slow bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.upload.add(took)
	w.lastUploads = [2]time.Duration{w.lastUploads[1], took}
	if slow && w.onProbation {
		w.probation.impose(minProbation, maxProbation, forgiveAfter)
	}
	w.onProbation = w.probation.lasts()
}

// causedCut takes in a cut.
func (w *writerRecord) causedCut() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.onProbation = true
	w.probation.impose(minProbation, maxProbation, forgiveAfter)
}

func (w *writerRecord) isOnProbation() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.onProbation
}

// writerRecords finds the record of a writer that joins.
type writerRecords struct {
	mu     sync.Mutex
	byName map[string]*writerRecord
}

func (r *writerRecords) of(writer string) *writerRecord {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byName == nil {
		r.byName = map[string]*writerRecord{}
	}
	record := r.byName[writer]
	if record == nil {
		// The bands that have a forgotten writer keep its record, so that costs little.
		maps.DeleteFunc(r.byName, func(_ string, old *writerRecord) bool { return time.Since(old.joined) > time.Hour })
		record = &writerRecord{}
		r.byName[writer] = record
	}
	record.joined = time.Now()
	return record
}
