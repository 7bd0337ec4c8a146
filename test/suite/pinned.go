package main

import (
	"cmp"
	"math"
	"slices"
)

const (
	// A job with deadlines gets peakRoom times its peak. One that has filled its CPUs so gets more when it is next recorded.
	peakRoom = 1.2
	// burstTimes its average is the least that it gets, since a burst may be shorter than the peak's window.
	burstTimes = 2
	// leastCPUs lets a test and the nodes that it waits for run at once. The race detector makes each node dearer.
	leastCPUs, leastRaceClusterCPUs = 2, 3
	mostCPUs                        = 12
)

// width is how many CPUs the job gets to itself.
func (j *job) width() int {
	switch {
	case j.oneThread:
		return 1
	case !j.timed:
		return min(max(int(math.Round(j.cost.cores)), 1), mostCPUs)
	}
	least := leastCPUs
	if j.raceCluster {
		least = leastRaceClusterCPUs
	}
	needed := max(peakRoom*j.cost.peak, burstTimes*j.cost.cores)
	return min(max(int(math.Ceil(needed)), least), mostCPUs)
}

// A pinnedQueue gives each job CPUs of its own, so that no test can make another miss a deadline. It does no I/O.
//
// Invariant: each CPU is either free, or in the cpus of exactly one running job.
type pinnedQueue struct {
	jobList
	all  int
	free []int
}

func newPinnedQueue(cpus []int) *pinnedQueue {
	return &pinnedQueue{all: len(cpus), free: slices.Clone(cpus)}
}

// add keeps the widest first. Whatever ends then frees enough for the next in line,
// so narrower jobs may fill the gaps and starve nobody.
func (q *pinnedQueue) add(jobs []*job) {
	q.waiting = append(q.waiting, jobs...)
	slices.SortStableFunc(q.waiting, func(a, b *job) int {
		return cmp.Or(cmp.Compare(b.width(), a.width()), cmp.Compare(b.cost.seconds, a.cost.seconds))
	})
}

func (q *pinnedQueue) next() *job {
	for i, j := range q.waiting {
		width := min(j.width(), q.all)
		if width > len(q.free) {
			continue
		}
		j.cpus = slices.Clone(q.free[:width])
		q.free = q.free[width:]
		q.start(i)
		return j
	}
	return nil
}

func (q *pinnedQueue) done(j *job) {
	q.jobList.done(j)
	q.free = append(q.free, j.cpus...)
	slices.Sort(q.free)
}

// setStolen changes nothing: a job's CPUs are its own however fast they run.
func (q *pinnedQueue) setStolen(float64) {}
