package main

import (
	"cmp"
	"slices"
)

const (
	// timedShare of the cores goes to tests that have deadlines. Their load comes in bursts, which need the rest.
	timedShare = 0.65
	// fullShare is filled with the work that only computes. That runs at a low priority, and gives way.
	fullShare = 1.1
	// leastCores is counted for a cluster that only waits: it still holds ports and memory, and bursts as it starts.
	leastCores = 0.35
	// leastTimedCores lets a machine of two cores run six such clusters.
	leastTimedCores = 2.2
	// A test that uses loadedCores for loadedSeconds puts a load on a cluster, and then waits for it to settle.
	// Its cost is the average of both, so the load itself needs about peakTimes as much.
	loadedCores, loadedSeconds, peakTimes = 2, 120, 1.6
)

// A job is one process to run.
type job struct {
	name string // the pass, the package and the test
	// smallName is the name under which it is recorded if it turns out to be short. It is empty if it is always run alone.
	smallName string
	cost      cost
	timed     bool // it has deadlines on the real clock

	dir     string
	binary  string // the test binary that it runs, if any
	command []string
	env     []string
}

func (j *job) cores() float64 {
	if j.timed && j.cost.cores >= loadedCores && j.cost.seconds >= loadedSeconds {
		return peakTimes * j.cost.cores
	}
	return max(j.cost.cores, leastCores)
}

// A queue decides which job starts next. It does no I/O.
//
// Invariant: the timed jobs that run ask for no more than their share of the cores, unless one alone does.
type queue struct {
	cores   float64
	waiting []*job // longest first
	running []*job
}

func (q *queue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int { return cmp.Compare(b.cost.seconds, a.cost.seconds) })
}

// next returns the longest job that there is room for, or nil. It counts as running until done is called.
func (q *queue) next() *job {
	var timedLoad, otherLoad float64
	for _, j := range q.running {
		if j.timed {
			timedLoad += j.cores()
		} else {
			otherLoad += j.cores()
		}
	}
	// No job overtakes a longer one of its kind, or one that needs many cores would never find them free.
	blocked := map[bool]bool{}
	for i, j := range q.waiting {
		if blocked[j.timed] {
			continue
		}
		fits := otherLoad == 0 || timedLoad+otherLoad+j.cores() <= fullShare*q.cores
		if j.timed {
			fits = timedLoad == 0 || timedLoad+j.cores() <= max(timedShare*q.cores, leastTimedCores)
		}
		if !fits {
			blocked[j.timed] = true
			continue
		}
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.running = append(q.running, j)
		return j
	}
	return nil
}

func (q *queue) done(j *job) {
	q.running = slices.DeleteFunc(q.running, func(other *job) bool { return other == j })
}

// needs reports whether a job that has not ended runs a test binary.
func (q *queue) needs(binary string) bool {
	return slices.ContainsFunc(slices.Concat(q.waiting, q.running), func(j *job) bool { return j.binary == binary })
}

func (q *queue) empty() bool { return len(q.waiting)+len(q.running) == 0 }
