package merge

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// DefaultRewriteBytesPerS of events keeps well under one core busy.
	DefaultRewriteBytesPerS = 32 << 20
	// namingBytesPerS is for a backfill without which queries of a field fail. maxNamingRewrites
	// of its files run side by side, whatever their size. See journal/column-names.md.
	namingBytesPerS   = 8 * DefaultRewriteBytesPerS
	maxNamingRewrites = 4
	// Off, as a rate, stops one kind of rewriting.
	Off = -1

	// A small file is mostly waiting for the store, so maxSmallRewrites run side by
	// side. A larger one is mostly computing, and runs alone.
	maxSmallRewrites = 4
	smallFileBytes   = 4 << 20
	// minRewriteCost stands for a file's requests and its place in a commit.
	minRewriteCost = 1 << 20
)

// A budget bounds what one kind of rewriting costs a compactor.
//
// A file is rewritten at full speed and paid for afterwards, and the next waits
// until the debt is gone. Slowing the file itself down would hold its memory, and
// keep its chain from merging, for that much longer.
type budget struct {
	bytesPerS   int64
	running     *semaphore.Weighted
	largeWeight int64 // in running, of a file that is not small

	mu     sync.Mutex
	paidAt time.Time // when all that was spent is paid for
}

func newBudget(bytesPerS int64) *budget {
	if bytesPerS == 0 {
		bytesPerS = DefaultRewriteBytesPerS
	}
	return &budget{bytesPerS: bytesPerS, running: semaphore.NewWeighted(maxSmallRewrites), largeWeight: maxSmallRewrites}
}

// forNames returns the budget for the backfills that give fields their names back. An operator
// who has lowered the rate means it for those too.
func (b *budget) forNames() *budget {
	if b.bytesPerS < DefaultRewriteBytesPerS {
		return b
	}
	return &budget{bytesPerS: max(b.bytesPerS, namingBytesPerS), running: semaphore.NewWeighted(maxNamingRewrites), largeWeight: 1}
}

func (b *budget) off() bool { return b.bytesPerS < 0 }

// admit reports whether a file may be rewritten now. It never waits, because the
// chain's merges would wait too. Call done with the bytes of events that were read.
func (b *budget) admit(fileBytes int64) (done func(spent int64), ok bool) {
	weight := int64(1)
	if fileBytes > smallFileBytes {
		weight = b.largeWeight
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.off() || time.Now().Before(b.paidAt) || !b.running.TryAcquire(weight) {
		return nil, false
	}
	began := time.Now()
	return func(spent int64) {
		b.spend(began, max(spent, minRewriteCost))
		b.running.Release(weight)
	}, true
}

func (b *budget) spend(began time.Time, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	// A chain has its turn once in a pass, so what was not spent since then is saved.
	if saved := began.Add(-maxPassEvery); b.paidAt.Before(saved) {
		b.paidAt = saved
	}
	b.paidAt = b.paidAt.Add(time.Duration(float64(bytes) / float64(b.bytesPerS) * float64(time.Second)))
}
