//go:build !linux

package main

import "time"

// cpuTimes is a compactor.CPUTimes that knows nothing.
func cpuTimes() (busy, idle time.Duration) { return 0, 0 }
