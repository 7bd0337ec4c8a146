package main

import (
	"bufio"
	"fmt"
	"os"
)

// processorsGauge returns a function that tells, since its last call, what share of its processors
// this process has used, and what share of this machine's the host has given to others.
func processorsGauge() func() (busy, stolen float64) {
	busy := busyGauge()
	lastStolen, lastAll := machineTicks()
	return func() (float64, float64) {
		stolen, all := machineTicks()
		share := float64(max(stolen-lastStolen, 0)) / float64(max(all-lastAll, 1))
		lastStolen, lastAll = stolen, all
		return busy(), min(share, 1)
	}
}

// machineTicks returns zeros except on Linux.
func machineTicks() (stolen, all int64) {
	stat, err := os.Open("/proc/stat")
	if err != nil {
		return 0, 0
	}
	defer func() { _ = stat.Close() }() // it was only read
	var user, nice, system, idle, iowait, irq, softirq int64
	if _, err := fmt.Fscanf(bufio.NewReader(stat), "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen); err != nil {
		return 0, 0
	}
	return stolen, user + nice + system + idle + iowait + irq + softirq + stolen
}
