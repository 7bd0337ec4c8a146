package main

import (
	"runtime"
	"syscall"
	"time"
)

// busyGauge returns a function that tells what share of its processors this process has
// used since the last call.
func busyGauge() func() float64 {
	lastUsed, lastCall := processorTime(), time.Now()
	return func() float64 {
		used, now := processorTime(), time.Now()
		busy := (used - lastUsed).Seconds() / now.Sub(lastCall).Seconds() / float64(runtime.GOMAXPROCS(0))
		lastUsed, lastCall = used, now
		return busy
	}
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it cannot fail with these arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
