// Package processors tells whether this process is short of them.
//
// A node that waits for a processor sees a slow store, a slow catalog and slow peers. The remedies for
// those all cost more processor time, so on full cores they feed on each other. The kernel knows the
// true cause. See journal/short-of-processors.md.
package processors

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// lookEvery is the least time between two readings. An idle process makes none.
	lookEvery = time.Second
	// A process is crowded if its threads wait crowdedRatio times as long as they run, and for leastWaiting of the time.
	// Among dozens of neighbours on a machine with room, they wait up to three times as long.
	crowdedRatio = 5
	leastWaiting = 0.2
	// fullUse is the share of its own threads from which a process has no more to give.
	fullUse = 0.9
	// A finding lasts for memory, since what is done about it hides it.
	memory = 5 * time.Second
)

const threadsFolder = "/proc/self/task"

var watched atomic.Pointer[gauge]

// Watch is called once by a node's process. Without it, nothing is ever short.
func Watch() { watched.Store(&gauge{read: threadTimes}) }

// Crowded reports whether other programs have lately kept this one waiting for most of the time. Only Linux tells that.
func Crowded() bool { return watched.Load().look().crowded }

// Starved is Crowded, with some thread waiting at nearly every moment.
func Starved() bool { return watched.Load().look().starved }

// Short is Crowded, or that this process has lately used all that it may.
func Short() bool {
	found := watched.Load().look()
	return found.crowded || found.full
}

type findings struct{ crowded, starved, full bool }

// times are the sums over all threads.
type times struct{ ran, waited time.Duration }

type gauge struct {
	read func() times

	reading                  sync.Mutex // guards at and last; nobody waits for it
	at                       time.Time
	last                     times
	crowded, starved, filled atomic.Pointer[time.Time]
}

func (g *gauge) look() findings {
	if g == nil {
		return findings{}
	}
	now := time.Now()
	if g.reading.TryLock() {
		g.update(now)
		g.reading.Unlock()
	}
	lately := func(t *time.Time) bool { return t != nil && now.Sub(*t) < memory }
	return findings{crowded: lately(g.crowded.Load()), starved: lately(g.starved.Load()), full: lately(g.filled.Load())}
}

func (g *gauge) update(now time.Time) {
	passed := now.Sub(g.at)
	if passed < lookEvery {
		return
	}
	next := g.read()
	ran, waited := next.ran-g.last.ran, next.waited-g.last.waited
	g.at = now
	g.last = next
	if waited > crowdedRatio*ran && waited.Seconds() > leastWaiting*passed.Seconds() {
		g.crowded.Store(new(now))
		if waited > passed {
			g.starved.Store(new(now))
		}
	}
	if ran.Seconds() > fullUse*float64(runtime.GOMAXPROCS(0))*passed.Seconds() {
		g.filled.Store(new(now))
	}
}

func threadTimes() (sum times) {
	threads, _ := os.ReadDir(threadsFolder) // without it, nothing is known
	for _, thread := range threads {
		line, _ := os.ReadFile(filepath.Join(threadsFolder, thread.Name(), "schedstat")) // the thread may have ended
		var t times
		if _, err := fmt.Sscan(string(line), &t.ran, &t.waited); err == nil {
			sum.ran += t.ran
			sum.waited += t.waited
		}
	}
	return sum
}
