package objstore

import (
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// maxSaved is how many extra attempts of one kind can be saved up.
	maxSaved = 50
	// The last reserved of them are for a call's first extra attempt. Otherwise a few objects
	// that no attempt can reach, as on a store node that hangs, would use up those of all others.
	reserved = 10
)

// A budget is extra attempts that successes have paid for. The zero value is full.
//
// Each node earns in proportion to its own work, so the share that holds for
// one holds for a cluster of any size.
type budget struct {
	mu    sync.Mutex
	spent float64
}

func (b *budget) earn(attempts float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.spent = max(b.spent-attempts, 0)
}

// spend pays for one attempt, of a call that has had so many of this kind before.
func (b *budget) spend(before int) bool {
	limit := float64(maxSaved)
	if before > 0 {
		limit -= reserved
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spent+1 > limit {
		return false
	}
	b.spent++
	return true
}

// hasSpare reports whether more than the reserve is left.
func (b *budget) hasSpare() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.spent+1 <= maxSaved-reserved
}

const (
	// A success earns retryEarned of a retry. A retry that works has done the call's work, and is paid back.
	retryEarned = 0.04
	// After recoveryRun successes in a row the store has recovered, and a retry that
	// works earns another besides. The calls that wait then double in each round trip.
	recoveryRun = 8
	// A node that earns nothing may still retry once in freeRetryEvery, to find the end of an outage.
	freeRetryEvery = 500 * time.Millisecond
)

// A retryBudget bounds the retries that fail. A call that gets none waits, until its deadline.
type retryBudget struct {
	saved budget
	free  *rate.Limiter

	mu  sync.Mutex
	run int // successes since a retry last failed
}

func newRetryBudget() *retryBudget {
	return &retryBudget{free: rate.NewLimiter(rate.Every(freeRetryEvery), 1)}
}

func (r *retryBudget) spend(before int) bool { return r.saved.spend(before) || r.free.Allow() }

// note learns from an attempt that was answered or has failed.
func (r *retryBudget) note(why reason, answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !answered {
		if why == whyRetry {
			r.run = 0
		}
		return
	}
	r.run++
	earned := retryEarned
	if why == whyRetry {
		earned++
		if r.run >= recoveryRun {
			earned++
		}
	}
	r.saved.earn(earned)
}

const (
	// A background call is bulk from bulkBytes, and from bulkMeans times the mean of the last sizeMemory calls.
	// For smaller ones the count of hedges bounds their bytes too.
	bulkBytes  = 256 << 10
	bulkMeans  = 3
	sizeMemory = 64
	// bulkEarned is the most of its bytes that a success earns. It is twice what lost hedges cost on a healthy store.
	bulkEarned = 0.1
	// A node may hedge firstBulkBytes of those before it has earned any, and save up maxSavedBytes.
	firstBulkBytes = 2 << 20
	maxSavedBytes  = 256 << 20
)

// A byteBudget is a budget that counts bytes, so that many small calls do not pay for hedging
// a few large ones. The last hedge may overdraw it, since any may be larger than all savings.
type byteBudget struct {
	mu    sync.Mutex
	saved float64
	mean  float64
}

// noteCall takes in the size of a call that begins, and reports whether that is bulk.
func (b *byteBudget) noteCall(bytes int64) (bulk bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.mean += (float64(bytes) - b.mean) / sizeMemory
	return bytes >= bulkBytes && float64(bytes) >= bulkMeans*b.mean
}

func (b *byteBudget) earn(bytes float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.saved = min(b.saved+bytes, maxSavedBytes)
}

func (b *byteBudget) spend(bytes int64) { b.earn(-float64(bytes)) }

func (b *byteBudget) overdrawn() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.saved < -firstBulkBytes
}
