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

func (j *job) cores() float64 {
	if j.timed && j.cost.cores >= loadedCores && j.cost.seconds >= loadedSeconds {
		return peakTimes * j.cost.cores
	}
	return max(j.cost.cores, leastCores)
}

// A crowdedQueue lets jobs share all cores, going by their average load. It does no I/O.
//
// Invariant: the timed jobs that run ask for no more than their share of the cores, unless one alone does.
type crowdedQueue struct {
	jobList // longest first
	cores   float64
	stolen  float64
}

func (q *crowdedQueue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int { return cmp.Compare(b.cost.seconds, a.cost.seconds) })
}

// next returns the longest job that there is room for, or nil.
func (q *crowdedQueue) next() *job {
	// The costs are in cores that really run.
	cores := q.cores * (1 - q.stolen)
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
		fits := otherLoad == 0 || timedLoad+otherLoad+j.cores() <= fullShare*cores
		if j.timed {
			fits = timedLoad == 0 || timedLoad+j.cores() <= max(timedShare*cores, leastTimedCores)
		}
		if !fits {
			blocked[j.timed] = true
			continue
		}
		q.start(i)
		return j
	}
	return nil
}

func (q *crowdedQueue) setStolen(share float64) { q.stolen = share }
