package main

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuTimes is a compactor.CPUTimes. What the host of a virtual machine takes counts as busy.
func cpuTimes() (busy, idle time.Duration) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	for number, cpu := range stat.CPU {
		if allowed.IsSet(int(number)) {
			busy += time.Duration((cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal) * float64(time.Second))
			idle += time.Duration((cpu.Idle + cpu.Iowait) * float64(time.Second))
		}
	}
	return busy, idle
}
