package main

import (
	"fmt"
	"os"
	"time"
)

const (
	sampleEvery = time.Second
	// sampleWeight is that of the newest sample in the average.
	sampleWeight = 0.25
	// The machine is crowded once work that does not give way takes this part of its time.
	crowdedFrom = 0.7
)

// A loadGauge tells how full the machine really is. Without /proc it is never crowded.
type loadGauge struct {
	taken, total float64 // in ticks, as of the last sample
	average      float64
}

func (g *loadGauge) sample() {
	if stat, err := os.ReadFile("/proc/stat"); err == nil {
		g.add(string(stat))
	}
}

func (g *loadGauge) add(stat string) {
	var user, nice, system, idle, ioWait, irq, softIRQ, stolen float64
	if _, err := fmt.Sscan(stat, new(string), &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &stolen); err != nil {
		return
	}
	taken := user + system + irq + softIRQ + stolen
	total := taken + nice + idle + ioWait
	if total > g.total {
		g.average += sampleWeight * ((taken-g.taken)/(total-g.total) - g.average)
	}
	g.taken = taken
	g.total = total
}

func (g *loadGauge) isCrowded() bool { return g.average > crowdedFrom }
