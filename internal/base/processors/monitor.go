package processors

import (
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// monitorSlack is far below the 10 ms after which the runtime's monitor takes a goroutine off its processor.
const monitorSlack = 2 * time.Millisecond

// CalmMonitor lets the kernel wake the Go runtime's monitor thread late. That thread looks every 20 µs
// whenever a process stirs, so on a lightly loaded node it makes two thirds of all context switches.
//
// It is for a process without a disk, since the monitor also frees processors from system calls that block.
// It takes Linux and CAP_SYS_NICE, and does nothing without them. See journal/short-of-processors.md.
func CalmMonitor() {
	folder, err := os.Open(threadsFolder)
	if err != nil {
		return
	}
	// The kernel lists threads by age, and the monitor is the first that the runtime starts.
	threads, _ := folder.Readdirnames(2)
	_ = folder.Close() // it was only read
	if len(threads) < 2 {
		return
	}
	slack := strconv.AppendInt(nil, monitorSlack.Nanoseconds(), 10)
	_ = os.WriteFile(filepath.Join("/proc", threads[1], "timerslack_ns"), slack, 0o600) // a refusal costs only time
}
