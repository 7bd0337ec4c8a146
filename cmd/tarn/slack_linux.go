package main

import (
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack lets the kernel end a thread's sleeps late. The Go runtime's monitor otherwise wakes
// every 20 µs whenever a node stirs. See journal/a-seats-cpu.md and journal/write-path-cpu.md.
const timerSlack = time.Millisecond

// The monitor's thread exists before any of this program runs, and only a privileged process may change
// another thread's slack. But it is inherited, so a node sets its own and starts itself again. That is done
// in init, which runs on the first thread: no other has the signal that the parent's death is to send.
func init() {
	if len(os.Args) < 2 || !slices.Contains([]string{"broker", "compactor", "catalog"}, os.Args[1]) || hasTimerSlack() {
		return
	}
	self, err := os.Executable()
	if err != nil || unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) != nil {
		return
	}
	// The kernel ignores the request of a real-time thread, which would then start again for ever.
	if hasTimerSlack() {
		_ = unix.Exec(self, os.Args, os.Environ()) // a failure costs only the saving
	}
}

func hasTimerSlack() bool {
	slack, err := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return err == nil && time.Duration(slack) >= timerSlack
}
