package harness

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	// A cluster mostly waits, for the store and for its own timers, so there can be
	// more of them than cores. The race detector makes each several times as costly.
	minClusters         = 6
	coresPerRaceCluster = 2

	slotPoll = 100 * time.Millisecond
)

var admitted sync.Map // names of the tests that hold a slot

// Admit waits until the machine has room for one more cluster. Start calls it; so
// should a test that starts a cluster in another way. A test that has a place
// shares it with its subtests, or a test with two clusters could wait for itself.
func Admit(t testing.TB) {
	t.Helper()
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, has := admitted.Load(name); has {
			return
		}
	}
	slot, err := awaitSlot()
	if err != nil {
		t.Fatalf("waiting for room for a cluster: %v", err)
	}
	admitted.Store(t.Name(), true)
	t.Cleanup(func() {
		admitted.Delete(t.Name())
		_ = slot.Close()
	})
}

// maxClusters is how many clusters run at once.
func maxClusters() int {
	cores := runtime.GOMAXPROCS(0)
	if os.Getenv("TARN_TEST_RACE") == "1" {
		return max(cores/coresPerRaceCluster, 1)
	}
	return max(cores*3/4, minClusters)
}

// waiting lets one test of this program at a time look for a slot.
var waiting sync.Mutex

// awaitSlot locks one of maxClusters files, until it is closed or this process dies.
// That bounds a plain `go test`. test/suite gives each test a process, and bounds those.
func awaitSlot() (*os.File, error) {
	if buildDir == "" {
		return nil, errNoMain
	}
	waiting.Lock()
	defer waiting.Unlock()
	for ; ; time.Sleep(slotPoll) {
		for i := range maxClusters() {
			slot, err := lockFile(filepath.Join(buildDir, fmt.Sprint("slot-", i)))
			if !errors.Is(err, syscall.EWOULDBLOCK) {
				return slot, err
			}
		}
	}
}

func lockFile(name string) (*os.File, error) {
	file, err := os.Create(name)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, err
	}
	return file, nil
}
