package headroom

import (
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
)

const limitBytes = 128 << 20

func setLimit(t *testing.T) {
	before := debug.SetMemoryLimit(limitBytes)
	t.Cleanup(func() {
		debug.SetMemoryLimit(before)
		debug.FreeOSMemory()
	})
}

type link struct{ next *link }

// slowToCollect returns a list, which only one thread can mark.
func slowToCollect() (first *link) {
	for range 4 << 20 {
		first = &link{first}
	}
	return first
}

//go:noinline
func allocate(bytes int64) []byte {
	defer Expect(bytes).Done()
	return make([]byte, bytes)
}

func TestGarbageStaysNearTheLimitHoweverSlowTheCollectorIs(t *testing.T) {
	const workers, bufferBytes = 8, 2 << 20
	setLimit(t)
	list := slowToCollect()
	peaks := make([]int64, workers)
	var all sync.WaitGroup
	for i := range workers {
		all.Go(func() {
			for range 25 {
				allocate(bufferBytes)
				peaks[i] = max(peaks[i], heldBytes())
			}
		})
	}
	all.Wait()
	runtime.KeepAlive(list)
	for _, peak := range peaks {
		if peak > limitBytes+limitBytes/marginShare+workers*bufferBytes {
			t.Fatalf("the runtime held %d MiB, with a limit of %d", peak>>20, limitBytes>>20)
		}
	}
}

func TestMemoryThatIsInUseIsNotCollectedAgainAndAgain(t *testing.T) {
	setLimit(t)
	inUse := allocate(2 * limitBytes)
	before := collections.Load()
	for range 1000 {
		Expect(lookBytes).Done()
	}
	runtime.KeepAlive(inUse)
	if made := collections.Load() - before; made > 1 {
		t.Errorf("%d collections, with no garbage", made)
	}
}
