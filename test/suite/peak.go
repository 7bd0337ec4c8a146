package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

const (
	// peakWindow is longer than the burst in which a cluster starts, which fills any CPUs, and shorter than a test's load.
	peakWindow = 5 * time.Second
	// ticksPerSecond is the unit of the times in /proc.
	ticksPerSecond = 100
)

// watchPeak returns the most cores that a process and its descendants have used in any window, once done is closed.
// It is zero for a shorter job, or without Linux's /proc.
func watchPeak(pid int, done <-chan struct{}) (peak float64) {
	windows := time.NewTicker(peakWindow)
	defer windows.Stop()
	used, at := 0.0, time.Now()
	for {
		select {
		case <-done:
			return peak
		case <-windows.C:
		}
		nowUsed, now := treeSeconds(readProcesses(), pid), time.Now()
		peak = max(peak, (nowUsed-used)/now.Sub(at).Seconds())
		// A process that ends during a scan can be missed once, and must not count twice.
		used, at = max(used, nowUsed), now
	}
}

// A process has used some CPU time, together with the children that it has waited for.
type process struct {
	pid, parent int
	seconds     float64
}

func readProcesses() (all []process) {
	paths, _ := filepath.Glob("/proc/[0-9]*/stat") // the pattern is sound
	for _, path := range paths {
		stat, _ := os.ReadFile(path) // it may have ended
		if p, ok := parseProcess(stat); ok {
			all = append(all, p)
		}
	}
	return all
}

// parseProcess reads a line of /proc/PID/stat, in which the name may hold spaces and brackets.
func parseProcess(stat []byte) (p process, ok bool) {
	const parentField, firstTimeField, timeFields = 1, 11, 4
	pid, _, _ := bytes.Cut(stat, []byte(" "))
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) < firstTimeField+timeFields {
		return p, false
	}
	p.pid, _ = strconv.Atoi(string(pid))
	p.parent, _ = strconv.Atoi(fields[parentField])
	for _, field := range fields[firstTimeField:][:timeFields] {
		ticks, _ := strconv.ParseFloat(field, 64)
		p.seconds += ticks / ticksPerSecond
	}
	return p, true
}

func treeSeconds(all []process, root int) (seconds float64) {
	for _, p := range all {
		if p.pid == root {
			seconds += p.seconds
		} else if p.parent == root {
			seconds += treeSeconds(all, p.pid)
		}
	}
	return seconds
}
