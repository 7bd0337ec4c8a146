package fold

// How users share an Encoder.
//
// A batch spends much of its time waiting for the store, when it needs room only for its blocks as they
// are stored. So it takes its memory in two steps. One user can fill half of the room for the first. For the
// second, a batch waits only behind those that have their blocks, and each user has few of those.

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// storedShare is the part of an Encoder's memory that Fold keeps for the first step.
const storedShare = 4

// allowances bound each user's batches to what would fit if the user were alone.
type allowances struct {
	mu     sync.Mutex
	byUser map[string]*allowance
}

type allowance struct {
	*semaphore.Weighted
	folds int
}

func (as *allowances) open(user string, bytes int64) (_ *allowance, done func()) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a := as.byUser[user]
	if a == nil {
		a = &allowance{Weighted: semaphore.NewWeighted(bytes)}
		as.byUser[user] = a
	}
	a.folds++
	return a, func() {
		as.mu.Lock()
		defer as.mu.Unlock()
		a.folds--
		if a.folds == 0 {
			delete(as.byUser, user)
		}
	}
}

// weight is what a batch takes of its user's allowance.
func (e *Encoder) weight(b batch) int64 {
	stored, _ := b.sizes()
	return min(max(b.memory(), 2*storedShare*stored), e.memoryBytes)
}

// foldInSteps folds a batch of one job.
func (e *Encoder) foldInSteps(ctx context.Context, b batch, emit func(*file) error) error {
	stored, _ := b.sizes()
	stored = min(stored, e.memoryBytes/storedShare/2) // one block can be larger than any batch should be
	if err := e.stored.Acquire(ctx, stored); err != nil {
		return err
	}
	defer e.stored.Release(stored)
	blocks := e.fetch(ctx, b)

	// The rest counts for more than it is, so that both steps together stay within the memory.
	release, err := e.Reserve(ctx, (b.memory()-stored)*storedShare/(storedShare-1))
	if err != nil {
		return err
	}
	defer release()
	files, faults, err := e.encode(ctx, b, blocks)
	if err != nil {
		return err
	}
	if len(faults) > 0 {
		return faults[0].err
	}
	return emit(files[0])
}
