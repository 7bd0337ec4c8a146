// Package heap sets up a process's Go heap. Call it once, before the work begins.
package heap

import (
	"context"
	"os"
	"runtime/debug"
	"sync"
)

// growthPercent is above Go's 100 because a node under load keeps little for
// long, and would collect several times a second with memory to spare.
const growthPercent = 200

// Bound keeps the process within limitBytes, and puts its heap on huge pages, which
// it gives back when the process is idle, until stop is called.
func Bound(limitBytes int64) (stop func()) {
	soft := limitBytes - slack(limitBytes)
	UseHugePages(soft)
	debug.SetMemoryLimit(soft)
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(growthPercent)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { trim(ctx) })
	if slack(limitBytes) >= ampleBytes {
		running.Go(func() { MapProgramOnHugePages(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

// ampleBytes is slack enough for the collector, and for the whole program besides.
const ampleBytes = 384 << 20

// slack is how far below the process's limit the collector's lies. That one does not count the
// program's code, and the heap passes it by whatever is allocated while a collection runs.
// Neither shrinks with the limit, so a small process needs a larger part than a tenth.
func slack(limitBytes int64) int64 {
	return max(limitBytes/10, min(limitBytes/4, ampleBytes))
}
